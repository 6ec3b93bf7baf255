#include "coordinator/switching/annotations.hpp"

#include <algorithm>
#include <map>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/program.hpp"

namespace zomara {
namespace {

/// Returns the names of `feeders` for a message; a whole substation's always fit.
std::string join_names(const Grid& grid, const std::set<FeederId>& feeders) {
  std::string text;
  std::size_t count = 0;
  for (const FeederId feeder : feeders) {
    if (count == max_feeders_per_substation) {
      return fmt::format("{} and {} more", text, feeders.size() - count);
    }
    text += (count++ == 0 ? "" : ", ") + grid[feeder].name;
  }
  return feeders.empty() ? "none" : text;
}

std::string format_note(const std::string& note) { return note.empty() ? "" : " Note: " + note; }

/// Returns those of `feeders` for which a close order may be in flight.
std::vector<FeederId> find_closing_feeders(const std::set<FeederId>& feeders,
                                           const wire::SwitchingState& state) {
  std::vector<FeederId> closing;
  for (const wire::SwitchTarget& target : state.restore().step().targets()) {
    if (feeders.contains(to_id<FeederId>(target.feeder()))) {
      closing.push_back(to_id<FeederId>(target.feeder()));
    }
  }
  return closing;
}

}  // namespace

const wire::DoNotCloseTag* find_tag(const wire::SwitchingState& state, FeederId feeder) {
  const auto tag = std::partition_point(
      state.tags().begin(), state.tags().end(),
      [&](const wire::DoNotCloseTag& other) { return other.feeder() < to_index(feeder); });
  return tag != state.tags().end() && tag->feeder() == to_index(feeder) ? &*tag : nullptr;
}

SwitchingResult apply_tags(const TagCommand& command, const std::string& operator_name,
                           const SwitchingContext& context, wire::SwitchingState& state) {
  const std::set<FeederId> feeders(command.feeders.begin(), command.feeders.end());
  // A crew relies on an accepted tag, and an order that has been sent cannot be recalled.
  if (auto closing = find_closing_feeders(feeders, state); command.is_tagged && !closing.empty()) {
    return make_refusal(
        "close_in_progress",
        "A restore is closing these feeders now. Abort it and check their positions.",
        std::move(closing));
  }
  std::map<std::uint32_t, wire::DoNotCloseTag> tags;
  for (const wire::DoNotCloseTag& tag : state.tags()) {
    tags[tag.feeder()] = tag;
  }
  for (const FeederId feeder : feeders) {
    if (!command.is_tagged) {
      tags.erase(to_index(feeder));
      continue;
    }
    wire::DoNotCloseTag& tag = tags[to_index(feeder)];
    tag.set_feeder(to_index(feeder));
    tag.set_operator_name(operator_name);
    tag.set_note(command.note);
    tag.set_created_ns(to_nanoseconds(context.now));
  }
  if (tags.size() > max_tag_count) {
    return make_refusal("too_many_tags", fmt::format("{} feeders would be tagged; the limit is {}.",
                                                     tags.size(), max_tag_count));
  }
  state.clear_tags();
  for (auto& [feeder, tag] : tags) {
    *state.add_tags() = std::move(tag);
  }
  return make_acceptance(
      fmt::format("Do-not-close tag {} {}.{}", command.is_tagged ? "added to" : "removed from",
                  join_names(*context.grid, feeders), format_note(command.note)));
}

SwitchingResult record_field_check(const FieldCheckCommand& command, const CommandOrigin& origin,
                                   const SwitchingContext& context, wire::SwitchingState& state) {
  const Substation& substation = (*context.grid)[command.substation];
  const std::set<FeederId> open_feeders(command.open_feeders.begin(), command.open_feeders.end());
  if (std::all_of(substation.feeders.begin(), substation.feeders.end(),
                  [&](FeederId feeder) { return context[feeder].is_known; })) {
    return make_refusal("substation_reachable",
                        fmt::format("Relays are reading every breaker of {}.", substation.name));
  }
  SwitchingResult result = make_acceptance(
      fmt::format("Field check of {} recorded. Open breakers: {}.{}", substation.name,
                  join_names(*context.grid, open_feeders), format_note(command.note)));
  wire::FieldCheck check;
  check.set_substation(to_index(command.substation));
  check.set_checked_ns(to_nanoseconds(origin.issue_time));
  check.set_operator_name(origin.operator_name);
  for (const FeederId id : substation.feeders) {
    const SwitchingFeeder& feeder = context[id];
    const bool has_opened_unseen = open_feeders.contains(id) && !feeder.breaker.is_open;
    if (open_feeders.contains(id)) {
      check.add_open_feeders(to_index(id));
    }
    if (has_opened_unseen || !feeder.is_logged) {
      // The key is the one that the relay will use, so its return adds no duplicate.
      wire::LogRecord& record = result.log_records.emplace_back();
      record.set_feeder(to_index(id));
      record.set_reporter(to_index(id));
      record.set_operation_count(feeder.breaker.operation_count + (has_opened_unseen ? 1 : 0));
    }
  }
  auto& checks = *state.mutable_field_checks();
  const auto earlier = std::find_if(
      checks.begin(), checks.end(),
      [&](const wire::FieldCheck& other) { return other.substation() == check.substation(); });
  (earlier == checks.end() ? *checks.Add() : *earlier) = std::move(check);
  return result;
}

}  // namespace zomara

#include "coordinator/switching/annotations.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>
#include <boost/range/iterator_range_core.hpp>

#include "coordinator/switching/order.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

std::string format_note(const std::string& note) { return note.empty() ? "" : " Note: " + note; }

/// Returns those of `feeders` for which a close order may be in flight.
std::vector<FeederId> find_closing_feeders(const std::set<FeederId>& feeders,
                                           const SwitchingContext& context,
                                           const wire::SwitchingState& state) {
  const std::vector<FeederId> ordered = list_unseen_closings(context, state);
  std::vector<FeederId> closing;
  std::ranges::copy_if(feeders, std::back_inserter(closing),
                       [&](FeederId feeder) { return std::ranges::count(ordered, feeder) > 0; });
  return closing;
}

auto get_feeder_tags(const wire::SwitchingState& state, FeederId feeder) {
  const auto find_first = [&](std::uint32_t index) {
    return std::ranges::lower_bound(state.tags(), index, {}, &wire::DoNotCloseTag::feeder);
  };
  return boost::make_iterator_range(find_first(to_index(feeder)), find_first(to_index(feeder) + 1));
}

/// Returns, for a message, the tags that satisfy `is_selected`.
template <typename Predicate>
std::string describe_tags(const Grid& grid, const wire::SwitchingState& state,
                          Predicate is_selected) {
  std::vector<std::string> items;
  for (const wire::DoNotCloseTag& tag : state.tags()) {
    if (is_selected(tag)) {
      items.push_back(fmt::format("tag {} on {} by {}", tag.id(), grid.feeders[tag.feeder()].name,
                                  tag.operator_name()));
    }
  }
  return join_items(std::move(items));
}

/// Returns a refusal unless `command` identifies a tag of each feeder that has one.
std::optional<SwitchingResult> check_removal(const TagCommand& command, const CommandOrigin& origin,
                                             const Grid& grid, const wire::SwitchingState& state) {
  std::set<std::uint64_t> unmatched_ids(command.tag_ids.begin(), command.tag_ids.end());
  std::set<std::uint64_t> missing_ids(command.remaining_tag_ids.begin(),
                                      command.remaining_tag_ids.end());
  for (const FeederId feeder : command.feeders) {
    const auto tags = get_feeder_tags(state, feeder);
    for (const wire::DoNotCloseTag& tag : tags) {
      unmatched_ids.erase(tag.id());
      if (std::ranges::count(command.tag_ids, tag.id()) == 0 && !command.tag_ids.empty()) {
        missing_ids.erase(tag.id());
      }
      const bool is_own = tag.operator_name() == origin.operator_name &&
                          tag.operator_subject() == origin.operator_subject;
      if (command.tag_ids.empty() && (tags.size() > 1 || !is_own)) {
        const auto is_on_feeder = [&](const auto& other) { return other.feeder() == tag.feeder(); };
        return make_refusal("tag_id_required",
                            fmt::format("Give the id of the tag to remove. Present: {}.",
                                        describe_tags(grid, state, is_on_feeder)),
                            {feeder});
      }
    }
  }
  if (!unmatched_ids.empty()) {
    return make_refusal("tag_not_found", fmt::format("None of the named feeders has tag {}.",
                                                     *unmatched_ids.begin()));
  }
  if (!missing_ids.empty()) {
    return make_refusal(
        "preview_changed",
        fmt::format("Nothing was removed, because tag {} would not remain. Check the tags again.",
                    *missing_ids.begin()));
  }
  return std::nullopt;
}

}  // namespace

const wire::DoNotCloseTag* find_tag(const wire::SwitchingState& state, FeederId feeder) {
  const auto tags = get_feeder_tags(state, feeder);
  return tags.empty() ? nullptr : &tags.front();
}

void assign_tag_ids(wire::SwitchingState& state) {
  for (wire::DoNotCloseTag& tag : *state.mutable_tags()) {
    if (tag.id() == 0) {
      state.set_last_tag_id(state.last_tag_id() + 1);
      tag.set_id(state.last_tag_id());
    }
  }
}

void skip_tag_ids(GridTime time, wire::SwitchingState& state) {
  // On average, fewer than one tag is added in each millisecond.
  state.set_last_tag_id(
      std::max<std::uint64_t>(state.last_tag_id(), time.time_since_epoch() / 1ms));
}

SwitchingResult add_tags(const TagCommand& command, const CommandOrigin& origin,
                         const SwitchingContext& context, wire::SwitchingState& state) {
  const std::set<FeederId> feeders(command.feeders.begin(), command.feeders.end());
  // A crew relies on an accepted tag, and an order that has been sent cannot be recalled.
  if (auto closing = find_closing_feeders(feeders, context, state); !closing.empty()) {
    return make_refusal(
        "close_in_progress",
        "A restore has ordered these feeders to close, and their breakers have not been read "
        "since. Abort it and check their positions. If no relay reads them, record a field check.",
        std::move(closing));
  }
  if (const std::size_t count = state.tags_size() + feeders.size(); count > max_tag_count) {
    return make_refusal("too_many_tags", fmt::format("There would be {} tags; the limit is {}.",
                                                     count, max_tag_count));
  }
  // A crew may hold the id of a tag that an undetected rollback has lost.
  skip_tag_ids(context.now, state);
  auto& tags = *state.mutable_tags();
  for (const FeederId feeder : feeders) {
    wire::DoNotCloseTag& tag = *tags.Add();
    tag.set_feeder(to_index(feeder));
    tag.set_operator_name(origin.operator_name);
    tag.set_operator_subject(origin.operator_subject);
    tag.set_note(command.note);
    tag.set_created_ns(to_nanoseconds(context.now));
  }
  std::stable_sort(
      tags.pointer_begin(), tags.pointer_end(),
      [](const auto* left, const auto* right) { return left->feeder() < right->feeder(); });
  const auto is_new = [last_id = state.last_tag_id()](const auto& tag) {
    return tag.id() > last_id;
  };
  assign_tag_ids(state);
  return make_acceptance(fmt::format("Added: {}.{}", describe_tags(*context.grid, state, is_new),
                                     format_note(command.note)));
}

SwitchingResult remove_tags(const TagCommand& command, const CommandOrigin& origin,
                            const SwitchingContext& context, wire::SwitchingState& state) {
  const Grid& grid = *context.grid;
  if (auto refusal = check_removal(command, origin, grid, state)) {
    return *refusal;
  }
  const std::set<FeederId> feeders(command.feeders.begin(), command.feeders.end());
  const std::set<std::uint64_t> ids(command.tag_ids.begin(), command.tag_ids.end());
  const auto is_on_feeders = [&](const wire::DoNotCloseTag& tag) {
    return feeders.contains(FeederId{tag.feeder()});
  };
  const auto is_removed = [&](const wire::DoNotCloseTag& tag) {
    return ids.empty() ? is_on_feeders(tag) : ids.contains(tag.id());
  };
  const std::string removed = describe_tags(grid, state, is_removed);
  erase_elements_if(*state.mutable_tags(), is_removed);
  return make_acceptance(fmt::format("Removed: {}. Remaining on these feeders: {}.{}", removed,
                                     describe_tags(grid, state, is_on_feeders),
                                     format_note(command.note)));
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
  // A check that is dated in the future would cover every incident until then.
  if (!context.is_clock_trusted) {
    return make_refusal("clock_unconfirmed",
                        "The leader has heard no other host since its own started, so it cannot "
                        "date a field check. Check its UTC and its network.");
  }
  auto& checks = *state.mutable_field_checks();
  const auto previous =
      std::ranges::find(checks, to_index(command.substation), &wire::FieldCheck::substation);
  if (previous != checks.end() && to_grid_time(previous->checked_ns()) > origin.issue_time) {
    return make_refusal("superseded", fmt::format("{} has a later field check, by {}.",
                                                  substation.name, previous->operator_name()));
  }
  wire::FieldCheck& check = previous == checks.end() ? *checks.Add() : *previous;
  check.set_substation(to_index(command.substation));
  check.set_checked_ns(to_nanoseconds(origin.issue_time));
  check.set_operator_name(origin.operator_name);
  check.clear_open_feeders();
  std::vector<std::string> names;
  for (const FeederId id : open_feeders) {
    check.add_open_feeders(to_index(id));
    names.push_back((*context.grid)[id].name);
  }
  SwitchingResult result = make_acceptance(
      fmt::format("Field check of {} recorded. Open breakers: {}.{}", substation.name,
                  join_items(std::move(names)), format_note(command.note)));
  for (const FeederId id : substation.feeders) {
    // A relay has read this count, and became unreachable before it delivered the record.
    if (!context[id].is_logged) {
      wire::LogRecord& record = result.log_records.emplace_back();
      record.set_feeder(to_index(id));
      record.set_reporter(to_index(id));
      record.set_operation_count(context[id].breaker.operation_count);
    }
  }
  return result;
}

GridTime find_field_check_time(const wire::SwitchingState& state, SubstationId substation) {
  const auto check =
      std::ranges::find(state.field_checks(), to_index(substation), &wire::FieldCheck::substation);
  return check == state.field_checks().end() ? GridTime() : to_grid_time(check->checked_ns());
}

bool is_found_closed(FeederId feeder, const SwitchingContext& context,
                     const wire::SwitchingState& state) {
  return !context[feeder].is_known &&
         std::ranges::any_of(state.field_checks(), [&](const wire::FieldCheck& check) {
           return check.substation() == to_index((*context.grid)[feeder].substation) &&
                  to_grid_time(check.checked_ns()) > context[feeder].read_time &&
                  std::ranges::count(check.open_feeders(), to_index(feeder)) == 0;
         });
}

std::vector<FeederId> list_unconfirmed_openings(const SwitchingContext& context,
                                                const wire::SwitchingState& state) {
  std::vector<FeederId> feeders;
  for (const wire::FieldCheck& check : state.field_checks()) {
    // A restarted coordinator has no reading, so the last complete log also ends a field check.
    const GridTime confirmed_time = to_grid_time(state.log_confirmed_ns());
    for (const std::uint32_t index : check.open_feeders()) {
      const SwitchingFeeder& feeder = context.feeders[index];
      if (!feeder.breaker.is_open &&
          std::max(feeder.read_time, confirmed_time) < to_grid_time(check.checked_ns())) {
        feeders.push_back(FeederId{index});
      }
    }
  }
  return feeders;
}

}  // namespace zomara

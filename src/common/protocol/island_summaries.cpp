#include "common/protocol/island_summaries.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace zomara {
namespace {

using IndexList = google::protobuf::RepeatedField<std::uint32_t>;

/// Calls `visit(list)` for each list of `summary` and of its islands. Each entry of a list is
/// relative to the previous one.
void visit_lists(wire::IncidentSummary& summary, const auto& visit) {
  visit(*summary.mutable_excluded_feeders());
  visit(*summary.mutable_stuck_feeders());
  visit(*summary.mutable_island_substations());
  for (wire::IncidentSummary& island : *summary.mutable_islands()) {
    visit_lists(island, visit);
  }
}

/// Calls `visit(feeder)` for each of `list` that is in `feeders`. Both ascend.
void visit_common_feeders(std::span<const FeederId> list, std::span<const FeederId> feeders,
                          const auto& visit) {
  auto entry = list.begin();
  for (const FeederId feeder : feeders) {
    if (entry != list.end() && *entry < feeder) {
      entry = std::lower_bound(entry, list.end(), feeder);
    }
    for (; entry != list.end() && *entry == feeder; ++entry) {
      visit(feeder);
    }
  }
}

}  // namespace

SummaryTrimmer::SummaryTrimmer(const wire::IncidentSummary& summary)
    : bare_message_(std::make_shared<wire::Message>()) {
  visit_lists(*bare_message_->mutable_incident_summary() = summary, [this](IndexList& differences) {
    std::vector<FeederId>& list = lists_.emplace_back();
    for (std::uint32_t index = 0; const std::uint32_t difference : differences) {
      list.push_back(FeederId{index += difference});
    }
    entry_count_ += list.size();
    differences.Clear();
  });
}

std::shared_ptr<const wire::Message> SummaryTrimmer::trim_lists(
    std::span<const FeederId> feeders) const {
  std::size_t kept_count = 0;
  for (const std::vector<FeederId>& list : lists_) {
    visit_common_feeders(list, feeders, [&](FeederId /*feeder*/) { ++kept_count; });
  }
  if (kept_count == entry_count_) {
    return nullptr;
  }
  if (kept_count == 0) {
    return bare_message_;
  }
  auto message = std::make_shared<wire::Message>(*bare_message_);
  auto list = lists_.begin();
  visit_lists(*message->mutable_incident_summary(), [&](IndexList& differences) {
    std::uint32_t previous_index = 0;
    visit_common_feeders(*list++, feeders, [&](FeederId feeder) {
      differences.Add(to_index(feeder) - std::exchange(previous_index, to_index(feeder)));
    });
  });
  return message;
}

std::shared_ptr<const wire::Message> trim_summary(const wire::IncidentSummary& summary,
                                                  std::span<const FeederId> feeders) {
  return SummaryTrimmer(summary).trim_lists(feeders);
}

void add_island_summary(wire::IncidentSummary island, std::span<const std::uint32_t> substations,
                        wire::IncidentSummary& summary) {
  std::adjacent_difference(
      substations.begin(), substations.end(),
      google::protobuf::RepeatedFieldBackInserter(island.mutable_island_substations()));
  *summary.add_islands() = std::move(island);
}

std::vector<std::uint32_t> list_island_substations(const wire::IncidentSummary& island) {
  std::vector<std::uint32_t> substations(island.island_substations_size());
  std::partial_sum(island.island_substations().begin(), island.island_substations().end(),
                   substations.begin());
  return substations;
}

const wire::IncidentSummary& get_island_summary(const wire::IncidentSummary& summary,
                                                FeederId first_feeder) {
  for (const wire::IncidentSummary& island : summary.islands()) {
    if (std::ranges::count(list_island_substations(island), to_index(first_feeder)) > 0) {
      return island;
    }
  }
  return summary;
}

void set_sent_time(std::int64_t sent_ns, wire::IncidentSummary& summary) {
  summary.set_sent_ns(sent_ns);
  for (wire::IncidentSummary& island : *summary.mutable_islands()) {
    island.set_sent_ns(sent_ns);
  }
}

std::uint32_t get_live_rank(const wire::IncidentSummary& summary, std::int64_t now_ns) {
  const auto get_rank = [now_ns](const wire::IncidentSummary& part) {
    return now_ns < part.round().expiry_ns() ? part.round().rank() : 0;
  };
  std::uint32_t rank = get_rank(summary);
  for (const wire::IncidentSummary& island : summary.islands()) {
    rank = std::max(rank, get_rank(island));
  }
  return rank;
}

}  // namespace zomara

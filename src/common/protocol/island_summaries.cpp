#include "common/protocol/island_summaries.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace zomara {
namespace {

using IndexList = google::protobuf::RepeatedField<std::uint32_t>;

/// Each entry of `differences` is relative to the previous one. Returns true if any is removed.
bool trim_differences(std::span<const FeederId> feeders, IndexList& differences) {
  std::uint32_t index = 0;
  std::uint32_t kept_index = 0;
  int kept_count = 0;
  for (const std::uint32_t difference : differences) {
    index += difference;
    if (std::ranges::binary_search(feeders, FeederId{index})) {
      differences[kept_count++] = index - std::exchange(kept_index, index);
    }
  }
  const bool has_changed = kept_count < differences.size();
  differences.Truncate(kept_count);
  return has_changed;
}

bool trim_lists(std::span<const FeederId> feeders, wire::IncidentSummary& summary) {
  bool has_changed = trim_differences(feeders, *summary.mutable_excluded_feeders());
  has_changed |= trim_differences(feeders, *summary.mutable_stuck_feeders());
  has_changed |= trim_differences(feeders, *summary.mutable_island_substations());
  for (wire::IncidentSummary& island : *summary.mutable_islands()) {
    has_changed |= trim_lists(feeders, island);
  }
  return has_changed;
}

}  // namespace

std::shared_ptr<const wire::Message> trim_summary(const wire::IncidentSummary& summary,
                                                  std::span<const FeederId> feeders) {
  if (summary.excluded_feeders().empty() && summary.islands().empty()) {
    return nullptr;
  }
  auto message = std::make_shared<wire::Message>();
  return trim_lists(feeders, *message->mutable_incident_summary() = summary) ? message : nullptr;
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

#include "common/protocol/island_summaries.hpp"

#include <algorithm>
#include <numeric>

namespace zomara {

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

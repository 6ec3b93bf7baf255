#include "common/protocol/routing.hpp"

namespace zomara {

ConcentratorPair get_concentrators(FeederId first_feeder, std::uint32_t concentrator_count) {
  // Fibonacci hashing spreads nearly equidistant feeder ids evenly over the ordered pairs.
  const std::uint32_t hash = to_index(first_feeder) * 0x9e3779b9U;
  const std::uint64_t pair_count = std::uint64_t{concentrator_count} * (concentrator_count - 1);
  const auto pair_index = static_cast<std::uint32_t>((hash * pair_count) >> 32);
  const std::uint32_t first = pair_index % concentrator_count;
  const std::uint32_t second = (first + 1 + pair_index / concentrator_count) % concentrator_count;
  return {NodeId{Role::concentrator, first}, NodeId{Role::concentrator, second}};
}

ConcentratorPair get_concentrators(const Substation& substation, std::uint32_t concentrator_count) {
  return get_concentrators(substation.feeders.front(), concentrator_count);
}

std::vector<SubstationId> list_served_substations(const Grid& grid, NodeId concentrator,
                                                  std::uint32_t concentrator_count) {
  std::vector<SubstationId> served;
  for (std::size_t index = 0; index < grid.substations.size(); ++index) {
    if (grid.substations[index].feeders.empty()) {
      continue;
    }
    const ConcentratorPair pair = get_concentrators(grid.substations[index], concentrator_count);
    if (pair[0] == concentrator || pair[1] == concentrator) {
      served.push_back(to_id<SubstationId>(index));
    }
  }
  return served;
}

std::vector<std::uint8_t> list_pair_indexes(const Grid& grid, NodeId concentrator,
                                            std::uint32_t concentrator_count) {
  std::vector<std::uint8_t> indexes;
  for (const Feeder& feeder : grid.feeders) {
    const ConcentratorPair pair = get_concentrators(grid[feeder.substation], concentrator_count);
    indexes.push_back(pair[1] == concentrator ? 1 : 0);
  }
  return indexes;
}

}  // namespace zomara

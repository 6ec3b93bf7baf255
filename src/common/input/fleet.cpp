#include "common/input/fleet.hpp"

#include <algorithm>
#include <cmath>
#include <queue>

#include "common/core/error.hpp"

namespace zomara {
namespace {

constexpr std::size_t split_substation_size = 12;

/// Gives each further part to the feeder whose parts are largest.
std::vector<int> apportion_parts(const std::vector<Feeder>& feeders, std::size_t relay_count) {
  std::vector<int> part_counts(feeders.size(), 1);
  std::priority_queue<std::pair<double, std::size_t>> part_sizes_mw;
  for (std::size_t index = 0; index < feeders.size(); ++index) {
    part_sizes_mw.emplace(std::abs(feeders[index].peak_mw), index);
  }
  for (std::size_t count = feeders.size(); count < relay_count; ++count) {
    const std::size_t index = part_sizes_mw.top().second;
    part_sizes_mw.pop();
    part_sizes_mw.emplace(std::abs(feeders[index].peak_mw) / ++part_counts[index], index);
  }
  return part_counts;
}

}  // namespace

void split_feeders(Grid& grid, std::size_t relay_count) {
  if (relay_count < grid.feeders.size() || relay_count > max_feeder_count) {
    throw InputError("relay_count must be from {} (the rows of feeders.csv) to {}, got {}",
                     grid.feeders.size(), max_feeder_count, relay_count);
  }
  const std::vector<Feeder> originals = std::exchange(grid.feeders, {});
  const std::vector<int> part_counts = apportion_parts(originals, relay_count);
  for (std::size_t index = 0; index < originals.size(); ++index) {
    const int part_count = part_counts[index];
    for (int part = 0; part < part_count; ++part) {
      Feeder& feeder = grid.feeders.emplace_back(originals[index]);
      feeder.name = fmt::format("{}-{:02}", feeder.name, part + 1);
      feeder.peak_mw /= part_count;
      feeder.customer_count = (feeder.customer_count + part) / part_count;
    }
  }
}

void group_substations(Grid& grid, bool is_split) {
  std::vector<std::vector<FeederId>> feeders_by_bus(grid.buses.size());
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    feeders_by_bus[to_index(grid.feeders[index].bus)].push_back(to_id<FeederId>(index));
  }
  grid.substations.clear();
  for (std::size_t bus = 0; bus < grid.buses.size(); ++bus) {
    const std::vector<FeederId>& feeders = feeders_by_bus[bus];
    const std::string& bus_name = grid.buses[bus].name;
    const std::size_t rounded_count =
        (feeders.size() + split_substation_size / 2) / split_substation_size;
    const std::size_t group_count = is_split ? std::max<std::size_t>(rounded_count, 1) : 1;
    const std::size_t first_substation = grid.substations.size();
    for (std::size_t index = 0; index < feeders.size(); ++index) {
      const std::size_t group = index % group_count;
      if (index < group_count) {
        grid.substations.push_back(
            {is_split ? fmt::format("{}-{:02}", bus_name, group + 1) : bus_name,
             to_id<BusId>(bus)});
      }
      Substation& substation = grid.substations[first_substation + group];
      Feeder& feeder = grid.feeders[to_index(feeders[index])];
      feeder.substation = to_id<SubstationId>(first_substation + group);
      feeder.breaker_index = static_cast<std::uint32_t>(substation.feeders.size());
      substation.feeders.push_back(feeders[index]);
    }
  }
}

}  // namespace zomara

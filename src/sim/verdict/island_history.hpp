#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "sim/record/run_record.hpp"

namespace zomara {

/// A null `island` is the grid before its first split.
bool contains_bus(const IslandRow* island, BusId bus);

/// The island of each bus over time. `record` must outlive it.
class IslandHistory {
 public:
  explicit IslandHistory(const RunRecord& record);

  /// A change at `time_s` has applied. Returns null before the first change.
  const IslandRow* find_island(BusId bus, double time_s) const;
  /// A change at `time_s` has not applied.
  const IslandRow* find_earlier_island(BusId bus, double time_s) const;

  bool is_energized(BusId bus, double time_s) const;
  /// With no `bus`, every `other_bus` counts as connected.
  bool is_connected(std::optional<BusId> bus, BusId other_bus, double time_s) const;

  /// The frequency of the islands that `bus` was in, or with no `bus` that of all energized buses.
  std::span<const FrequencyRow> get_frequency(std::optional<BusId> bus) const;

 private:
  /// The islands of one bus, in time order.
  using Islands = std::vector<const IslandRow*>;

  const RunRecord& record_;
  std::map<BusId, Islands> bus_islands_;
  std::map<Islands, std::vector<FrequencyRow>> frequency_;
};

}  // namespace zomara

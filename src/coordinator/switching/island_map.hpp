#pragma once

#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// Buses that run synchronously, or adjacent buses that are dead.
struct GridIsland {
  std::vector<BusId> buses;  ///< Ascending. The first names the island.
  bool is_dead = false;
  /// For a dead island: line status or the concentrators show that it has no connection to a live
  /// bus. Otherwise its voltage inputs may have failed.
  bool is_isolated = false;

  std::vector<UnitId> units;  ///< Those that are online.
  // The rest are as in `SwitchingContext`.
  double online_capacity_mw = 0;
  double generation_mw = 0;
  double starting_headroom_mw = 0;
  double kinetic_energy_mw_s = 0;
  double governor_ramp_mw_per_s = 0;
  double frequency_hz = 0;
  double rocof_hz_per_s = 0;
  std::optional<GridTime> steady_since;
  GridTime last_excursion;
  GridTime last_unit_trip;
};

/// The present division of the grid.
struct IslandMap {
  std::vector<GridIsland> islands;       ///< Live ones first, and then by descending bus count.
  std::vector<std::size_t> bus_islands;  ///< By bus: an index of `islands`.
  std::vector<GridTime> dead_times;      ///< By bus: when it was last dead, or the epoch.
  std::vector<bool> live_buses;          ///< By bus: its relays measure a voltage now.

  /// False while all buses form one live island.
  bool is_divided() const { return islands.size() > 1 || (!islands.empty() && islands[0].is_dead); }

  std::size_t get_index(BusId bus) const { return is_divided() ? bus_islands[to_index(bus)] : 0; }
  const GridIsland& get_island(BusId bus) const { return islands[get_index(bus)]; }
  bool is_dead(BusId bus) const { return is_divided() && get_island(bus).is_dead; }
  bool has_voltage(BusId bus) const { return !live_buses.empty() && live_buses[to_index(bus)]; }
  GridTime get_dead_time(BusId bus) const {
    return dead_times.empty() ? GridTime() : dead_times[to_index(bus)];
  }
};

}  // namespace zomara

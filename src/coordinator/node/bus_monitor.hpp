#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/protocol/field.pb.h"
#include "coordinator/switching/island_map.hpp"

namespace zomara {

enum class BusSupply : std::uint8_t { unknown, live, dead };

/// Merges the concentrators' `BusSummary` messages. They repeat all that it holds, so a restarted
/// coordinator has it within 100 ms.
class BusMonitor {
 public:
  BusMonitor(std::size_t bus_count, std::size_t concentrator_count)
      : buses_(bus_count), divisions_(concentrator_count) {}

  /// Returns false, and ignores `summary`, if it is invalid.
  bool add_summary(GridTime now, std::uint32_t concentrator, const wire::BusSummary& summary);

  BusSupply get_supply(GridTime now, BusId bus) const;
  GridTime get_dead_time(BusId bus) const {
    return std::max(buses_[to_index(bus)].dead_time, buses_[to_index(bus)].inferred_dead_time);
  }

  /// Records that an unheard bus is dead, as the buses around it show.
  void add_inferred_outage(GridTime now, BusId bus) {
    buses_[to_index(bus)].inferred_dead_time = now;
  }

  /// True if any concentrator has the ends of `line` in different islands. One that has restarted
  /// may not have found the split yet.
  bool is_split_at(const Line& line) const;

  /// Sets the members of `island` that describe the frequency of its buses.
  void describe_frequency(GridTime now, GridIsland& island) const;

 private:
  struct FrequencyReading {
    GridTime sent_time;
    GridTime steady_since;
    float frequency_hz = 0;
    bool is_unconfirmed = false;
    double rocof_hz_per_s = 0;
  };

  struct BusState {
    GridTime voltage_time;
    GridTime dead_time;
    GridTime inferred_dead_time;
    GridTime last_excursion;
    /// By concentrator, oldest first. They span the window of the RoCoF, and none is empty.
    std::map<std::uint32_t, std::vector<FrequencyReading>> readings;
  };

  struct Division {
    GridTime sent_time;
    std::string bus_islands;
  };

  /// Appends `reading` with its RoCoF, unless `readings` has a newer one.
  static void add_reading(FrequencyReading reading, std::vector<FrequencyReading>& readings);

  /// Returns the current readings of `buses` that have this `is_unconfirmed`.
  std::vector<FrequencyReading> list_readings(GridTime now, const std::vector<BusId>& buses,
                                              bool is_unconfirmed) const;

  /// Of any summary. A division ends only when later summaries lack it, and not in an outage.
  GridTime newest_time_;
  std::vector<BusState> buses_;
  std::vector<Division> divisions_;  ///< By concentrator.
};

}  // namespace zomara

#pragma once

#include <string>
#include <vector>

#include "common/core/process_bus.hpp"

namespace zomara {

/// `min_hz` and `max_hz` are over the energized buses, and 0 if there is none.
struct FrequencyRecord {
  GridTime time;
  double coi_hz = 0;
  double min_hz = 0;
  double max_hz = 0;
  double capacity_mw = 0;  ///< The online units' `max_mw`; for solar and wind, their output.
  double headroom_mw = 0;  ///< `capacity_mw` less the units' mechanical power.
};

/// One island after a change of the islands. Each change has a record for every island, and before
/// the first the grid is one island.
struct IslandRecord {
  GridTime time;
  std::size_t island = 0;  ///< Islands are numbered in the order of their first buses.
  std::vector<BusId> buses;
  bool is_energized = false;  ///< It has a synchronous machine.
  /// Over the lines to the buses that it has just split from, before they opened and before any
  /// short circuit that was on then. Negative for an export.
  double import_mw = 0;
  /// Connected demand and line losses, less mechanical power and other sources. In a steady state
  /// it equals `import_mw`. It leaves out power swings, and includes earlier losses and openings.
  double imbalance_mw = 0;
};

/// One for each island and sample, while there are several islands.
struct IslandFrequencyRecord {
  std::size_t island = 0;
  FrequencyRecord frequency;
};

struct LossRecord {
  GridTime time;
  std::string source;
  double mw = 0;
};

struct BreakerRecord {
  GridTime time;
  GridTime command_time;  ///< When the command reached the plant.
  FeederId feeder{};
  BreakerOperation operation = BreakerOperation::open;
  std::uint32_t operation_count = 0;  ///< After the operation.
  double mw = 0;                      ///< At nominal voltage and frequency.
  TripMode mode = TripMode::adaptive;
  TableVersion table_version{};
};

/// A change of an armed unit's offset, or its trip by command, which is also a loss.
struct UnitCommandRecord {
  GridTime time;
  UnitId unit{};
  bool is_trip = false;
  double offset_mw = 0;     ///< As commanded.
  double delivered_mw = 0;  ///< What that has added to the unit's setpoint.
  double energy_mwh = 0;
};

/// The plant's ground truth, in time order.
struct NetworkStatus {
  std::vector<std::size_t> open_lines;  ///< Ascending.
  std::vector<bool> is_energized;       ///< By bus.
};

struct PlantRecord {
  std::vector<FrequencyRecord> frequency;
  std::vector<LossRecord> losses;
  std::vector<BreakerRecord> breakers;
  std::vector<IslandRecord> islands;
  std::vector<IslandFrequencyRecord> island_frequency;
  std::vector<UnitCommandRecord> unit_commands;
};

}  // namespace zomara

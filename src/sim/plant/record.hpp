#pragma once

#include <string>
#include <vector>

#include "common/core/process_bus.hpp"

namespace zomara {

struct FrequencyRecord {
  GridTime time;
  double coi_hz = 0;
  double min_hz = 0;
  double max_hz = 0;
  double capacity_mw = 0;  ///< The online units' `max_mw`; for solar and wind, their output.
  double headroom_mw = 0;  ///< `capacity_mw` less the units' mechanical power.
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

/// The plant's ground truth, in time order.
struct PlantRecord {
  std::vector<FrequencyRecord> frequency;
  std::vector<LossRecord> losses;
  std::vector<BreakerRecord> breakers;
};

}  // namespace zomara

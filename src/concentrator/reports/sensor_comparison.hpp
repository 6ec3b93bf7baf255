#pragma once

#include <cstdint>
#include <vector>

#include "concentrator/reports/interval_timer.hpp"
#include "concentrator/reports/shard.hpp"

namespace zomara {

/// Finds a relay whose frequency keeps differing from the median of its substation. A slow drift is
/// invisible to the relay itself.
class SensorComparison {
 public:
  explicit SensorComparison(std::size_t feeder_count)
      : timer_(200ms, get_job_phase(ShardJob::sensors, feeder_count)), scores_(feeder_count) {}

  /// Sets and clears `ServedFeeder::has_sensor_alarm`.
  void update_alarms(GridTime now, Shard& shard);

 private:
  void compare_substation(GridTime now, std::span<ServedFeeder> feeders);

  IntervalTimer timer_;
  std::vector<std::int8_t> scores_;  ///< By feeder: disagreements less agreements, clamped.
  std::vector<float> frequencies_hz_;
};

}  // namespace zomara

#pragma once

#include <deque>

#include "common/core/time.hpp"
#include "common/protocol/telemetry.pb.h"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

/// Periodic scans of each unit's status and output and of the open lines, delivered late and with
/// noise.
class TelemetrySource {
 public:
  TelemetrySource(const PlantSettings& settings, GridTime start_time);

  /// Call once for each sample instant, from `start_time`. Returns the scan that is due, if any.
  std::optional<wire::UnitTelemetry> scan_units(GridTime time, const UnitOutputs& setpoint_mw,
                                                const std::vector<double>& unit_mw,
                                                const std::vector<std::size_t>& open_lines);

 private:
  Random random_;
  Duration period_;
  Duration delay_;
  GridTime next_scan_time_;
  std::deque<wire::UnitTelemetry> scans_;
};

}  // namespace zomara

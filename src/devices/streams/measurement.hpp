#pragma once

#include <cmath>
#include <limits>
#include <vector>

#include "common/core/time.hpp"
#include "common/core/unit_sample.hpp"

namespace zomara {

constexpr GridTime floor_to_sample(GridTime time) {
  return time - time.time_since_epoch() % sample_period;
}

/// One feeder at one instant. The default is invalid, which blocks every element of its relay.
struct Measurement {
  double frequency_hz = std::numeric_limits<double>::quiet_NaN();
  double voltage_pu = std::numeric_limits<double>::quiet_NaN();
  double load_mw = std::numeric_limits<double>::quiet_NaN();
  double angle_rad = 0;  ///< Of the voltage, against a cosine at nominal frequency.

  bool is_valid() const { return std::isfinite(frequency_hz + voltage_pu + load_mw); }
};

/// The measurements of one stream's feeders and units, in the order of their points.
struct StreamSample {
  GridTime time;
  std::vector<Measurement> measurements;
  std::vector<UnitSample> units;
};

}  // namespace zomara

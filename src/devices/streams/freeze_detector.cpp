#include "devices/streams/freeze_detector.hpp"

#include <algorithm>

namespace zomara {
namespace {

/// A dead bus can read exactly 0.
constexpr double min_live_voltage_pu = 0.1;

bool has_same_voltage(const Measurement& first, const Measurement& second) {
  return first.voltage_pu == second.voltage_pu && first.angle_rad == second.angle_rad;
}

}  // namespace

bool FreezeDetector::invalidate_repeats(GridTime time, std::vector<Measurement>& measurements) {
  previous_.resize(measurements.size());
  change_times_.resize(measurements.size());
  std::vector<std::size_t> changed_indexes;
  for (std::size_t index = 0; index < measurements.size(); ++index) {
    const Measurement& measurement = measurements[index];
    if (!has_same_voltage(measurement, previous_[index]) ||
        measurement.load_mw != previous_[index].load_mw ||
        measurement.voltage_pu < min_live_voltage_pu) {
      change_times_[index] = time;
    }
    if (time - change_times_[index] < max_repeat_time) {
      changed_indexes.push_back(index);
    }
  }
  previous_ = measurements;
  bool has_repeat = false;
  for (std::size_t index = 0; index < measurements.size(); ++index) {
    const auto shares_bus = [&](std::size_t other) {
      return has_same_voltage(previous_[index], previous_[other]);
    };
    if (time - change_times_[index] >= max_repeat_time &&
        std::ranges::none_of(changed_indexes, shares_bus)) {
      measurements[index] = {};
      has_repeat = true;
    }
  }
  return has_repeat;
}

}  // namespace zomara

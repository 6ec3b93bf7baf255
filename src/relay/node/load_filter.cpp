#include "relay/node/load_filter.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr double voltage_tolerance_pu = 0.001;
constexpr double voltage_gain = 0.01;

// A lasting step is the new normal: soon inside the normal range, as after a tap change, and
// outside it only once it cannot be a line fault.
constexpr Duration max_hold_in_range = 5s;
constexpr Duration max_hold_out_of_range = 20s;
constexpr double normal_range_pu = 0.1;

/// Limits the effect of a bad frequency sensor.
constexpr double max_frequency_correction = 0.04;

}  // namespace

void LoadFilter::add_sample(const Sample& sample, bool is_breaker_open) {
  if (!std::isfinite(sample.load_mw + sample.voltage_pu + sample.frequency_hz)) {
    return;
  }
  const bool is_voltage_normal = track_voltage(sample.voltage_pu);
  if (is_breaker_open) {
    sample_count_ = 0;
    return;
  }
  // Load changes by about 1% for each 1% of frequency.
  const double load_mw =
      sample.load_mw / std::clamp(sample.frequency_hz / nominal_hz_, 1 - max_frequency_correction,
                                  1 + max_frequency_correction);
  if (is_voltage_normal) {
    sample_count_ = std::min(sample_count_ + 1, averaged_sample_count);
    load_mw_ += (load_mw - load_mw_) / sample_count_;
  } else if (sample_count_ == 0) {
    // With no value to hold, assume that load is proportional to voltage.
    load_mw_ = load_mw / std::max(sample.voltage_pu, 0.5);
  }
}

bool LoadFilter::track_voltage(double voltage_pu) {
  if (std::abs(voltage_pu - normal_voltage_pu_) <= voltage_tolerance_pu) {
    normal_voltage_pu_ += voltage_gain * (voltage_pu - normal_voltage_pu_);
    disturbed_sample_count_ = 0;
    return true;
  }
  const Duration max_hold =
      std::abs(voltage_pu - 1) < normal_range_pu ? max_hold_in_range : max_hold_out_of_range;
  if (++disturbed_sample_count_ * sample_period > max_hold) {
    normal_voltage_pu_ = voltage_pu;
    disturbed_sample_count_ = 0;
  }
  return false;
}

}  // namespace zomara

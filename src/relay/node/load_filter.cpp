#include "relay/node/load_filter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/protocol/report.hpp"

namespace zomara {
namespace {

/// Load varies with a power of voltage from 0 to 2, and the correction assumes 1. Its error is
/// therefore at most the voltage's deviation, and past this one a recent estimate is better.
constexpr double max_undisturbed_deviation = 0.02;
/// Motors supply power from their inertia while frequency falls: about 0.2% of the load when
/// frequency is this share of nominal away from its recent mean.
constexpr double max_undisturbed_frequency_change = 0.001;
/// Below this, motors stall and contactors drop out, so a sample does not show the load.
constexpr double min_usable_voltage_pu = 0.5;

/// Tap changers make a lasting voltage step the new normal in about this time.
constexpr Duration normal_voltage_time_constant = 60s;
constexpr double normal_range_pu = 0.1;

/// The first normal voltage needs this many steady samples, which outlast a line fault.
constexpr int calibration_count = 600ms / sample_period;
constexpr double max_calibration_change_pu = 0.01;
/// An incident has ended after this many samples, and an oscillation may never end.
constexpr int max_uncalibrated_count = 10s / sample_period;

/// The load may have changed by over 1% in a longer gap, so the mean begins again at the next
/// sample with a normal voltage.
constexpr Duration max_sample_gap = 2s;

/// Limits the effect of a bad frequency sensor.
constexpr double max_frequency_correction = 0.04;

/// A sample below this share of the estimate may be from an open breaker, for this many samples.
constexpr double max_interrupted_share = 0.1;
constexpr int max_interrupted_count = 5s / sample_period;

double clamp_normal_voltage(double voltage_pu) {
  return std::clamp(voltage_pu, 1 - normal_range_pu, 1 + normal_range_pu);
}

}  // namespace

void LoadFilter::add_sample(const Sample& sample, bool is_breaker_open) {
  const bool is_usable = std::isfinite(sample.load_mw + sample.voltage_pu + sample.frequency_hz) &&
                         sample.voltage_pu >= min_usable_voltage_pu;
  const bool is_frequency_steady = is_usable && track_frequency(sample.frequency_hz);
  if (is_usable && !is_calibrated_) {
    calibrate_voltage(sample.voltage_pu, is_frequency_steady);
  }
  const double voltage_ratio = is_usable ? track_voltage(sample.voltage_pu) : 0;
  age_ = {};
  if (is_breaker_open) {
    sample_count_ = 0;
    age_ = sample.time - closed_time_ - sample_period;
    return;
  }
  is_mean_outdated_ |= sample.time - std::exchange(closed_time_, sample.time) > max_sample_gap;
  if (is_mean_outdated_ && std::abs(voltage_ratio - 1) <= max_undisturbed_deviation) {
    is_mean_outdated_ = false;
    sample_count_ = 0;
  }
  if (is_frequency_steady && std::abs(voltage_ratio - 1) <= max_undisturbed_deviation) {
    undisturbed_time_ = sample.time;
  }
  if (!is_usable || (!is_provisional_ && sample_count_ > 0 && sample.time > undisturbed_time_ &&
                     sample.time - undisturbed_time_ <= max_load_age)) {
    age_ = sample.time - measured_time_;
    return;
  }
  measured_time_ = sample.time;
  // Load changes by about 1% for each 1% of frequency.
  const double frequency_ratio =
      std::clamp(sample.frequency_hz / nominal_hz_, 1 - max_frequency_correction,
                 1 + max_frequency_correction);
  sample_count_ = std::min(sample_count_ + 1, averaged_sample_count);
  load_mw_ += (sample.load_mw / (voltage_ratio * frequency_ratio) - load_mw_) / sample_count_;
  const bool is_interrupted =
      sample_count_ > 1 &&
      std::abs(sample.load_mw) < max_interrupted_share * std::abs(uninterrupted_mw_);
  interrupted_count_ = is_interrupted ? std::min(interrupted_count_ + 1, max_interrupted_count) : 0;
  if (!is_interrupted || interrupted_count_ == max_interrupted_count) {
    uninterrupted_mw_ = load_mw_;
  }
}

bool LoadFilter::track_frequency(double frequency_hz) {
  const double recent_hz = recent_frequency_hz_.value_or(frequency_hz);
  recent_frequency_hz_ = std::lerp(recent_hz, frequency_hz, 1.0 / averaged_sample_count);
  return std::abs(frequency_hz - recent_hz) <= max_undisturbed_frequency_change * nominal_hz_;
}

/// The first voltage is the normal one only if the next samples are steady.
void LoadFilter::calibrate_voltage(double voltage_pu, bool is_frequency_steady) {
  if (!is_frequency_steady ||
      std::abs(voltage_pu - steady_voltage_pu_) > max_calibration_change_pu) {
    steady_count_ = 0;
  }
  steady_voltage_pu_ += (voltage_pu - steady_voltage_pu_) / ++steady_count_;
  ++uncalibrated_count_;
  is_calibrated_ =
      steady_count_ == calibration_count || uncalibrated_count_ == max_uncalibrated_count;
  const bool was_disturbed = steady_count_ < uncalibrated_count_;
  is_provisional_ =
      !is_calibrated_ && (was_disturbed || std::abs(voltage_pu - 1) > max_undisturbed_deviation);
  if (was_disturbed) {
    // The samples before the steady ones keep the weight of one.
    sample_count_ = std::min(sample_count_, steady_count_);
    normal_voltage_pu_ = is_calibrated_ ? clamp_normal_voltage(steady_voltage_pu_) : 1;
    load_mw_ *= *normal_voltage_pu_;
  }
}

double LoadFilter::track_voltage(double voltage_pu) {
  constexpr double gain = to_seconds(sample_period) / to_seconds(normal_voltage_time_constant);
  const double target_pu = clamp_normal_voltage(voltage_pu);
  normal_voltage_pu_ = std::lerp(normal_voltage_pu_.value_or(target_pu), target_pu, gain);
  return voltage_pu / *normal_voltage_pu_;
}

}  // namespace zomara

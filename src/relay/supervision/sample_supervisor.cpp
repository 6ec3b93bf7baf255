#include "relay/supervision/sample_supervisor.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace zomara {
namespace {

/// Units trip at about 5% from nominal frequency, so a reading beyond this is not the grid's.
constexpr double max_deviation_share = 0.08;
constexpr double max_voltage_pu = 1.5;

/// A change of frequency above this between samples, 2.5 Hz/s, is a jump and not a swing.
constexpr double jump_hz = 0.05;

/// One phase jump reverses the change of frequency once, and a fault with its clearing three times.
constexpr int max_reversal_count = 7;

/// Voltage this far below normal that still falls faster than this is a bus without a source.
constexpr double decay_depth = 0.1;
constexpr double decay_pu_per_sample = 0.003;

/// An undervoltage is checked at this interval. Two intervals outlast a line fault.
constexpr int collapse_check_count = 280ms / sample_period;

// Over one interval, a bus without a source falls below the first ratio of its voltage, and one
// that recovers from a fault rises above the second.
constexpr double min_collapse_ratio = 0.85;
constexpr double max_collapse_ratio = 1.05;

constexpr double normal_voltage_gain = to_seconds(sample_period) / 5;
constexpr int alarm_count = 2s / sample_period;

}  // namespace

SampleQuality SampleSupervisor::classify_sample(const Sample& sample) {
  const bool is_possible =
      std::abs(sample.frequency_hz / options_.nominal_hz - 1) < max_deviation_share &&
      sample.voltage_pu >= options_.undervoltage_pu && sample.voltage_pu < max_voltage_pu;
  has_voltage_collapse_ = detect_voltage_collapse(sample);
  bool is_blocked = !is_possible;
  if (is_possible) {
    previous_hz_ = previous_hz_ == 0 ? sample.frequency_hz : previous_hz_;
    is_blocked = detect_noisy_reading(sample.frequency_hz - previous_hz_);
    is_blocked |= detect_stuck_reading(sample);
    previous_hz_ = sample.frequency_hz;
    previous_pu_ = sample.voltage_pu;
  }
  blocked_count_ = std::clamp(blocked_count_ + (is_blocked ? 1 : -1), 0, 2 * alarm_count);
  if (is_blocked) {
    return SampleQuality::blocked;
  }
  return detect_decay(sample.voltage_pu) ? SampleQuality::decaying : SampleQuality::valid;
}

bool SampleSupervisor::has_alarm() const { return blocked_count_ >= alarm_count; }

bool SampleSupervisor::detect_voltage_collapse(const Sample& sample) {
  if (!(sample.voltage_pu < options_.undervoltage_pu)) {
    undervoltage_count_ = 0;
    checked_pu_ = 0;
    return false;
  }
  undervoltage_count_ = (undervoltage_count_ + 1) % collapse_check_count;
  if (undervoltage_count_ != 0) {
    return false;
  }
  const double earlier_pu = std::exchange(checked_pu_, sample.voltage_pu);
  return sample.voltage_pu > min_collapse_ratio * earlier_pu &&
         sample.voltage_pu < max_collapse_ratio * earlier_pu &&
         sample.frequency_hz < options_.steady_minimum_hz &&
         sample.frequency_hz > (1 - max_deviation_share) * options_.nominal_hz;
}

/// A rounded reading repeats too, but only where it changes by a unit of its last digit.
bool SampleSupervisor::detect_stuck_reading(const Sample& sample) {
  if (sample.frequency_hz != previous_hz_) {
    last_change_hz_ = sample.frequency_hz - previous_hz_;
    repeat_count_ = 0;
    return false;
  }
  repeat_count_ = std::min(repeat_count_ + 1, alarm_count);
  const bool is_steady = sample.frequency_hz >= options_.steady_minimum_hz &&
                         sample.frequency_hz <= options_.steady_maximum_hz;
  const bool is_abrupt = std::abs(last_change_hz_) > jump_hz;
  return !is_steady &&
         (is_abrupt || sample.voltage_pu == previous_pu_ || repeat_count_ == alarm_count);
}

bool SampleSupervisor::detect_noisy_reading(double change_hz) {
  const double previous_hz = std::exchange(previous_change_hz_, change_hz);
  const bool is_reversal =
      change_hz * previous_hz < 0 && std::abs(change_hz - previous_hz) > jump_hz;
  reversals_ = reversals_ << 1 | (is_reversal ? 1 : 0);
  return std::popcount(reversals_) > max_reversal_count;
}

bool SampleSupervisor::detect_decay(double voltage_pu) {
  normal_pu_ += (normal_pu_ == 0 ? 1 : normal_voltage_gain) * (voltage_pu - normal_pu_);
  const double fall_pu = recent_pu_.front() - voltage_pu;
  std::shift_left(recent_pu_.begin(), recent_pu_.end(), 1);
  recent_pu_.back() = voltage_pu;
  return voltage_pu < (1 - decay_depth) * normal_pu_ &&
         fall_pu > decay_pu_per_sample * recent_pu_.size();
}

}  // namespace zomara

#pragma once

#include <optional>

#include "common/core/process_bus.hpp"

namespace zomara {

/// Estimates a feeder's load at normal voltage and nominal frequency: what opening it would shed.
class LoadFilter {
 public:
  /// The time constant, 0.4 s. It reduces 1% sample noise to 0.16%, and lags a swing of 30% a
  /// minute by 0.2%.
  static constexpr int averaged_sample_count = 20;

  explicit LoadFilter(double nominal_hz) : nominal_hz_(nominal_hz) {}

  /// The estimate is held while the breaker is open or samples are unusable, and for the first
  /// `max_load_age` of a disturbed voltage or frequency.
  void add_sample(const Sample& sample, bool is_breaker_open);

  double get_load_mw() const { return load_mw_; }

  /// Returns the estimate from before a recent loss of nearly all the load. The current of an
  /// opening breaker stops before a slow device reports it.
  double get_uninterrupted_load_mw() const { return uninterrupted_mw_; }

  /// How long the estimate of a closed feeder had been held at the last sample, or how long an open
  /// feeder had been open.
  Duration get_age() const { return age_; }

  /// True from a start on a disturbed grid until voltage and frequency have been steady once. The
  /// normal voltage is unknown meanwhile.
  bool is_provisional() const { return is_provisional_; }

 private:
  void calibrate_voltage(double voltage_pu, bool is_frequency_steady);

  /// Returns `voltage_pu` relative to the normal voltage.
  double track_voltage(double voltage_pu);

  /// Returns true if `frequency_hz` is near its recent mean.
  bool track_frequency(double frequency_hz);

  double nominal_hz_;
  double load_mw_ = 0;
  double uninterrupted_mw_ = 0;
  int interrupted_count_ = 0;  ///< Consecutive samples without load.
  std::optional<double> normal_voltage_pu_;
  double steady_voltage_pu_ = 0;  ///< The mean of the last `steady_count_` samples.
  int steady_count_ = 0;
  int uncalibrated_count_ = 0;
  bool is_calibrated_ = false;
  bool is_provisional_ = false;
  bool is_mean_outdated_ = false;  ///< It includes samples from before a gap.
  std::optional<double> recent_frequency_hz_;
  int sample_count_ = 0;  ///< In the estimate, up to `averaged_sample_count`.
  GridTime undisturbed_time_;
  GridTime measured_time_;
  GridTime closed_time_;  ///< The newest sample with the breaker closed.
  Duration age_{};
};

}  // namespace zomara

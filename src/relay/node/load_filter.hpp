#pragma once

#include "common/core/process_bus.hpp"

namespace zomara {

/// Estimates a feeder's load at normal voltage and nominal frequency: what opening it would shed.
class LoadFilter {
 public:
  /// The time constant, 0.4 s. It reduces 1% sample noise to 0.16%, and lags a swing of 30% a
  /// minute by 0.2%.
  static constexpr int averaged_sample_count = 20;

  explicit LoadFilter(double nominal_hz) : nominal_hz_(nominal_hz) {}

  /// The estimate is held while the breaker is open or the voltage is disturbed.
  void add_sample(const Sample& sample, bool is_breaker_open);

  double get_load_mw() const { return load_mw_; }

 private:
  /// Returns false while the voltage is away from its recent normal value.
  bool track_voltage(double voltage_pu);

  double nominal_hz_;
  double load_mw_ = 0;
  double normal_voltage_pu_ = 1;
  int sample_count_ = 0;  ///< Since the breaker closed, up to `averaged_sample_count`.
  int disturbed_sample_count_ = 0;
};

}  // namespace zomara

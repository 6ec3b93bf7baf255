#pragma once

#include <array>
#include <cstddef>

#include "common/core/process_bus.hpp"

namespace zomara {

/// The RoCoF and voltage dip at one relay, for the elements that use no model of the grid.
class LocalTrend {
 public:
  static constexpr std::size_t max_step_count = 12;

  /// No single loss makes frequency fall faster. The phase jumps of line faults can appear to.
  static constexpr double max_rocof_hz_per_s = 8;

  /// `sample` has passed supervision.
  void add_sample(const Sample& sample);

  /// The median of the last `step_count` slopes, which a phase jump does not move.
  double compute_fall_hz_per_s(std::size_t step_count) const;

  /// The median of the recent readings, each extrapolated to the newest at `fall_hz_per_s`.
  double compute_frequency_hz(double fall_hz_per_s) const;

  /// The share by which the newest voltage is below its long-term mean.
  double get_voltage_dip() const { return 1 - voltage_pu_ / mean_voltage_pu_; }

 private:
  std::array<double, max_step_count + 1> history_hz_{};  ///< Newest first; limited in slope.
  GridTime sample_time_;
  double voltage_pu_ = 0;
  double mean_voltage_pu_ = 0;
};

}  // namespace zomara

#pragma once

#include <algorithm>
#include <numbers>

#include "estimation/step_law.hpp"

namespace zomara {

/// One sample with the measured standard deviations of its noise.
struct Observation {
  GridTime time;
  double frequency_hz = 0;
  double voltage_pu = 0;
  double frequency_noise_hz = 0;
  double voltage_noise_pu = 0;
  Duration gap{};  ///< The sample periods that were missed just before it.

  /// The noise of a step, which is a difference of two voltages, in coupled MW.
  double get_step_noise_mw(const StepLaw& law) const {
    return std::numbers::sqrt2 * voltage_noise_pu / law.dip_pu_per_mw;
  }

  /// The error of a measured step. One that fell in a gap has recovered for an unknown time.
  double get_step_sigma_mw(const StepLaw& law, double step_mw) const {
    const double tolerance =
        StepLaw::relative_tolerance + to_seconds(gap) / (3 * StepLaw::recovery_time_s);
    return std::hypot(get_step_noise_mw(law), tolerance * step_mw);
  }

  /// True if the noise is far below the step of a single feeder.
  bool is_voltage_exact(const StepLaw& law) const { return get_step_noise_mw(law) < 0.01; }

  /// A smaller step counts as none.
  double get_step_resolution_mw(const StepLaw& law) const {
    return std::max(0.003, 3.5 * get_step_noise_mw(law));
  }

  /// A smaller step is switching or noise. A 5 MW loss at the weakest coupling is 1.5 MW.
  double get_min_loss_step_mw(const StepLaw& law) const {
    return std::max(0.6, 5 * get_step_noise_mw(law));
  }
};

/// The state of the bus while nothing is happening.
struct Baseline {
  double frequency_hz = 0;
  double rocof_hz_per_s = 0;
  VoltageTrack voltage;
  double swing_hz = 0;  ///< The root mean square of a swing left by an earlier event.
};

/// Follows the baseline at a few operations a sample, and says when a sample departs from it.
class OnsetDetector {
 public:
  explicit OnsetDetector(const SystemOptions& options) : law_(options) {}

  Baseline compute_baseline(double frequency_noise_hz) const;
  void reset_baseline(const Baseline& baseline);

  bool has_voltage_step(const Observation& observation) const;
  bool has_frequency_departure(const Observation& observation) const;

  void update_baseline(const Observation& observation);

 private:
  double compute_residual_hz(const Observation& observation) const;

  StepLaw law_;
  Baseline baseline_;
  double mean_residual_hz_ = 0;
  double residual_power_hz2_ = 0;  ///< A slow moving mean of the square of `mean_residual_hz_`.
};

}  // namespace zomara

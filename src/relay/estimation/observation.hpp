#pragma once

#include <algorithm>
#include <numbers>

#include "relay/estimation/step_law.hpp"

namespace zomara {

inline constexpr double sample_period_s = to_seconds(sample_period);

/// One sample with the measured standard deviations of its noise.
struct Observation {
  GridTime time;
  double frequency_hz = 0;
  double voltage_pu = 0;
  double frequency_noise_hz = 0;
  double voltage_noise_pu = 0;
  Duration gap{};  ///< The sample periods that were missed just before it.

  double min_loss_step_mw = 0;  ///< A step of fewer coupled MW is switching.

  /// The noise of a difference of two voltages, in coupled MW.
  double get_step_noise_mw(const StepLaw& law) const {
    return std::numbers::sqrt2 * voltage_noise_pu / law.dip_pu_per_mw;
  }

  /// The variance by which the voltage's level wanders in one period, apart from any step.
  double get_level_wander_pu2() const { return 0.01 * voltage_noise_pu * voltage_noise_pu; }
};

}  // namespace zomara

#include "relay/estimation/onset_detector.hpp"

namespace zomara {
namespace {

// An alpha-beta filter, near the Kalman gains for load wander under 1 mHz of noise.
constexpr double frequency_gain = 0.12;
constexpr double rocof_gain = frequency_gain * frequency_gain / (2 - frequency_gain);

// The residuals' moving mean has a third of their standard deviation, so both limits are 5 sigma.
constexpr double residual_gain = 0.2;
constexpr double max_residual_sigmas = 5;
constexpr double max_mean_residual_sigmas = max_residual_sigmas / 3;

// The filter does not follow a swing, which therefore remains in the residuals.
constexpr double power_gain = 0.025;

}  // namespace

void OnsetDetector::reset_baseline(const Baseline& baseline) {
  baseline_ = baseline;
  mean_residual_hz_ = 0;
}

Baseline OnsetDetector::compute_baseline(double frequency_noise_hz) const {
  Baseline baseline = baseline_;
  baseline.governor_lag_hz = lagging_hz_.value_or(baseline.frequency_hz) - baseline.frequency_hz;
  baseline.swing_hz =
      std::sqrt(std::max(residual_power_hz2_ - frequency_noise_hz * frequency_noise_hz / 9, 0.0));
  return baseline;
}

double OnsetDetector::compute_residual_hz(const Observation& observation) const {
  return observation.frequency_hz - baseline_.frequency_hz -
         baseline_.rocof_hz_per_s * sample_period_s;
}

bool OnsetDetector::has_voltage_step(const Observation& observation) const {
  const Gaussian step_pu = baseline_.voltage.compute_innovation_pu(observation);
  return std::abs(step_pu.mean) > observation.min_loss_step_mw * law_.dip_pu_per_mw &&
         std::abs(step_pu.mean) > max_residual_sigmas * step_pu.get_sigma();
}

bool OnsetDetector::has_frequency_departure(const Observation& observation) const {
  const double noise_hz = observation.frequency_noise_hz;
  return std::abs(compute_residual_hz(observation)) > max_residual_sigmas * noise_hz ||
         mean_residual_hz_ < -max_mean_residual_sigmas * noise_hz;
}

void OnsetDetector::update_governor_lag(double frequency_hz) {
  constexpr double typical_turbine_time_s = 4;
  const double lagging_hz = lagging_hz_.value_or(frequency_hz);
  lagging_hz_ =
      lagging_hz + (frequency_hz - lagging_hz) * (sample_period_s / typical_turbine_time_s);
}

void OnsetDetector::update_baseline(const Observation& observation) {
  const double residual_hz = compute_residual_hz(observation);
  baseline_.frequency_hz +=
      baseline_.rocof_hz_per_s * sample_period_s + frequency_gain * residual_hz;
  baseline_.rocof_hz_per_s += rocof_gain / sample_period_s * residual_hz;
  mean_residual_hz_ += residual_gain * (residual_hz - mean_residual_hz_);

  residual_power_hz2_ += power_gain * (mean_residual_hz_ * mean_residual_hz_ - residual_power_hz2_);

  baseline_.voltage.add_observation(observation);
}

}  // namespace zomara

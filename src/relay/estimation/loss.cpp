#include "relay/estimation/loss.hpp"

#include "relay/estimation/observation.hpp"

namespace zomara {

Eigen::Matrix2d Loss::compute_jump_covariance(double rocof_hz_per_s, double spike_hz,
                                              double rotor_hz2) const {
  // The age t is uniform in the period T. For a given dip, an older step was larger, because it has
  // recovered for longer.
  const Eigen::Vector2d rate(rocof_hz_per_s, spike_hz / StepLaw::recovery_time_s);
  Eigen::Matrix2d covariance = square(sample_period_s) / 12 * rate * rate.transpose();
  covariance(0, 0) += square(rocof_hz_per_s * extra_age_sigma_s) + rotor_hz2;
  // What the ramp's t^2 / (2 T) has beyond its linear fit, and the jump's t / T.
  covariance(1, 1) += square(rocof_hz_per_s * sample_period_s) / 720 + rotor_hz2 / 12;
  return covariance;
}

}  // namespace zomara

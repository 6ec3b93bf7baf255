#include "relay/estimation/apparent_size.hpp"

namespace zomara {
namespace {

using enum SwingFilter::State;

Gaussian compute_slope_mw(const SwingFilter& filter) {
  const Eigen::Vector<double, 6> gains{{1, 1, -1, 0, 0, 1}};
  static_assert(onset_slow_mw + 2 == onset_relief_mw && onset_slow_mw + 5 == onset_mw);
  const Gaussian slope_mw{
      gains.dot(filter.get_means().segment<6>(onset_slow_mw)),
      gains.dot(filter.get_covariance().block<6, 6>(onset_slow_mw, onset_slow_mw) * gains)};
  return {std::max(slope_mw.mean, slope_mw.get_sigma()), slope_mw.variance};
}

/// Each relay has its own noise, so the highest of hundreds of bounds is an outlier. The variance
/// of a least-squares slope therefore counts twice.
double compute_noise_margin_mw2(const TrackedLoss& tracked) {
  const double count =
      std::max((tracked.observation.time - tracked.loss.onset) / sample_period + 1.0, 3.0);
  const double noise_mw = tracked.observation.frequency_noise_hz /
                          (tracked.dynamics.rocof_hz_per_mw_s * to_seconds(sample_period));
  return 12 * square(noise_mw) / (count * (square(count) - 1));
}

}  // namespace

ApparentSize::ApparentSize(const TrackedLoss& tracked)
    : tracked_(tracked),
      likelihood_(tracked.filter, tracked.loss.prior),
      slope_mw_(compute_slope_mw(tracked.filter)),
      commitment_sigma_(
          tracked.point.compute_commitment_sigma(tracked.loss.earlier.front().tripped_units)),
      noise_margin_mw2_(compute_noise_margin_mw2(tracked)) {}

SizeLikelihood ApparentSize::evaluate_response(const SourceResponse& response) const {
  constexpr double min_consistent_ratio = 0.6;
  // The filter may have taken the swing that a unit's ramp started for a lasting surplus.
  constexpr double ramp_error_s = 0.12;
  const double size_mw = slope_mw_.mean / compute_slope_ratio(response);
  SizeLikelihood size = likelihood_.evaluate_shape(predict_shape(response, size_mw));
  // Otherwise a small loss could explain the trace by the swing of a large one.
  if (size.apparent_mw.mean < min_consistent_ratio * size_mw &&
      size.apparent_mw.variance < square(size_mw)) {
    size = likelihood_.evaluate_shape(
        predict_shape(response, std::max(size.apparent_mw.mean, size_mw / 10)));
  }
  const double shape_mw2 = size.shape_error_share * size.apparent_mw.variance;
  size.apparent_mw.variance += noise_margin_mw2_ + square(ramp_error_s * response.ramp_mw_per_s);
  size.shape_error_share = shape_mw2 / size.apparent_mw.variance;
  return size;
}

bool ApparentSize::can_explain_slope(const SourceResponse& response, Gaussian apparent_mw) const {
  constexpr double max_score = 4.5;
  constexpr double inertia_sigma = 0.07;
  const wire::SwingResponse& swing = *response.swing;
  const double ratio = compute_slope_ratio(response);
  const Gaussian slope_mw = apparent_mw.multiply_by(
      {ratio, swing.slow_variance() + swing.fast_variance() + 2 * swing.covariance() +
                  tracked_.loss.relief_ratio.variance + square(commitment_sigma_) +
                  square(inertia_sigma * ratio)});
  const double swing_mw = response.inertia_share.mean * tracked_.loss.earlier_swing_mw;
  return square(slope_mw.mean - slope_mw_.mean) <
         square(max_score) * (slope_mw.variance + slope_mw_.variance + square(swing_mw));
}

double ApparentSize::compute_slope_ratio(const SourceResponse& response) const {
  constexpr double min_ratio = 0.3;
  return std::max(1 + response.swing->slow_mean() + response.swing->fast_mean() -
                      tracked_.loss.relief_ratio.mean,
                  min_ratio);
}

OnsetShape ApparentSize::predict_shape(const SourceResponse& response, double size_mw) const {
  // A unit that is ramping up runs faster than the rest, so bus frequency drops when it leaves.
  constexpr double stiffness_per_load_per_rad = 0.3;  // As seen from a bus near the unit.
  const SwingDynamics& dynamics = tracked_.dynamics;
  const Loss& loss = tracked_.loss;
  const wire::SwingResponse& swing = *response.swing;
  const double lead_hz = response.ramp_mw_per_s /
                         (2 * std::numbers::pi * stiffness_per_load_per_rad * dynamics.load_mw);
  const double swing_mw = response.inertia_share.mean * loss.earlier_swing_mw;
  // The end of the ramp also starts a swing.
  const double extra_mw2 = square(size_mw * commitment_sigma_) / 2 +
                           square(Loss::swing_change_ratio * swing_mw) +
                           square(response.ramp_mw_per_s / dynamics.modes[0].rad_per_s) / 2;
  const Eigen::Matrix2d jump = loss.compute_jump_covariance(
      dynamics.rocof_hz_per_mw_s * size_mw * compute_slope_ratio(response),
      dynamics.step_law.spike_hz_per_mw * tracked_.filter.get_mean(onset_coupled_mw),
      square(dynamics.rocof_hz_per_mw_s * Loss::swing_jump_s * swing_mw) + square(lead_hz));
  const double size_mw2 = square(size_mw);
  return {
      {swing.slow_mean(), swing.fast_mean(), loss.relief_ratio.mean, 0, 0},
      {size_mw2 * swing.slow_variance() + extra_mw2, size_mw2 * swing.fast_variance() + extra_mw2,
       size_mw2 * loss.relief_ratio.variance, jump(0, 0), jump(1, 1)},
      size_mw2 * swing.covariance(),
      jump(0, 1)};
}

}  // namespace zomara

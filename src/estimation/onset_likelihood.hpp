#pragma once

#include "estimation/swing_filter.hpp"

namespace zomara {

/// The Gaussian density of a filter's onset states x, as `scale * exp(-y^T form y / 2)` with
/// y = (x, 1).
struct OnsetFactor {
  static constexpr int state_count = SwingFilter::state_count - SwingFilter::onset_coupled_mw;

  static OnsetFactor from_filter(const SwingFilter& filter);

  Eigen::Matrix<double, state_count + 1, state_count + 1> form;
  double scale = 1;
};

/// What one source predicts of a loss, given its apparent size. The entries are the slow and the
/// fast swing, the load relief and the frequency jump, as in `SwingFilter`.
struct OnsetShape {
  Eigen::Vector4d mean_per_mw;
  Eigen::Vector4d variance;
  double swing_covariance = 0;
};

/// The likelihood of a loss's apparent size x is `evidence * apparent_mw.get_density(x)`.
struct SizeLikelihood {
  Gaussian apparent_mw;
  double evidence = 0;
  double shape_error_share = 0;  ///< Of the variance. The remainder is from noise.
};

/// What the samples since a loss say about its onset: the filter's posterior divided by its prior.
/// The filter is linear in those states, so one filter serves every source.
class OnsetLikelihood {
 public:
  OnsetLikelihood(const SwingFilter& filter, const OnsetFactor& prior);

  /// Integrates over the coupled size and over the errors of `shape`.
  SizeLikelihood evaluate_shape(const OnsetShape& shape) const;

 private:
  /// Over the shape's four states, the apparent size and 1.
  Eigen::Matrix<double, 6, 6> form_;
  double scale_;
};

}  // namespace zomara

#pragma once

#include "relay/estimation/swing_filter.hpp"

namespace zomara {

/// The Gaussian density of a filter's onset states x, as `scale * exp(-y^T form y / 2)` with
/// y = (x, 1).
struct OnsetFactor {
  static constexpr int state_count = SwingFilter::state_count - SwingFilter::onset_coupled_mw;

  static OnsetFactor from_filter(const SwingFilter& filter);

  Eigen::Matrix<double, state_count + 1, state_count + 1> form;
  double scale = 1;
  Gaussian coupled_mw;  ///< The marginal of the first state.
};

/// What one source predicts of a loss, given its apparent size. The entries are the slow and the
/// fast swing, the load relief, the jump and the spike, as in `SwingFilter`.
struct OnsetShape {
  static constexpr int state_count = 5;

  Eigen::Vector<double, state_count> mean_per_mw;
  Eigen::Vector<double, state_count> variance;
  double swing_covariance = 0;
  double jump_covariance = 0;  ///< With the spike.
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
  /// Over the shape's states, the apparent size and 1.
  using Form = Eigen::Matrix<double, OnsetShape::state_count + 2, OnsetShape::state_count + 2>;

  Form form_;
  double scale_;
};

}  // namespace zomara

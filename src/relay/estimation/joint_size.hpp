#pragma once

#include "relay/estimation/source_estimate.hpp"

namespace zomara {

/// A Gaussian over the newest loss, the sum of the earlier ones and the inertia that remains.
/// It is written out in scalars, which stay in registers, because each source needs one.
class JointSize {
 public:
  /// The newest loss leaves `kept_share` of the inertia.
  JointSize(const SourceEstimate& earlier, Gaussian kept_share, Gaussian newest_mw)
      : newest_mw_(newest_mw),
        earlier_{earlier.total_mw},
        inertia_{{earlier.inertia_ratio.mean * kept_share.mean,
                  earlier.inertia_ratio.variance * square(kept_share.mean) + kept_share.variance}},
        covariance_mw_(earlier.covariance_mw * kept_share.mean) {}

  /// `ratio` is the newest loss over the earlier ones.
  void condition_on_step_ratio(Gaussian ratio) { condition_on_ratio(ratio, earlier_, inertia_); }
  void condition_on_apparent_size(Gaussian apparent_mw) {
    condition_on_ratio(apparent_mw, inertia_, earlier_);
  }

  /// Multiplies the density by the newest loss to the power `exponent`, to first order.
  void apply_power_law(double exponent) {
    const double slope_per_mw = exponent / std::max(newest_mw_.mean, 3 * newest_mw_.get_sigma());
    newest_mw_.mean += slope_per_mw * newest_mw_.variance;
    earlier_.value.mean += slope_per_mw * earlier_.covariance;
    inertia_.value.mean += slope_per_mw * inertia_.covariance;
  }

  bool is_plausible() const { return squared_distance_ < max_squared_distance && jacobian_ > 0; }

  /// The joint density of the measurements.
  double compute_likelihood() const {
    return jacobian_ * std::exp(-0.5 * squared_distance_) / std::sqrt(determinant_);
  }

  Gaussian get_newest_mw() const { return newest_mw_; }
  Gaussian get_total_mw() const {
    return {earlier_.value.mean + newest_mw_.mean,
            earlier_.value.variance + 2 * earlier_.covariance + newest_mw_.variance};
  }
  Gaussian get_inertia_ratio() const { return inertia_.value; }
  /// Of the total and the inertia ratio.
  double get_covariance_mw() const { return covariance_mw_ + inertia_.covariance; }

 private:
  static constexpr double max_squared_distance = 30;

  struct Variable {
    Gaussian value;
    double covariance = 0;  ///< With the newest loss.
  };

  /// The newest loss less `ratio` times `denominator` is measured as 0.
  void condition_on_ratio(Gaussian ratio, Variable& denominator, Variable& other) {
    const double newest_cross = newest_mw_.variance - ratio.mean * denominator.covariance;
    const double own_cross = denominator.covariance - ratio.mean * denominator.value.variance;
    const double other_cross = other.covariance - ratio.mean * covariance_mw_;
    const double variance =
        newest_cross - ratio.mean * own_cross + ratio.variance * square(denominator.value.mean);
    const double precision = 1 / variance;
    const double residual = ratio.mean * denominator.value.mean - newest_mw_.mean;
    const auto update_value = [&](Gaussian& value, double cross) {
      value = {value.mean + cross * precision * residual,
               value.variance - cross * precision * cross};
    };
    update_value(newest_mw_, newest_cross);
    update_value(denominator.value, own_cross);
    update_value(other.value, other_cross);
    denominator.covariance -= own_cross * precision * newest_cross;
    other.covariance -= other_cross * precision * newest_cross;
    covariance_mw_ -= own_cross * precision * other_cross;
    squared_distance_ += residual * precision * residual;
    determinant_ *= 2 * std::numbers::pi * variance;
    jacobian_ *= std::max(denominator.value.mean, 0.0);
  }

  Gaussian newest_mw_;
  Variable earlier_;
  Variable inertia_;
  double covariance_mw_;  ///< Of `earlier_` and `inertia_`.
  double squared_distance_ = 0;
  double determinant_ = 1;
  double jacobian_ = 1;
};

}  // namespace zomara

#pragma once

#include <array>
#include <vector>

#include "relay/estimation/gaussian.hpp"

namespace zomara {

/// A posterior in MW: a mixture of two-piece Gaussians. With no component, its mass is at 0.
class Mixture {
 public:
  /// Weights need not sum to 1. `sigma_mw` is multiplied by `skew` above the median and divided by
  /// it below, as for a quantity whose error is a factor.
  void add_component(double weight, double median_mw, double sigma_mw, double skew = 1);

  /// Keeps the allocated memory.
  void clear();

  /// P(value < `mw`). Several times cheaper than `get_quantile_mw`.
  double get_probability_below(double mw) const;

  /// `probability` is in (0, 1); 0.001 gives a lower bound that is too high once in 1,000.
  double get_quantile_mw(double probability) const;

  /// Both ignore the skew.
  double get_mean_mw() const;
  double get_sigma_mw() const;

 private:
  struct Component {
    double weight = 0;
    double median_mw = 0;
    double lower_score_per_mw = 0;  ///< The reciprocal of the standard deviation on each side.
    double upper_score_per_mw = 0;
  };

  struct Quantile {
    double probability = -1;
    double mw = 0;
  };

  NormalTable::Point evaluate_at(double mw) const;
  double solve_quantile_mw(double probability) const;

  mutable std::array<Quantile, 4> known_quantiles_;  ///< A cache, newest first.
  std::vector<Component> components_;
  double total_weight_ = 0;
};

}  // namespace zomara

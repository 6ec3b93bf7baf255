#pragma once

#include <vector>

namespace zomara {

/// A posterior in MW: a mixture of Gaussians. With no component, all of its mass is at 0.
class Mixture {
 public:
  /// Weights need not sum to 1.
  void add_component(double weight, double mean_mw, double sigma_mw);

  /// Keeps the allocated memory.
  void clear();

  /// P(value < `mw`). Several times cheaper than `get_quantile_mw`.
  double get_probability_below(double mw) const;

  /// `probability` is in (0, 1); 0.001 gives a lower bound that is too high once in 1,000.
  double get_quantile_mw(double probability) const;

  double get_mean_mw() const;
  double get_sigma_mw() const;

 private:
  struct Component {
    double weight = 0;
    double mean_mw = 0;
    double sigma_mw = 0;
  };

  std::vector<Component> components_;
  double total_weight_ = 0;
};

}  // namespace zomara

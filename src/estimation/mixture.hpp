#pragma once

#include <array>
#include <cstddef>

namespace zomara {

/// A posterior in MW: a mixture of Gaussians. With no component, all of its mass is at 0.
class Mixture {
 public:
  static constexpr std::size_t max_component_count = 12;

  /// Weights need not sum to 1. Past `max_component_count`, merges with the nearest component.
  void add_component(double weight, double mean_mw, double sigma_mw);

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

  std::array<Component, max_component_count> components_{};
  std::size_t component_count_ = 0;
  double total_weight_ = 0;
};

}  // namespace zomara

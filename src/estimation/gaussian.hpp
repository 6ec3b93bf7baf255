#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zomara {

/// The standard normal distribution function, to 0.1% of either tail; 0 or 1 beyond 6 sigma.
double get_normal_probability(double score);

struct Gaussian {
  double mean = 0;
  double variance = 0;

  static constexpr Gaussian from_sigma(double mean, double sigma) { return {mean, sigma * sigma}; }

  double get_sigma() const { return std::sqrt(std::max(variance, 0.0)); }

  double get_log_density(double value) const {
    const double offset = value - mean;
    return -0.5 * (offset * offset / variance + std::log(2 * std::numbers::pi * variance));
  }

  double get_probability_below(double value) const {
    return get_normal_probability((value - mean) / get_sigma());
  }
};

}  // namespace zomara

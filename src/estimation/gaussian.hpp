#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zomara {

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
    constexpr double tail_sigmas = 6;  // The tail beyond this is under 1e-9.
    const double offset = value - mean;
    if (offset * offset >= tail_sigmas * tail_sigmas * variance) {
      return offset > 0 ? 1 : 0;
    }
    return 0.5 * std::erfc(-offset / std::sqrt(2 * variance));
  }
};

}  // namespace zomara

#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace zomara {

/// The standard normal distribution, to 0.1% of either tail, and with no mass beyond 6 sigma. It is
/// a table because std::erfc took half of a relay's time in an incident.
class NormalTable {
 public:
  struct Point {
    double probability = 0;  ///< Of a lower score.
    double density = 0;
  };

  static Point get_point(double score) {
    if (!(std::abs(score) < max_score)) {
      return {score > 0 ? 1.0 : 0.0, 0};
    }
    const double position = (score + max_score) * steps_per_sigma;
    const int index = static_cast<int>(position);
    const double step = probabilities[index + 1] - probabilities[index];
    return {probabilities[index] + (position - index) * step, step * steps_per_sigma};
  }

 private:
  static constexpr int max_score = 6;
  static constexpr int steps_per_sigma = 64;
  using Values = std::array<double, 2 * max_score * steps_per_sigma + 2>;
  static const Values probabilities;
};

inline double get_normal_probability(double score) {
  return NormalTable::get_point(score).probability;
}

constexpr double square(double value) { return value * value; }

struct Gaussian {
  double mean = 0;
  double variance = 0;

  static constexpr Gaussian from_sigma(double mean, double sigma) { return {mean, sigma * sigma}; }

  double get_sigma() const { return std::sqrt(std::max(variance, 0.0)); }

  /// The product with an independent variable, to first order.
  Gaussian multiply_by(Gaussian factor) const {
    return {mean * factor.mean, variance * square(factor.mean) + factor.variance * square(mean)};
  }

  double get_density(double value) const {
    const double offset = value - mean;
    return std::exp(-0.5 * offset * offset / variance) / std::sqrt(2 * std::numbers::pi * variance);
  }

  double get_probability_below(double value) const {
    return get_normal_probability((value - mean) / get_sigma());
  }
};

}  // namespace zomara

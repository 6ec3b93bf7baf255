#include "estimation/gaussian.hpp"

#include <array>

namespace zomara {
namespace {

constexpr double max_score = 6;
constexpr int steps_per_sigma = 64;
constexpr int step_count = 2 * static_cast<int>(max_score) * steps_per_sigma;

// A table, because std::erfc took half of a relay's time in an incident.
const auto probabilities = [] {
  std::array<double, step_count + 2> values{};
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double score = static_cast<double>(index) / steps_per_sigma - max_score;
    values[index] = 0.5 * std::erfc(-score / std::numbers::sqrt2);
  }
  return values;
}();

}  // namespace

double get_normal_probability(double score) {
  if (!(std::abs(score) < max_score)) {
    return score > 0 ? 1 : 0;
  }
  const double position = (score + max_score) * steps_per_sigma;
  const int index = static_cast<int>(position);
  return probabilities[index] +
         (position - index) * (probabilities[index + 1] - probabilities[index]);
}

}  // namespace zomara

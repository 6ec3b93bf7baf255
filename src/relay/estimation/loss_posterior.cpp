#include "relay/estimation/loss_posterior.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zomara {

double LossPosterior::compute_probability_below(double mw) const {
  double sum = 0;
  for (const LossComponent& component : components) {
    sum += component.probability / 2 *
           std::erfc((component.mean_mw - mw) / (component.sigma_mw * std::numbers::sqrt2));
  }
  return sum;
}

double LossPosterior::compute_quantile_mw(double probability) const {
  double low_mw = 0;
  double high_mw = 0;
  for (const LossComponent& component : components) {
    high_mw = std::max(high_mw, component.mean_mw + 5 * component.sigma_mw);
  }
  for (int bit_count = 0; bit_count < 14; ++bit_count) {
    const double middle_mw = (low_mw + high_mw) / 2;
    (compute_probability_below(middle_mw) < probability ? low_mw : high_mw) = middle_mw;
  }
  return low_mw;
}

}  // namespace zomara

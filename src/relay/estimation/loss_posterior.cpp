#include "relay/estimation/loss_posterior.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace zomara {

double LossComponent::compute_probability_below(double mw) const {
  return std::erfc((mean_mw - mw) / (sigma_mw * std::numbers::sqrt2)) / 2;
}

void LossPosterior::normalize_log_probabilities() {
  constexpr double negligible_log_ratio = -12;
  const double best = components.empty() ? 0 : find_best_component().probability;
  std::erase_if(components, [&](const LossComponent& component) {
    return !(component.probability - best > negligible_log_ratio);
  });
  double total = 0;
  for (LossComponent& component : components) {
    total += component.probability = std::exp(component.probability - best);
  }
  for (LossComponent& component : components) {
    component.probability /= total;
  }
}

const LossComponent& LossPosterior::find_best_component() const {
  return *std::ranges::max_element(components, {}, &LossComponent::probability);
}

double LossPosterior::compute_probability_below(double mw) const {
  double sum = 0;
  for (const LossComponent& component : components) {
    sum += component.probability * component.compute_probability_below(mw);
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

#include "relay/local/loss_belief.hpp"

#include <numbers>

namespace zomara {

double compute_probability_below(const PowerEstimate& estimate, double mw) {
  return std::erfc((estimate.mean_mw - mw) / estimate.sigma_mw / std::numbers::sqrt2) / 2;
}

double compute_density_per_mw(const PowerEstimate& estimate, double mw) {
  const double score = (mw - estimate.mean_mw) / estimate.sigma_mw;
  return std::exp(-score * score / 2) / (std::sqrt(2 * std::numbers::pi) * estimate.sigma_mw);
}

double LossBelief::compute_probability_below(double mw) const {
  return compute_mean([mw](const LossExplanation& loss) {
    return zomara::compute_probability_below(loss.size, mw);
  });
}

double LossBelief::compute_quantile_mw(double probability) const {
  return find_boundary_mw([&](double mw) { return compute_probability_below(mw) < probability; });
}

double LossBelief::find_boundary_mw(const std::function<bool(double)>& is_below) const {
  double low_mw = 0;
  double high_mw = 0;
  for (const LossExplanation& loss : explanations) {
    high_mw = std::max(high_mw, loss.size.mean_mw + 4 * loss.size.sigma_mw);
  }
  for (int bit_count = 0; bit_count < 12; ++bit_count) {
    const double mw = (low_mw + high_mw) / 2;
    (is_below(mw) ? low_mw : high_mw) = mw;
  }
  return low_mw;
}

}  // namespace zomara

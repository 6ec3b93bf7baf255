#include "relay/local/remainder.hpp"

#include <numbers>

namespace zomara {
namespace {

/// The probability that no explanation is right, or that a further loss has passed unseen.
constexpr double unexplained_probability = 0.03;

/// The error that all relays share in the size of a loss with no unit, which no one of them sees.
constexpr double common_size_sigma_share = 0.04;

/// Unstable simulations are left out of the training, so the surplus varies this much more.
constexpr double surplus_sigma_ratio = 2;

/// The share of the opened load that a shortfall leaves closed. Its error is half of that.
constexpr double shortfall_share = 0.12;

/// One hypothesis's remainder after the measurement, and its density for that measurement.
struct WeightedRemainder {
  double mw = 0;
  double density_per_mw = 0;
};

WeightedRemainder update_remainder(const LossExplanation& loss, const PowerEstimate& opened,
                                   const ShedProgress& progress) {
  // If this relay's size was wrong, then so were those of about half of the others.
  const double others_mw = (loss.get_mw() - progress.sized_mw) / 2;
  const PowerEstimate expected{
      loss.get_mw() - opened.mean_mw - others_mw,
      std::hypot(std::hypot(loss.size.sigma_mw, others_mw / std::numbers::sqrt2), opened.sigma_mw,
                 loss.unit ? 0 : common_size_sigma_share * loss.get_mw())};
  const PowerEstimate predicted{
      expected.mean_mw - loss.surplus.mean_mw,
      std::hypot(expected.sigma_mw, surplus_sigma_ratio * loss.surplus.sigma_mw,
                 std::hypot(progress.measured.sigma_mw, progress.error_share * loss.get_mw()))};
  return {expected.mean_mw + std::pow(expected.sigma_mw / predicted.sigma_mw, 2) *
                                 (progress.measured.mean_mw - predicted.mean_mw),
          compute_density_per_mw(predicted, progress.measured.mean_mw)};
}

}  // namespace

double estimate_remainder_mw(const LossBelief& belief, const ShedProgress& progress) {
  const PowerEstimate& opened = progress.opened;
  const double total_mw = std::max(opened.mean_mw + progress.measured.mean_mw, 1.0);
  const double shortfall_mw = shortfall_share * opened.mean_mw;
  const PowerEstimate short_opened{opened.mean_mw - shortfall_mw,
                                   std::hypot(opened.sigma_mw, shortfall_mw / 2)};
  // With no explanation, any remainder is as likely.
  double weight_sum = unexplained_probability / total_mw;
  double sum_mw = weight_sum * progress.measured.mean_mw;
  for (const LossExplanation& loss : belief.explanations) {
    for (const auto& [estimate, probability] :
         {std::pair(opened, 1 - progress.shortfall_probability),
          std::pair(short_opened, progress.shortfall_probability)}) {
      const WeightedRemainder remainder = update_remainder(loss, estimate, progress);
      const double weight = probability * loss.probability * remainder.density_per_mw;
      weight_sum += weight;
      sum_mw += weight * remainder.mw;
    }
  }
  return sum_mw / weight_sum;
}

}  // namespace zomara

#include "relay/estimation/mixture.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace zomara {
namespace {

constexpr double min_sigma_mw = 1e-3;
constexpr double quantile_tolerance_sigmas = 0.03;  // Of the largest component.
constexpr double tail_sigmas = 6;

}  // namespace

void Mixture::add_component(double weight, double median_mw, double sigma_mw, double skew) {
  if (!(weight > 0) || !std::isfinite(weight + median_mw + sigma_mw + skew)) {
    return;
  }
  sigma_mw = std::max(sigma_mw, min_sigma_mw);
  total_weight_ += weight;
  known_quantiles_ = {};
  components_.push_back({weight, median_mw, skew / sigma_mw, 1 / (skew * sigma_mw)});
}

void Mixture::clear() {
  constexpr std::size_t usual_count = 64;
  components_.clear();
  components_.reserve(usual_count);
  total_weight_ = 0;
}

NormalTable::Point Mixture::evaluate_at(double mw) const {
  NormalTable::Point sum;
  for (const Component& component : components_) {
    const double offset_mw = mw - component.median_mw;
    const double score_per_mw =
        offset_mw < 0 ? component.lower_score_per_mw : component.upper_score_per_mw;
    const NormalTable::Point point = NormalTable::get_point(offset_mw * score_per_mw);
    sum.probability += component.weight * point.probability;
    sum.density += component.weight * score_per_mw * point.density;
  }
  return {sum.probability / total_weight_, sum.density / total_weight_};
}

double Mixture::get_probability_below(double mw) const {
  if (components_.empty()) {
    return mw > 0 ? 1 : 0;
  }
  return evaluate_at(mw).probability;
}

double Mixture::get_quantile_mw(double probability) const {
  if (components_.empty()) {
    return 0;
  }
  const auto* known = std::ranges::find(known_quantiles_, probability, &Quantile::probability);
  if (known != known_quantiles_.end()) {
    return known->mw;
  }
  std::shift_right(known_quantiles_.begin(), known_quantiles_.end(), 1);
  known_quantiles_[0] = {probability, solve_quantile_mw(probability)};
  return known_quantiles_[0].mw;
}

/// Newton's method on the logarithm of the nearer tail, with bisection where that converges slowly.
double Mixture::solve_quantile_mw(double probability) const {
  constexpr int max_iteration_count = 64;
  double low_mw = std::numeric_limits<double>::max();
  double high_mw = -low_mw;
  for (const Component& component : components_) {
    low_mw = std::min(low_mw, component.median_mw - tail_sigmas / component.lower_score_per_mw);
    high_mw = std::max(high_mw, component.median_mw + tail_sigmas / component.upper_score_per_mw);
  }
  const Component& largest = *std::ranges::max_element(components_, {}, &Component::weight);
  const double tolerance_mw = quantile_tolerance_sigmas / largest.lower_score_per_mw;
  const double end = probability > 0.5 ? 1 : 0;
  double mw = largest.median_mw;
  std::array step_sizes_mw{high_mw - low_mw, high_mw - low_mw};  // Newest last.
  for (int count = 0; count < max_iteration_count && step_sizes_mw[1] > tolerance_mw; ++count) {
    const NormalTable::Point point = evaluate_at(mw);
    (point.probability < probability ? low_mw : high_mw) = mw;
    const double tail = point.probability - end;
    double next_mw = mw + std::log((probability - end) / tail) * tail / point.density;
    if (!(next_mw >= low_mw && next_mw <= high_mw &&
          std::abs(next_mw - mw) < step_sizes_mw[0] / 2)) {
      next_mw = (low_mw + high_mw) / 2;
    }
    step_sizes_mw = {step_sizes_mw[1], std::abs(next_mw - mw)};
    mw = next_mw;
  }
  return mw;
}

double Mixture::get_mean_mw() const {
  double mean_mw = 0;
  for (const Component& component : components_) {
    mean_mw += component.weight / total_weight_ * component.median_mw;
  }
  return mean_mw;
}

double Mixture::get_sigma_mw() const {
  const double mean_mw = get_mean_mw();
  double variance = 0;
  for (const Component& component : components_) {
    const double offset_mw = component.median_mw - mean_mw;
    variance +=
        component.weight / total_weight_ *
        (offset_mw * offset_mw + 1 / (component.lower_score_per_mw * component.upper_score_per_mw));
  }
  return std::sqrt(variance);
}

}  // namespace zomara

#include "estimation/mixture.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "estimation/gaussian.hpp"

namespace zomara {
namespace {

constexpr double min_sigma_mw = 1e-3;
constexpr double quantile_tolerance_mw = 0.1;
constexpr double tail_sigmas = 6;

}  // namespace

void Mixture::add_component(double weight, double mean_mw, double sigma_mw) {
  if (!(weight > 0) || !std::isfinite(weight + mean_mw + sigma_mw)) {
    return;
  }
  sigma_mw = std::max(sigma_mw, min_sigma_mw);
  total_weight_ += weight;
  components_.push_back({weight, mean_mw, sigma_mw});
}

void Mixture::clear() {
  components_.clear();
  total_weight_ = 0;
}

double Mixture::get_probability_below(double mw) const {
  if (components_.empty()) {
    return mw > 0 ? 1 : 0;
  }
  double sum = 0;
  for (const Component& component : components_) {
    sum += component.weight * get_normal_probability((mw - component.mean_mw) / component.sigma_mw);
  }
  return sum / total_weight_;
}

double Mixture::get_quantile_mw(double probability) const {
  if (components_.empty()) {
    return 0;
  }
  double low_mw = std::numeric_limits<double>::max();
  double high_mw = -low_mw;
  for (const Component& component : components_) {
    low_mw = std::min(low_mw, component.mean_mw - tail_sigmas * component.sigma_mw);
    high_mw = std::max(high_mw, component.mean_mw + tail_sigmas * component.sigma_mw);
  }
  for (int iteration = 0; iteration < 64 && high_mw - low_mw > quantile_tolerance_mw; ++iteration) {
    const double middle_mw = (low_mw + high_mw) / 2;
    (get_probability_below(middle_mw) < probability ? low_mw : high_mw) = middle_mw;
  }
  return (low_mw + high_mw) / 2;
}

double Mixture::get_mean_mw() const {
  double mean_mw = 0;
  for (const Component& component : components_) {
    mean_mw += component.weight / total_weight_ * component.mean_mw;
  }
  return mean_mw;
}

double Mixture::get_sigma_mw() const {
  const double mean_mw = get_mean_mw();
  double variance = 0;
  for (const Component& component : components_) {
    const double offset_mw = component.mean_mw - mean_mw;
    variance += component.weight / total_weight_ *
                (offset_mw * offset_mw + component.sigma_mw * component.sigma_mw);
  }
  return std::sqrt(variance);
}

}  // namespace zomara

#include "relay/estimation/estimate_writer.hpp"

namespace zomara {
namespace {

struct CoverageClass {
  double probability = 0;
  Gaussian ratio;
};

/// The true shed load over the confirmed load. Usually every opening is confirmed, but any number
/// can be missing, so the distribution has a sharp lower edge and a long upper tail.
constexpr std::array<CoverageClass, 5> coverage_classes = {
    {{0.5, Gaussian::from_sigma(1.01, 0.02)},
     {0.2, Gaussian::from_sigma(1.1, 0.04)},
     {0.13, Gaussian::from_sigma(1.27, 0.08)},
     {0.1, Gaussian::from_sigma(1.65, 0.17)},
     {0.07, Gaussian::from_sigma(2.6, 0.4)}}};
constexpr double excess_unseen_probability = 0.01;

/// A confirmation that the trace contradicts is ignored, since it could raise the cut.
constexpr double wrong_confirmation_probability = 3e-5;

}  // namespace

EstimateWriter::EstimateWriter(DeficitEstimate& estimate, double extra_relative_sigma)
    : estimate_(estimate), extra_relative_sigma_(extra_relative_sigma) {
  estimate.total_mw.clear();
  estimate.missing_mw.clear();
}

EstimateWriter::Component EstimateWriter::make_component(const SourceEstimate& source,
                                                         Gaussian shed_share) {
  const Gaussian total_mw = source.total_mw;
  return {source.weight, total_mw, total_mw.multiply_by(shed_share),
          shed_share.mean * total_mw.variance, source.factor_error_share};
}

void EstimateWriter::add_source(const SourceEstimate& source, Gaussian shed_share) {
  add_component(make_component(source, shed_share));
}

void EstimateWriter::add_confirmed_source(const SourceEstimate& source, Gaussian shed_share,
                                          Gaussian confirmed_share,
                                          const ShedConfirmation& confirmation) {
  constexpr double max_score = 5;
  // The later share inherits most of the earlier one's error.
  constexpr double share_correlation = 0.8;
  Component prior = make_component(source, shed_share);
  const Gaussian predicted_mw = source.total_mw.multiply_by(confirmed_share);
  const double total_cross = confirmed_share.mean * source.total_mw.variance;
  const double shed_cross =
      shed_share.mean * total_cross + square(source.total_mw.mean) * share_correlation *
                                          std::min(shed_share.variance, confirmed_share.variance);
  const double confirmed_mw = confirmation.shed_mw;
  for (const auto& [probability, ratio] : coverage_classes) {
    const Gaussian residual{ratio.mean * confirmed_mw - predicted_mw.mean,
                            ratio.variance * square(confirmed_mw) +
                                square(confirmation.get_sigma_mw()) + predicted_mw.variance};
    if (!(square(residual.mean) < square(max_score) * residual.variance)) {
      continue;
    }
    const auto condition_value = [&](Gaussian value, double cross) {
      const double gain = cross / residual.variance;
      return Gaussian{value.mean + gain * residual.mean, value.variance - gain * cross};
    };
    const bool is_excess = (ratio.mean - 1.02) * confirmed_mw > 1.5 * confirmation.unseen_mw;
    add_component({prior.weight * probability * (is_excess ? excess_unseen_probability : 1) *
                       residual.get_density(0) * confirmed_mw,
                   condition_value(prior.total_mw, total_cross),
                   condition_value(prior.shed_mw, shed_cross),
                   prior.covariance_mw2 - total_cross * shed_cross / residual.variance,
                   prior.factor_error_share});
  }
  prior.weight *= wrong_confirmation_probability;
  add_component(prior);
}

void EstimateWriter::add_component(const Component& component) {
  constexpr double min_relative_weight = 3e-6;
  constexpr double max_relative_sigma = 0.4;
  if (!(component.weight > min_relative_weight * total_weight_)) {
    return;
  }
  const auto compute_sigma_mw = [&](double mean_mw, double variance) {
    return Gaussian{mean_mw, variance + square(extra_relative_sigma_ * mean_mw)}.get_sigma();
  };
  const double total_mw = component.total_mw.mean;
  const double missing_mw = total_mw - component.shed_mw.mean;
  const double total_sigma_mw = compute_sigma_mw(total_mw, component.total_mw.variance);
  const double missing_sigma_mw =
      compute_sigma_mw(missing_mw, component.total_mw.variance - 2 * component.covariance_mw2 +
                                       component.shed_mw.variance);
  // A log-normal variable has about this ratio of its 3-sigma distance to the normal one's.
  const double skew = 1 + 1.7 * square(component.factor_error_share) *
                              std::min(max_relative_sigma, total_sigma_mw / std::abs(total_mw));
  const double weight = component.weight * (unproven_share_ > 0 ? 0.5 : 1);
  estimate_.total_mw.add_component(weight, total_mw, total_sigma_mw, skew);
  estimate_.missing_mw.add_component(weight, missing_mw, missing_sigma_mw,
                                     missing_mw > 0.9 * total_mw ? skew : 1);
  if (unproven_share_ > 0) {
    // If that step was the edge of a sag, it may also have hidden shed load.
    const double proven_share = 1 - unproven_share_;
    const double proven_mw = missing_mw - unproven_share_ * total_mw;
    estimate_.total_mw.add_component(weight, proven_share * total_mw, proven_share * total_sigma_mw,
                                     skew);
    estimate_.missing_mw.add_component(weight, proven_mw,
                                       proven_share * missing_sigma_mw + std::abs(proven_mw) / 4);
  }
  total_weight_ += component.weight;
  shed_sum_mw_ += component.weight * component.shed_mw.mean;
}

void EstimateWriter::write_shed() {
  estimate_.shed_mw = total_weight_ > 0 ? shed_sum_mw_ / total_weight_ : 0;
}

}  // namespace zomara

#include "relay/estimation/source_estimate.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>

namespace zomara {
namespace {

/// The result keeps the discrete fields of the first source.
void merge_into(SourceEstimate& target, const SourceEstimate& other) {
  if (target.weight == 0) {
    target = other;
    return;
  }
  target.weight += other.weight;
  const double share = other.weight / target.weight;
  const double total_offset_mw = other.total_mw.mean - target.total_mw.mean;
  const double ratio_offset = other.inertia_ratio.mean - target.inertia_ratio.mean;
  const auto mix_moments = [&](double first, double second, double offset_product) {
    return std::lerp(first, second, share) + share * (1 - share) * offset_product;
  };
  target.total_mw = {
      target.total_mw.mean + share * total_offset_mw,
      mix_moments(target.total_mw.variance, other.total_mw.variance, square(total_offset_mw))};
  target.inertia_ratio = {target.inertia_ratio.mean + share * ratio_offset,
                          mix_moments(target.inertia_ratio.variance, other.inertia_ratio.variance,
                                      square(ratio_offset))};
  target.covariance_mw =
      mix_moments(target.covariance_mw, other.covariance_mw, total_offset_mw * ratio_offset);
  target.tripped_units &= other.tripped_units;
}

}  // namespace

double SourceEstimate::compute_probability_above(double share) const {
  // The error of a factor shrinks with the value: here to its size at their geometric mean.
  const double variance = total_mw.variance * std::lerp(1.0, share, factor_error_share);
  return get_normal_probability((1 - share) * total_mw.mean / std::sqrt(variance));
}

double SourceEstimate::condition_on_total(Gaussian measured_mw) {
  const Gaussian residual_mw{measured_mw.mean - total_mw.mean,
                             measured_mw.variance + total_mw.variance};
  const double gain = total_mw.variance / residual_mw.variance;
  const double inertia_gain_per_mw = covariance_mw / residual_mw.variance;
  const double scale = total_mw.mean > 0 ? 1 + gain * residual_mw.mean / total_mw.mean : 1;
  total_mw = {total_mw.mean + gain * residual_mw.mean, (1 - gain) * total_mw.variance};
  inertia_ratio = {inertia_ratio.mean + inertia_gain_per_mw * residual_mw.mean,
                   inertia_ratio.variance - inertia_gain_per_mw * covariance_mw};
  covariance_mw *= 1 - gain;
  factor_error_share *= 1 - gain;
  newest_mw *= scale;
  largest_mw *= scale;
  return residual_mw.get_density(0);
}

Gaussian ShedShare::condition_on(const SourceEstimate& source) const {
  if (slope_per_mw == 0) {
    return value;
  }
  const double total_mw = source.total_mw.mean / source.inertia_ratio.mean;
  const double variance = (source.total_mw.variance - 2 * total_mw * source.covariance_mw +
                           square(total_mw) * source.inertia_ratio.variance) /
                          square(source.inertia_ratio.mean);
  // The share varies as the reciprocal of the total.
  const double slope = slope_per_mw * std::clamp(apparent_total_mw.mean / total_mw, 0.5, 2.0);
  return {value.mean + slope * (total_mw - apparent_total_mw.mean),
          (value.variance / square(slope_per_mw) + variance - apparent_total_mw.variance) *
              square(slope)};
}

double sum_weights(std::span<const SourceEstimate> sources) {
  return std::transform_reduce(sources.begin(), sources.end(), 0.0, std::plus(),
                               std::mem_fn(&SourceEstimate::weight));
}

void scale_weights(double factor, std::span<SourceEstimate> sources) {
  for (SourceEstimate& source : sources) {
    source.weight *= factor;
  }
}

double extract_evidence(SourceList& sources) {
  const double evidence = std::min(sum_weights(sources), 1.0);
  scale_weights(1 / evidence, sources);
  return evidence;
}

SourceList condense_sources(SourceList sources) {
  constexpr std::size_t kept_count = 6;
  std::ranges::stable_sort(sources, std::greater(), &SourceEstimate::weight);
  if (sources.size() <= kept_count) {
    return sources;
  }
  // One Gaussian for each tail, since one for both would have its mass in the middle.
  std::array<SourceEstimate, 2> tails;
  for (const SourceEstimate& source : std::span(sources).subspan(kept_count)) {
    merge_into(tails[source.total_mw.mean < sources[0].total_mw.mean ? 0 : 1], source);
  }
  sources.resize(kept_count);
  std::ranges::copy_if(tails, std::back_inserter(sources),
                       [](const SourceEstimate& tail) { return tail.weight > 0; });
  return sources;
}

}  // namespace zomara

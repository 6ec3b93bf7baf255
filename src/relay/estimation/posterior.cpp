#include "relay/estimation/posterior.hpp"

#include <functional>
#include <numeric>

#include "relay/estimation/estimate_writer.hpp"
#include "relay/estimation/loss_sources.hpp"

namespace zomara {
namespace {

// The shed policy uses no quantile beyond 0.0001.
constexpr double min_hypothesis_weight = 3e-5;
constexpr double min_source_weight = 1e-5;

/// One wide source stands for those of a less probable hypothesis, with this evidence.
constexpr double min_enumerated_weight = 7e-4;
constexpr double typical_evidence = 1;

constexpr double min_shed_share = -0.1;  // Feeders that export can open first.
constexpr double max_coverage_ratio = 2.5;

double get_newest_share(const SourceEstimate& source) {
  const double total_mw = source.total_mw.mean;
  return total_mw > 0 ? std::clamp(source.newest_mw / total_mw, 0.0, 1.0) : 1;
}

/// The source if the fleet's step has measured the total as `measured_mw`. The source itself
/// remains for the case that `step_reference_mw` is wrong, and the weight is relative to that.
SourceEstimate condition_on_fleet_step(SourceEstimate source, Gaussian measured_mw) {
  constexpr double scale_odds =
      (1 - StepLaw::wrong_scale_probability) / StepLaw::wrong_scale_probability;
  static const double log_scale_range = 2 * std::log(StepLaw::max_scale_error_ratio);
  const double density_per_mw = source.condition_on_total(measured_mw);
  // A wrong scale misleads every relay alike, so the trace must keep a say in the lower bound.
  constexpr double max_gain = 50;
  source.weight *=
      std::min(scale_odds * log_scale_range * measured_mw.mean * density_per_mw, max_gain);
  return source;
}

/// The earlier losses keep the sizes that they had at the newest one's onset. If little was known
/// of them then, the ramp since then measures the total far better.
void refine_total(Gaussian apparent_mw, SourceEstimate& source) {
  constexpr double swing_relative_sigma = 0.08;
  constexpr double min_variance_ratio = 3;
  const Gaussian measured_mw = apparent_mw.multiply_by(source.inertia_ratio)
                                   .multiply_by(Gaussian::from_sigma(1, swing_relative_sigma));
  if (source.total_mw.variance > min_variance_ratio * measured_mw.variance) {
    source.condition_on_total(measured_mw);
  }
}

}  // namespace

double Posterior::add_group(const Hypothesis& hypothesis, const TrackedLoss& tracked,
                            double total_weight) {
  constexpr Duration ramp_proof_time = 120ms;
  const Observation& observation = tracked.observation;
  const Loss& loss = tracked.loss;
  const std::size_t first_index = sources_.size();
  // Before its third sample, a first loss shows nothing of its source.
  const bool has_ramp = loss.count > 1 || observation.time - loss.onset >= 2 * sample_period;
  if (has_ramp && hypothesis.weight > min_enumerated_weight * std::min(total_weight, 1.0)) {
    estimate_sources(tracked, min_source_weight * total_weight / hypothesis.weight, sources_);
  } else {
    sources_.push_back(make_unknown_source(hypothesis.filter, loss, typical_evidence));
  }
  // A filter does not know that shed load cannot be negative.
  const ShedShare shed_share = hypothesis.compute_shed_share();
  const double weight =
      hypothesis.weight *
      std::max(1 - shed_share.value.get_probability_below(min_shed_share), min_hypothesis_weight);
  for (SourceEstimate& source : std::span(sources_).subspan(first_index)) {
    if (loss.count > 1) {
      refine_total(hypothesis.filter.get_marginal(SwingFilter::lost_mw), source);
    }
    source.weight *= weight;
  }
  // Shed load hides the recovery that tells a further loss from a sag.
  const bool has_signature =
      hypothesis.has_step_signature(observation, tracked.dynamics.step_law) &&
      (loss.count == 1 || hypothesis.step_free_count >= 2);
  groups_.push_back({first_index, sources_.size() - first_index, shed_share,
                     hypothesis.filter.get_marginal(SwingFilter::coupled_lost_mw), loss.count,
                     loss.onset, hypothesis.get_last_step_time(observation.time),
                     has_signature || observation.time - loss.onset >= ramp_proof_time});
  return sum_weights(get_sources(groups_.back()));
}

void Posterior::collect_sources(std::span<const Hypothesis> hypotheses, const OperatingPoint& point,
                                const SwingDynamics& dynamics, const Observation& observation) {
  constexpr std::size_t usual_source_count = 64;
  groups_.clear();
  sources_.clear();
  sources_.reserve(usual_source_count);
  no_loss_probability_ = 0;
  double loss_weight = 0;
  std::vector<const Hypothesis*> by_weight(hypotheses.size());
  std::iota(by_weight.begin(), by_weight.end(), hypotheses.data());
  std::ranges::sort(by_weight, std::greater(), &Hypothesis::weight);
  for (const Hypothesis* entry : by_weight) {
    const Hypothesis& hypothesis = *entry;
    no_loss_probability_ += hypothesis.loss ? 0 : hypothesis.weight;
    const double total_weight = loss_weight + no_loss_probability_;
    if (!hypothesis.loss ||
        hypothesis.weight < min_hypothesis_weight * std::min(total_weight, 1.0)) {
      continue;
    }
    loss_weight +=
        add_group(hypothesis, {point, dynamics, observation, hypothesis.filter, *hypothesis.loss},
                  total_weight);
  }
  const double scale = 1 / (loss_weight + no_loss_probability_);
  no_loss_probability_ *= scale;
  scale_weights(scale, sources_);
}

double Posterior::compute_loss_probability(double min_mw, bool counts_sum) const {
  double probability = 0;
  for (const SourceEstimate& source : sources_) {
    const double size_mw = counts_sum ? source.total_mw.mean : source.largest_mw;
    if (size_mw > 0 && source.total_mw.mean > 0) {
      probability += source.weight * source.compute_probability_above(min_mw / size_mw);
    }
  }
  return probability;
}

const SourceEstimate* Posterior::find_best_source() const {
  return sources_.empty() ? nullptr
                          : &*std::ranges::max_element(sources_, {}, &SourceEstimate::weight);
}

/// The load shed by the time of `confirmation`, as a share of all the source's losses.
Gaussian Posterior::Group::compute_confirmed_share(const ShedConfirmation& confirmation,
                                                   const SourceEstimate& source) const {
  const Gaussian revised{shed_share.value.mean - confirmation.later_share,
                         shed_share.value.variance};
  const bool has_later_loss = last_onset > confirmation.as_of;
  // The recorded share is that of the hypotheses with `confirmation.loss_count` losses.
  if (loss_count - (has_later_loss ? 1 : 0) != confirmation.loss_count) {
    return revised;
  }
  const Gaussian recorded = confirmation.measured_share.multiply_by(
      {has_later_loss ? 1 - get_newest_share(source) : 1, 0});
  // `later_share` omits any shed load that a later event of this hypothesis has hidden.
  if (last_step_time > confirmation.as_of) {
    return recorded;
  }
  // Later samples may have revealed more shed load. Too small a share would inflate the total.
  return revised.mean > recorded.mean + revised.get_sigma() ? revised : recorded;
}

/// A confirmation of a small part of what the trace shows is no measurement, and one from before
/// two further losses cannot be related to the total.
bool Posterior::can_use(const ShedConfirmation& confirmation) const {
  double usable_probability = 0;
  for (const Group& group : groups_) {
    for (const SourceEstimate& source : get_sources(group)) {
      const double measured_mw =
          source.total_mw.mean * group.compute_confirmed_share(confirmation, source).mean;
      const bool is_usable =
          group.loss_count <= confirmation.loss_count + 1 &&
          measured_mw + 3 * confirmation.get_sigma_mw() < max_coverage_ratio * confirmation.shed_mw;
      usable_probability += is_usable ? source.weight : 0;
    }
  }
  return usable_probability > 0.5;
}

void Posterior::write_estimate(const FleetMeasurements& fleet, double extra_relative_sigma,
                               DeficitEstimate& estimate) const {
  const std::optional<ShedConfirmation>& confirmation = fleet.confirmation;
  const bool is_confirmed = confirmation && can_use(*confirmation);
  EstimateWriter writer(estimate, extra_relative_sigma);
  const auto add_source = [&](const SourceEstimate& source, const Group& group) {
    if (!(source.weight > min_source_weight)) {
      return;
    }
    Gaussian shed_share = group.shed_share.condition_on(source);
    shed_share.mean = std::max(shed_share.mean, min_shed_share);
    writer.set_unproven_share(group.is_newest_loss_proven ? 0 : get_newest_share(source));
    if (is_confirmed) {
      const Gaussian share = group.compute_confirmed_share(*confirmation, source);
      writer.add_confirmed_source(source, shed_share, share, *confirmation);
    } else {
      writer.add_source(source, shed_share);
    }
  };

  for (const Group& group : groups_) {
    // These come first, so that the writer can omit what is improbable beside them.
    if (fleet.mw_per_coupled_mw) {
      const Gaussian measured_mw = group.coupled_mw.multiply_by(*fleet.mw_per_coupled_mw);
      for (const SourceEstimate& source : get_sources(group)) {
        add_source(condition_on_fleet_step(source, measured_mw), group);
      }
    }
    for (const SourceEstimate& source : get_sources(group)) {
      add_source(source, group);
    }
  }
  add_source({.weight = no_loss_probability_}, {.is_newest_loss_proven = true});
  writer.write_shed();
  estimate.shed_share = groups_.empty() ? 0 : groups_.front().shed_share.value.mean;
}

}  // namespace zomara

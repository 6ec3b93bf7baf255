#include "relay/estimation/loss_identifier.hpp"

#include <algorithm>
#include <map>

#include "model/signatures/vote_format.hpp"
#include "relay/estimation/fall_measures.hpp"

namespace zomara {
namespace {

/// A signature that fits closely gains at least this much evidence from each sample after the
/// first few, which any disturbance can mimic.
constexpr double min_evidence_per_sample = 1.4;
constexpr int mimicked_count = 6;

/// A rescaled signature is wider, so an equally close fit gains this share of that evidence.
constexpr double rescaled_evidence_share = 0.25;

/// Such a fit is at most this many times farther from its signature than expected.
constexpr double close_error_ratio = 1.8;

/// Voltage relief and swings can hide all but this share of the fall that a loss should cause.
constexpr double min_fall_share = 0.15;

constexpr double fall_sigmas = 3;

/// A trace that is this many times farther from its signature than expected is something else.
constexpr double max_error_ratio = 3;

/// The same limit if no fall of frequency confirms the loss.
constexpr double masked_error_ratio = 1.35;

/// Gives each component the simulated surplus of its unit, or that of all losses with no unit.
LossPosterior add_surplus(LossPosterior posterior, const wire::GridModel& grid) {
  std::map<std::optional<std::uint32_t>, LossPosterior> shares_by_unit;
  for (const wire::Hypothesis& source : grid.sources()) {
    shares_by_unit[source.has_unit() ? std::optional(source.unit()) : std::nullopt]
        .components.push_back({.probability = source.probability(),
                               .surplus = {source.surplus_share(), source.surplus_sigma()}});
  }
  for (LossComponent& loss : posterior.components) {
    const auto entry = shares_by_unit.find(loss.unit);
    const PowerEstimate share = entry == shares_by_unit.end()
                                    ? typical_surplus_share
                                    : entry->second.merge_estimates(&LossComponent::surplus);
    loss.surplus = {share.mean_mw * loss.mean_mw, share.sigma_mw * loss.mean_mw};
  }
  return posterior;
}

}  // namespace

void LossIdentifier::set_model(std::shared_ptr<const ResponseModel> model) {
  model_ = std::move(model);
  for (ScoredOnset& entry : onsets_) {
    entry.scorer.reset();
  }
  if (header_) {
    units_.apply_header(model_->grid, *header_);
  }
}

void LossIdentifier::set_header(std::shared_ptr<const wire::TableHeader> header) {
  header_ = std::move(header);
  unmetered_.add_header(*header_);
  if (model_) {
    units_.apply_header(model_->grid, *header_);
  }
  std::erase_if(trips_, [this](const Trip& trip) {
    return to_sample_time(trip.index + signature_length) < get_earliest_scan_time(*header_);
  });
}

void LossIdentifier::record_trip(std::optional<std::uint32_t> unit, SampleIndex index) {
  std::erase_if(trips_,
                [&](const Trip& trip) { return std::abs(trip.index - index) < signature_length; });
  if (unit && std::ranges::count(trips_, *unit, &Trip::unit) == 0) {
    trips_.push_back({*unit, index});
  }
}

bool LossIdentifier::has_trip_before(SampleIndex index) const {
  return std::ranges::any_of(trips_, [&](const Trip& trip) { return trip.is_before(index); });
}

UnitStates LossIdentifier::get_units_before(SampleIndex index) const {
  UnitStates units = units_;
  for (const Trip& trip : trips_) {
    if (trip.is_before(index) && trip.unit < units.get_states().size()) {
      units.record_trip(trip.unit);
    }
  }
  return units;
}

void LossIdentifier::add_sample(SampleIndex index, double deviation_hz, double voltage_pu) {
  const Onset onset{index, detector_.get_frequency_sigma_hz(), detector_.get_voltage_sigma_pu()};
  // A jump that follows a short gap may have begun in it.
  const SampleIndex earliest_index = trace_.get_newest_index() + 1;
  if (index - earliest_index > ShedSchedule::max_fault_count) {
    detector_.add_gap();
  }
  const bool is_jump = detector_.add_sample(deviation_hz, voltage_pu);
  trace_.add_point(index,
                   {static_cast<float>(deviation_hz), static_cast<float>(voltage_pu), is_jump});
  std::erase_if(onsets_, [&](const ScoredOnset& entry) {
    return index - entry.onset.index > swing_period_count / 2;
  });
  if (is_jump) {
    const bool is_fall_unsized =
        index - first_jump_index_ <= ShedSchedule::standalone_count &&
        trace_.get_point(earliest_index - 2).deviation_hz <
            trace_.get_point(first_jump_index_ - 2).deviation_hz - 2 * min_fall_hz;
    if (earliest_index - std::exchange(last_jump_index_, index) > ShedSchedule::max_fault_count &&
        !is_fall_unsized) {
      first_jump_index_ = earliest_index;
    }
  }
  if (index - last_jump_index_ < schedule_.jump_count) {
    remove_idle_onsets();
  }
  if (is_jump) {
    add_onset(onset);
  }
}

/// An earlier jump that came to nothing must not claim the fall that the newest one begins.
void LossIdentifier::remove_idle_onsets() {
  const double jump_hz = trace_.get_point(last_jump_index_ - 1).deviation_hz -
                         trace_.get_point(trace_.get_newest_index()).deviation_hz;
  std::erase_if(onsets_, [&](const ScoredOnset& entry) {
    return jump_hz > min_fall_hz &&
           last_jump_index_ - entry.onset.index > 2 * schedule_.jump_count &&
           measure_excursion_hz(entry, entry.onset.index + schedule_.jump_count,
                                last_jump_index_ - 1) < min_fall_hz / 2;
  });
}

/// The fall that follows a loss has jumps of its own.
void LossIdentifier::add_onset(const Onset& onset) {
  const int count = count_baseline_samples(trace_, onset.index, schedule_.jump_count);
  // A loss can begin within the jump of local switching, and then shares its baseline.
  if (count == 0 && !onsets_.empty() &&
      onset.index - onsets_.back().onset.index == schedule_.jump_count) {
    const ScoredOnset& earlier = onsets_.back();
    const double fall_hz = earlier.baseline_hz - trace_.get_point(onset.index).deviation_hz;
    if (earlier.onset.skipped_count == 0 &&
        fall_hz > min_fall_hz + 2 * measure_excursion_hz(earlier, earlier.onset.index,
                                                         earlier.onset.index + 1)) {
      onsets_.push_back({{onset.index, earlier.onset.frequency_sigma_hz,
                          earlier.onset.voltage_sigma_pu, schedule_.jump_count},
                         earlier.baseline_hz});
    }
  }
  if (count > 0 && std::ranges::none_of(onsets_, [&](const ScoredOnset& entry) {
        return has_fallen(entry, onset.index - 1, 0);
      })) {
    // The lower of two levels, so that neither the end of an earlier jump nor a trend passes for a
    // fall.
    const auto find_level_hz = [&](int sample_count) {
      return *trace_.find_median(&TracePoint::deviation_hz, onset.index - sample_count,
                                 onset.index - 1);
    };
    onsets_.push_back(
        {onset, std::min(find_level_hz(signature_length), find_level_hz(signature_length / 4))});
  }
}

double LossIdentifier::measure_excursion_hz(const ScoredOnset& entry, SampleIndex first,
                                            SampleIndex last) const {
  double excursion_hz = 0;
  for (SampleIndex index = first; index <= last; ++index) {
    excursion_hz =
        std::fmax(excursion_hz, std::abs(trace_.get_point(index).deviation_hz - entry.baseline_hz));
  }
  return excursion_hz;
}

/// A phase jump alone moves fewer samples than this requires.
bool LossIdentifier::has_fallen(const ScoredOnset& entry, SampleIndex last, double fall_hz) const {
  const double threshold_hz =
      entry.baseline_hz - std::max(fall_hz, fall_sigmas * entry.onset.frequency_sigma_hz);
  for (int age = 0; age <= schedule_.jump_count; ++age) {
    if (!(trace_.get_point(last - age).deviation_hz < threshold_hz)) {
      return false;
    }
  }
  return true;
}

bool LossIdentifier::has_falling_onset() const {
  return std::ranges::any_of(onsets_, [this](const ScoredOnset& entry) {
    return trace_.get_point(trace_.get_newest_index()).deviation_hz <
           entry.baseline_hz - fall_sigmas * entry.onset.frequency_sigma_hz;
  });
}

const SignatureScorer& LossIdentifier::score_onset(ScoredOnset& entry) {
  if (!entry.scorer) {
    entry.scorer = std::make_unique<SignatureScorer>(model_, get_units_before(entry.onset.index),
                                                     options_, trace_, entry.onset);
  }
  entry.scorer->score_samples(trace_);
  return *entry.scorer;
}

bool LossIdentifier::write_vote(wire::LossVote& vote) {
  bool has_vote = false;
  for (ScoredOnset& entry : onsets_) {
    wire::LossVote candidate;
    if (get_grid_model() != nullptr &&
        trace_.get_newest_index() - entry.onset.index < signature_length - schedule_.jump_count &&
        score_onset(entry).write_vote(candidate) &&
        (!has_vote || candidate.evidence() > vote.evidence())) {
      vote.Swap(&candidate);
      has_vote = true;
    }
  }
  return has_vote;
}

/// Whether the signature of `entry` has just ended, and an earlier swing or rise can hide its fall.
bool LossIdentifier::is_fall_masked(const ScoredOnset& entry) const {
  return trace_.get_newest_index() - entry.onset.index == signature_length - 1 &&
         measure_swing_hz(trace_, entry.onset.index - 1, schedule_.jump_count) > min_fall_hz;
}

std::optional<IdentifiedLoss> LossIdentifier::find_loss() {
  const SampleIndex now = trace_.get_newest_index();
  if (get_grid_model() == nullptr || std::ranges::none_of(onsets_, [&](const ScoredOnset& entry) {
        return (now - entry.onset.index >= 2 * schedule_.jump_count && has_fallen(entry, now, 0)) ||
               is_fall_masked(entry);
      })) {
    return std::nullopt;
  }
  const ScoredOnset* entry = nullptr;
  LossPosterior posterior;
  for (ScoredOnset& candidate : onsets_) {
    if (LossPosterior other = score_onset(candidate).compute_posterior();
        other.evidence > posterior.evidence) {
      entry = &candidate;
      posterior = std::move(other);
    }
  }
  if (entry == nullptr) {
    return std::nullopt;
  }
  const SampleIndex count = now - entry->onset.index + 1;
  const LossComponent& best = posterior.find_best_component();
  const wire::Hypothesis& hypothesis = model_->grid.hypotheses(best.hypothesis_index);
  const double rocof_hz_per_s =
      best.mean_mw * compute_rocof_per_mw(model_->grid, get_units_before(entry->onset.index),
                                          hypothesis, options_.nominal_hz);
  const double fall_s =
      to_seconds((best.shed_sample > 0 ? best.shed_sample : count) * sample_period);
  const double swing_hz = measure_swing_hz(trace_, entry->onset.index - 1, schedule_.jump_count);
  const double fall_hz =
      std::max(min_fall_share * rocof_hz_per_s * fall_s, min_fall_hz) + min_swing_ratio * swing_hz;
  if (count > 2 * schedule_.jump_count && best.error_ratio < max_error_ratio &&
      has_fallen(*entry, now, fall_hz)) {
    return IdentifiedLoss{entry->onset.index, add_surplus(std::move(posterior), model_->grid)};
  }
  if (is_fall_masked(*entry) && best.error_ratio < masked_error_ratio &&
      posterior.evidence > min_standalone_evidence) {
    return IdentifiedLoss{entry->onset.index, add_surplus(std::move(posterior), model_->grid),
                          false};
  }
  return std::nullopt;
}

std::optional<IdentifiedLoss> LossIdentifier::find_interrupted_loss() {
  std::optional<IdentifiedLoss> loss;
  for (ScoredOnset& entry : onsets_) {
    if (get_grid_model() == nullptr ||
        trace_.get_newest_index() - entry.onset.index >= signature_length) {
      continue;
    }
    if (LossPosterior posterior = score_onset(entry).compute_posterior();
        posterior.evidence > (loss ? loss->posterior.evidence : 0)) {
      loss = {entry.onset.index, add_surplus(std::move(posterior), model_->grid)};
    }
  }
  return loss;
}

bool is_close_fit(const IdentifiedLoss& loss, SampleIndex now) {
  const LossComponent& best = loss.posterior.find_best_component();
  const SampleIndex count =
      best.shed_sample > 0 ? best.shed_sample - 1 : now - loss.onset_index + 1;
  return best.error_ratio < close_error_ratio &&
         loss.posterior.evidence > (best.is_rescaled ? rescaled_evidence_share : 1) *
                                       min_evidence_per_sample *
                                       static_cast<double>(count - mimicked_count);
}

}  // namespace zomara

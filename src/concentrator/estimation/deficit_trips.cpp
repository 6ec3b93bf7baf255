// The part of DeficitEstimator that finds tripped units.

#include <map>

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {
namespace {

// Standard errors of a unit's mechanical power, as shares of itself and of the unit's swing.
constexpr double output_error_share = 0.006;
constexpr double swing_error_share = 0.05;

/// The flows must show more than this share of the fall that a meter reports.
constexpr double min_confirmed_share = 0.45;

/// The fall must be this many times the noise of the flows, and this share of the output.
constexpr double min_fall_sigmas = 5;
constexpr double min_fall_share = 0.04;

// The flows give a tripped unit's output within these ratios.
constexpr double min_flow_ratio = 0.6;
constexpr double max_flow_ratio = 1.6;

/// The errors of the flows at other buses stay under this share of the largest.
constexpr double min_distinct_share = 0.3;

/// The logarithm of the odds that a step with no source is a trip, against a resistive fault or
/// switched load.
constexpr double unsupplied_log_odds = 3;

/// The same against the loss of a source that exists. The filter's prior of a step is about this
/// much wider than any real one.
constexpr double supplied_log_odds = -2;

/// A trip is certain once the course of the balance has raised its odds to this, or after this many
/// samples. A running machine swings within them, and a tripped one does not.
constexpr double certain_log_odds = 11;
constexpr int max_course_count = 6;

/// Each subset of a step's candidates costs one fit.
constexpr std::size_t max_candidate_count = 3;

/// Trips are tested again at this interval, for one swing of the slowest machine.
constexpr int review_period_count = count_samples(100ms);
constexpr int max_review_count = count_samples(1200ms);

/// The error of a governor's modelled response.
constexpr double governor_error_share = 0.2;

}  // namespace

void DeficitEstimator::add_trip(std::uint32_t unit, SampleIndex index, SampleIndex before_index,
                                bool is_inferred) {
  const BalanceHistory& history = recorder_.get_history();
  auto sample = std::ranges::upper_bound(history, before_index, {}, &BalanceSample::index);
  sample -= sample == history.begin() ? 0 : 1;
  const UnitValues& values = sample->units[unit];
  PowerEstimate output{values.get_mechanical_mw(),
                       std::hypot(output_error_share * values.get_mechanical_mw(),
                                  swing_error_share * values.swing_mw)};
  if (!recorder_.get_units().is_metered(*sample, unit)) {
    const double unknown_mw = states_.get_states()[unit].is_online ? output.mean_mw / 4 : 0;
    output = states_.predict_output(unit, to_sample_time(index))
                 .value_or(PowerEstimate{output.mean_mw, std::hypot(output.sigma_mw, unknown_mw)});
    // Telemetry's trend does not predict a governor.
    const BalanceSample* scan =
        find_by_index(history, to_sample_index(states_.get_telemetry_time()));
    const double governor_mw =
        scan == nullptr ? 0 : values.model.governor_mw - scan->units[unit].model.governor_mw;
    if (const UnitStates::State& state = states_.get_states()[unit];
        state.is_online && std::abs(governor_mw) > output.sigma_mw) {
      output = {state.output_mw + governor_mw,
                std::hypot(output.sigma_mw, governor_error_share * governor_mw)};
    }
  }
  const auto position = std::ranges::upper_bound(trips_, index, {}, &TrippedUnit::index);
  trips_.insert(position, {unit, index, sample->index, output, is_inferred});
  recorder_.get_units().set_trip(unit, index);
  swing_model_->set_trip(unit, index);
}

/// Returns whether there were any. The fit is then out of date.
bool DeficitEstimator::erase_inferred_trips(SampleIndex index) {
  return std::erase_if(trips_, [&](const TrippedUnit& trip) {
           const bool is_removed = trip.is_inferred && trip.index == index;
           if (is_removed) {
             recorder_.get_units().set_trip(trip.unit, std::nullopt);
             swing_model_->set_trip(trip.unit, std::nullopt);
           }
           return is_removed;
         }) > 0;
}

void DeficitEstimator::remove_inferred_trips(SampleIndex index) {
  if (erase_inferred_trips(index)) {
    for (PowerStep& step : steps_) {
      step.has_trip &= step.first_index != index;
    }
    fit_steps();
  }
}

/// The second signal is the flow out of the unit's bus, by the relays' angles. Where a fault hides
/// that, it is the fall of frequency, or the balance after the clearing.
bool DeficitEstimator::is_claim_confirmed(const TripClaim& claim) const {
  const BalanceHistory& history = recorder_.get_history();
  const SampleIndex newest = history.back().index;
  const auto after = std::ranges::lower_bound(history, claim.index - 1, {}, &BalanceSample::index);
  const BalanceSample& before = *(after - (after == history.begin() ? 0 : 1));
  const double output_mw = before.units[claim.unit].get_mechanical_mw();
  if (std::abs(output_mw) < get_resolution_mw() / 2) {
    return true;
  }
  const BusId bus = grid_->units[claim.unit].bus;
  const double fall_mw =
      std::abs(before.units[claim.unit].meter.mw - history.back().units[claim.unit].meter.mw);
  const double min_fall_mw =
      std::clamp(min_fall_sigmas * get_trace().estimate_export_noise_mw(to_index(bus)),
                 min_fall_share * std::abs(output_mw), std::abs(output_mw) / 2);
  if (const auto residuals =
          compute_residuals(recorder_.get_context(), before.index, newest, newest);
      residuals && fall_mw > min_fall_mw &&
      std::abs(residuals->get_drawn_mva(bus)) < (1 - min_confirmed_share) * fall_mw) {
    return true;
  }
  if (newest - claim.index < schedule_.jump_count) {
    return false;
  }
  if (is_in_fault()) {
    const double fall_hz_per_s =
        get_trace().get_means().find_fall_hz_per_s(claim.index + 2, newest).value_or(0);
    return newest - claim.index >= schedule_.confirmation_count &&
           swing_model_->get_inertia(newest) * fall_hz_per_s > min_confirmed_share * output_mw;
  }
  const PowerEstimate change = sum_recent_steps(before.index);
  return (change.mean_mw - 2 * change.sigma_mw) / output_mw > min_confirmed_share - 1;
}

/// A false claim leaves the unit's output as a surplus, beside what a fault before it has drawn.
PowerEstimate DeficitEstimator::sum_recent_steps(SampleIndex index) const {
  const auto first = std::ranges::lower_bound(steps_, index - ShedSchedule::max_fault_count, {},
                                              &PowerStep::last_index);
  return sum_steps(first - steps_.begin(), steps_.size());
}

/// If the meter has missed samples, its unit has tripped at the first step since its last reading.
SampleIndex DeficitEstimator::find_trip_index(std::uint32_t unit) const {
  const BalanceHistory& history = recorder_.get_history();
  const auto online = std::find_if(
      history.rbegin(), history.rend(),
      [unit](const BalanceSample& sample) { return sample.units[unit].meter.is_online == true; });
  const auto step = std::ranges::find_if(steps_, [&](const PowerStep& item) {
    return online != history.rend() && item.first_index > online->index && !item.is_final;
  });
  return step == steps_.end() ? history.back().index
                              : std::min(step->first_index, history.back().index);
}

void DeficitEstimator::check_claims() {
  const BalanceSample& sample = recorder_.get_history().back();
  UnitSources& units = recorder_.get_units();
  for (std::uint32_t unit = 0; unit < sample.units.size(); ++unit) {
    if (units.is_metered(sample, unit) && sample.units[unit].meter.is_online == false &&
        units.is_online(unit, sample.index) &&
        std::ranges::count(claims_, unit, &TripClaim::unit) == 0) {
      // With no earlier sample, neither the trip's time nor what has been shed for it is known.
      if (recorder_.get_history().front().index + schedule_.jump_count < sample.index) {
        claims_.push_back({unit, find_trip_index(unit)});
      } else {
        units.set_trip(unit, recorder_.get_history().front().index);
        swing_model_->set_trip(unit, 0);
      }
    }
  }
  for (const TrippedUnit& trip : std::vector(trips_.begin(), trips_.end())) {
    if (trip.is_inferred && units.is_metered(sample, trip.unit) &&
        sample.units[trip.unit].meter.is_online == true) {
      remove_inferred_trips(trip.index);
    }
  }
  std::erase_if(claims_, [&](const TripClaim& claim) {
    if (sample.units[claim.unit].meter.is_online == true ||
        !units.is_online(claim.unit, sample.index)) {
      return true;
    }
    if (units.is_metered(sample, claim.unit) && is_claim_confirmed(claim)) {
      add_trip(claim.unit, claim.index, claim.index - 2, false);
      return true;
    }
    const PowerEstimate change = sum_recent_steps(claim.index - 2);
    const bool is_refuted =
        sample.index - claim.index > ShedSchedule::lasting_loss_count ||
        (sample.index - claim.index >= schedule_.jump_count &&
         (change.mean_mw + 2 * change.sigma_mw) / sample.units[claim.unit].get_mechanical_mw() <
             -min_confirmed_share);
    if (is_refuted) {
      recorder_.reject_meter(claim.unit, claim.index - 1);
      fit_steps();
    }
    return is_refuted;
  });
}

/// A trip lowers the export of its bus by the unit's output, which `residuals` measure against the
/// unit's running model.
void DeficitEstimator::find_candidates(PowerStep& step, const BusResiduals& residuals) const {
  const BalanceHistory& history = recorder_.get_history();
  const BalanceSample& before = *find_by_index(history, step.before_index);
  const auto count = history.back().index - step.last_index;
  const double largest_mw = residuals.drawn_mva.real().maxCoeff();
  std::map<std::size_t, std::pair<double, std::uint32_t>> candidates;  // By zone, with its misfit.
  for (std::uint32_t unit = 0; unit < before.units.size(); ++unit) {
    if (recorder_.get_units().get_output(history.back(), unit).source < UnitOutput::Source::model) {
      continue;
    }
    const BusId bus = grid_->units[unit].bus;
    const std::size_t zone = residuals.zones[to_index(bus)];
    const double drawn_mw = residuals.get_drawn_mva(bus).real();
    const double output_mw = before.units[unit].get_model_mw();
    double fall_mw = drawn_mw + output_mw;
    for (auto sample = history.end() - count; sample != history.end(); ++sample) {
      fall_mw -= sample->units[unit].get_model_mw() / static_cast<double>(count);
    }
    // Load that has dropped at the bus, and returns, lowers the export too.
    double dropped_mw = 0;
    for (const PowerStep& earlier : steps_) {
      if (&earlier != &step && std::ranges::count(earlier.zone, to_index(bus)) > 0) {
        dropped_mw = std::max(0.0, dropped_mw - earlier.size.mean_mw);
      }
    }
    const double ratio = fall_mw / output_mw;
    if (output_mw > get_resolution_mw() && output_mw > max_flow_ratio * dropped_mw &&
        std::max(drawn_mw, fall_mw) > min_distinct_share * largest_mw && ratio > min_flow_ratio &&
        ratio < max_flow_ratio) {
      const std::pair candidate(std::abs(std::log(ratio)), unit);
      const auto entry = candidates.emplace(zone, candidate).first;
      entry->second = std::min(entry->second, candidate);
    }
  }
  std::multimap<double, std::uint32_t> ranking;
  for (const auto& [zone, candidate] : candidates) {
    ranking.insert(candidate);
  }
  step.candidates.clear();
  for (const auto& [misfit, unit] : ranking) {
    if (step.candidates.size() < max_candidate_count) {
      step.candidates.push_back(unit);
    }
  }
}

/// Replaces the inferred trips of `step` by its candidates in `mask`. Returns the logarithm of the
/// odds of that explanation, up to a constant.
double DeficitEstimator::assume_trips(PowerStep& step, unsigned mask) {
  erase_inferred_trips(step.first_index);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    if ((mask >> index & 1U) != 0) {
      add_trip(step.candidates[index], step.first_index, step.before_index, true);
    }
  }
  step.has_trip = std::ranges::count(trips_, step.first_index, &TrippedUnit::index) > 0;
  fit_steps();
  const bool is_supplied = step.size.mean_mw < step.supply_mw + step.size.sigma_mw;
  return result_.fit.log_likelihood -
         (step.has_trip ? 0 : (is_supplied ? supplied_log_odds : unsupplied_log_odds));
}

/// Chooses the candidates without which the balance is best explained. The model of a tripped unit
/// swings while its bus does not, so the evidence grows with each sample.
void DeficitEstimator::infer_trips(PowerStep& step) {
  const SampleIndex newest = get_newest_index();
  std::erase_if(step.candidates, [&](std::uint32_t unit) {
    const auto trip = std::ranges::find(trips_, unit, &TrippedUnit::unit);
    return recorder_.get_units().is_metered(recorder_.get_history().back(), unit) ||
           (trip == trips_.end() ? !recorder_.get_units().is_online(unit, newest)
                                 : !trip->is_inferred || trip->index != step.first_index);
  });
  if (step.candidates.empty()) {
    return;
  }
  std::vector<double> scores(std::size_t{1} << step.candidates.size());
  scores[0] = assume_trips(step, 0);
  const double supply_mw = step.supply_mw;
  for (unsigned mask = 1; mask < scores.size(); ++mask) {
    scores[mask] = assume_trips(step, mask);
  }
  const auto best = static_cast<unsigned>(std::ranges::max_element(scores) - scores.begin());
  if (best + 1 < scores.size()) {
    assume_trips(step, best);
  }
  double output_mw = 0;
  int nearby_count = 0;
  for (const TrippedUnit& trip : trips_) {
    output_mw += trip.index == step.first_index ? trip.output.mean_mw : 0;
    nearby_count += std::abs(trip.index - step.first_index) <= max_course_count ? 1 : 0;
  }
  const SampleIndex age = newest - step.last_index;
  // One fault imitates a trip at one station only.
  const bool is_distinct = nearby_count > 1 || scores[best] - scores[0] > certain_log_odds;
  step.has_certain_trip =
      best != 0 &&
      (step.has_certain_trip ||
       (step.follows_fault
            ? age >= max_course_count && supply_mw < min_flow_ratio * output_mw &&
                  has_frequency_fallen(step.before_index, output_mw)
            : step.has_pickup && (age >= max_course_count || (age > 1 && is_distinct))));
  for (TrippedUnit& trip : trips_) {
    if (trip.is_inferred && trip.index == step.first_index) {
      trip.is_certain = step.has_certain_trip;
    }
  }
}

/// Tests the trips of recent steps again, with the samples that have followed them.
void DeficitEstimator::review_trips() {
  const SampleIndex newest = get_newest_index();
  for (PowerStep& step : steps_) {
    const SampleIndex age = newest - step.last_index;
    if (!step.is_final && age > 0 && age <= max_review_count && newest % review_period_count == 0) {
      infer_trips(step);
    }
  }
}

/// Telemetry is the second signal for a step that no trip explains yet, and refutes a wrong one.
void DeficitEstimator::apply_unit_status() {
  UnitSources& units = recorder_.get_units();
  const BalanceSample& sample = recorder_.get_history().back();
  const SampleIndex earliest_scan_index = to_sample_index(states_.get_earliest_time());
  const SampleIndex scan_index = to_sample_index(states_.get_telemetry_time());
  for (const TrippedUnit& trip : std::vector(trips_.begin(), trips_.end())) {
    if (trip.is_inferred && trip.index + 1 < earliest_scan_index &&
        states_.get_states()[trip.unit].is_online) {
      remove_inferred_trips(trip.index);
    }
  }
  for (PowerStep& step : steps_) {
    std::erase_if(step.candidates, [&](std::uint32_t unit) {
      return step.first_index + 1 < earliest_scan_index && states_.get_states()[unit].is_online;
    });
  }
  for (TrippedUnit& trip : trips_) {
    trip.is_certain |= !states_.get_states()[trip.unit].is_online;
    trip.is_inferred &= states_.get_states()[trip.unit].is_online;
  }
  for (std::uint32_t unit = 0; unit < sample.units.size(); ++unit) {
    if (states_.get_states()[unit].is_online || !units.is_online(unit, sample.index) ||
        !units.is_online(unit, earliest_scan_index - 1) || units.is_metered(sample, unit)) {
      continue;
    }
    const std::size_t bus = to_index(grid_->units[unit].bus);
    const double output_mw = sample.units[unit].get_mechanical_mw();
    PowerStep* best = nullptr;
    const auto compute_score = [&](const PowerStep& step) {
      return std::pair(std::ranges::count(step.zone, bus),
                       step.size.mean_mw + 2 * step.size.sigma_mw);
    };
    for (PowerStep& step : steps_) {
      if (!step.is_final && step.before_index <= scan_index &&
          step.kind != PowerStep::Kind::unread &&
          (step.has_trip || compute_score(step).second > min_confirmed_share * output_mw) &&
          (best == nullptr || compute_score(step) > compute_score(*best))) {
        best = &step;
      }
    }
    if (best != nullptr) {
      add_trip(unit, best->first_index, best->before_index, false);
      best->has_trip = true;
    } else {
      units.set_trip(unit, sample.index + 1);
      begin_step(PowerStep::Kind::unread, sample.index + 1);
    }
    fit_steps();
  }
}

}  // namespace zomara

// The part of DeficitEstimator that sizes trips, and finds those of units with no meter.

#include <map>

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/estimation/flow_fit.hpp"

namespace zomara {
namespace {

// Standard errors of a unit's mechanical power, as shares of itself and of the unit's swing.
constexpr double output_error_share = 0.006;
constexpr double swing_error_share = 0.05;

/// The error of a governor's modelled response.
constexpr double governor_error_share = 0.2;

/// The flows show more than this share of a tripped unit's output.
constexpr double min_flow_share = 0.55;

/// Load that returns explains a fall of up to this multiple of its drop.
constexpr double max_return_ratio = 1.6;

/// A candidate's zone draws this many standard errors.
constexpr double min_candidate_sigmas = 1.5;

/// An idle unit has tripped if its zone lacks this many standard errors of its response.
constexpr double min_absence_sigmas = 3;

/// Each candidate costs about two fits of the balance for each sample.
constexpr std::size_t max_candidate_count = 12;

/// The logarithm of the odds that a step with no source is a trip, against a resistive fault or
/// switched load.
constexpr double unsupplied_log_odds = 3;

/// The same against the loss of a source that exists. The filter's prior of a step is about this
/// much wider than any real one.
constexpr double supplied_log_odds = -2;

/// The logarithm of the odds that a fault leaves no loss, against a trip.
constexpr double no_loss_log_odds = 2;

/// The logarithm of the odds against each further unit that trips at the same time.
constexpr double further_trip_log_odds = 2;

/// A trip is certain once the changes of its zone's export have raised its odds by this logarithm.
/// About 1 in 25 of the faults that imitate the size of a trip get so far.
constexpr double certain_log_odds = 3;

// So is one whose size has raised them by the first of these, unless its zone contradicts it by the
// second, once primary protection would have cleared a fault. It clears 4 in 5.
constexpr double certain_size_log_odds = 3;
constexpr double min_zone_log_odds = -0.5;
constexpr int primary_clearing_count = count_samples(150ms);

/// After a fault, whose swings imitate more, all the evidence must raise them by this much.
constexpr double certain_fault_log_odds = 8;

// Trips that leave this share of their output, at no other bus, have the wrong size. That is this
// much less likely than a fault or the loss of a source at their station.
constexpr double max_size_error_share = 0.15;
constexpr double wrong_size_log_odds = 8;

// Trips that leave this share of their output as a surplus have not happened, however well they
// fit.
constexpr double max_surplus_share = 0.25;
constexpr double impossible_log_odds = 1e6;

/// A newest sample with a larger innovation may hold the start of a clearing.
constexpr double max_newest_sigmas = 2;

/// The flows are read over this many samples. A running machine swings within them.
constexpr int flow_count = 6;

/// A sag shifts the phase of many buses, and leaves more than this share of a trip unexplained.
constexpr double max_unexplained_share = 0.3;

/// Trips are tested again at this interval, for one swing of the slowest machine.
constexpr int review_period_count = count_samples(100ms);
constexpr int max_review_count = count_samples(1200ms);

/// Adds, removes or exchanges one candidate at a time, while that improves `get_score` of the mask.
unsigned search_masks(unsigned mask, std::size_t candidate_count, const auto& get_score,
                      const auto& are_alternatives) {
  for (unsigned previous = ~0U; std::exchange(previous, mask) != mask;) {
    for (std::size_t index = 0; index < candidate_count; ++index) {
      for (std::size_t other = 0; other <= index; ++other) {
        const unsigned changes = 1U << index | 1U << other;
        if ((other == index ||
             (std::popcount(mask & changes) == 1 && are_alternatives(index, other))) &&
            get_score(mask ^ changes) > get_score(mask)) {
          mask ^= changes;
        }
      }
    }
  }
  return mask;
}

}  // namespace

/// The mechanical power of `unit` at `sample`, by its meter or by the telemetry in `states`.
PowerEstimate DeficitEstimator::predict_output(const UnitStates& states, std::uint32_t unit,
                                               const BalanceSample& sample) const {
  const UnitValues& values = sample.units[unit];
  const PowerEstimate modelled{values.get_mechanical_mw(),
                               std::hypot(output_error_share * values.get_mechanical_mw(),
                                          swing_error_share * values.swing_mw)};
  if (recorder_.get_units().is_metered(sample, unit) || unit >= states.get_states().size() ||
      !states.get_states()[unit].is_online) {
    return modelled;
  }
  const double scanned_mw = states.get_states()[unit].output_mw;
  const std::optional<PowerEstimate> output =
      states.predict_output(unit, to_sample_time(sample.index));
  if (!output) {
    // A unit that has just started may have reached any output since.
    const double headroom_mw = std::max(0.0, grid_->units[unit].max_mw - scanned_mw);
    return {scanned_mw + headroom_mw / 4, std::hypot(modelled.sigma_mw, headroom_mw / 3)};
  }
  // Telemetry's trend does not predict a governor.
  const BalanceSample* scan =
      find_by_index(recorder_.get_history(), to_sample_index(states.get_telemetry_time()));
  const double governor_mw =
      scan == nullptr ? 0 : values.model.governor_mw - scan->units[unit].model.governor_mw;
  return std::abs(governor_mw) > output->sigma_mw
             ? PowerEstimate{scanned_mw + governor_mw,
                             std::hypot(output->sigma_mw, governor_error_share * governor_mw)}
             : *output;
}

void DeficitEstimator::add_trip(const UnitStates& states, std::uint32_t unit, SampleIndex index,
                                SampleIndex before_index, bool is_inferred) {
  const BalanceHistory& history = recorder_.get_history();
  auto sample = std::ranges::upper_bound(history, before_index, {}, &BalanceSample::index);
  sample -= sample == history.begin() ? 0 : 1;
  const PowerEstimate output = predict_output(states, unit, *sample);
  const auto position = std::ranges::upper_bound(trips_, index, {}, &TrippedUnit::index);
  trips_.insert(position, {unit, index, sample->index, output, output, is_inferred});
  UnitSources& units = recorder_.get_units();
  units.set_trip(unit, index);
  if (!units.is_metered(*sample, unit)) {
    units.set_output_error(
        unit, {output.mean_mw - sample->units[unit].get_mechanical_mw(), output.sigma_mw});
    const auto step = std::ranges::find(steps_, index, &PowerStep::first_index);
    if (step != steps_.end()) {
      step->trip_sigma_mw = std::hypot(step->trip_sigma_mw, output.sigma_mw);
    }
  }
  swing_model_->set_trip(unit, index);
}

/// The size of `step` is what its trips leave. Each trip takes the share of it that the error of
/// its own output has in `prior_sigma_mw`.
void DeficitEstimator::correct_outputs(PowerStep& step, double prior_sigma_mw) {
  const PowerEstimate jump = step.size;
  for (TrippedUnit& trip : trips_) {
    if (step.has_trip && trip.index == step.first_index) {
      const double share =
          std::pow(recorder_.get_units().get_output_sigma_mw(trip.unit) / prior_sigma_mw, 2);
      trip.output = {trip.prior_output.mean_mw + share * jump.mean_mw,
                     std::hypot(std::sqrt(std::max(0.0, 1 - share)) * trip.prior_output.sigma_mw,
                                share * jump.sigma_mw)};
      step.size.mean_mw -= share * jump.mean_mw;
    }
  }
}

/// Returns whether there were any. The fit is then out of date.
bool DeficitEstimator::erase_inferred_trips(SampleIndex index) {
  return std::erase_if(trips_, [&](const TrippedUnit& trip) {
           const bool is_removed = trip.is_inferred && trip.index == index;
           if (is_removed) {
             if (const auto step = std::ranges::find(steps_, index, &PowerStep::first_index);
                 step != steps_.end()) {
               step->trip_sigma_mw =
                   std::sqrt(std::max(0.0, std::pow(step->trip_sigma_mw, 2) -
                                               std::pow(trip.prior_output.sigma_mw, 2)));
             }
             recorder_.get_units().set_trip(trip.unit, std::nullopt);
             swing_model_->set_trip(trip.unit, std::nullopt);
           }
           return is_removed;
         }) > 0;
}

void DeficitEstimator::remove_inferred_trips(SampleIndex index) {
  if (erase_inferred_trips(index)) {
    for (PowerStep& step : steps_) {
      step.has_trip &= std::ranges::count(trips_, step.first_index, &TrippedUnit::index) > 0;
    }
    fit_steps();
  }
}

/// The only sample between a trip and a step at `onset` may hold a part of that step, so both
/// become one. Returns whether they have.
bool DeficitEstimator::extend_trip_step(SampleIndex onset) {
  if (steps_.empty() || !steps_.back().has_trip || steps_.back().has_certain_trip ||
      steps_.back().kind == PowerStep::Kind::cleared || onset > steps_.back().last_index + 2) {
    return false;
  }
  steps_.back().last_index = onset + schedule_.jump_count - 2;
  return true;
}

/// A trip lowers the export of its zone by the unit's output, and by what its running model gives
/// for the step. That of an idle unit makes no step, and shows only in the next one.
void DeficitEstimator::find_candidates(PowerStep& step, const BusResiduals& residuals) {
  const BalanceHistory& history = recorder_.get_history();
  const BalanceSample& before = *find_by_index(history, step.before_index);
  const auto count = history.back().index - step.last_index;
  const Eigen::VectorXd errors_mw = estimate_flow_errors_mw(
      recorder_.get_context(), get_trace(), residuals, step.before_index, history.back().index);
  std::multimap<double, std::uint32_t, std::greater<>> ranking;
  for (std::uint32_t unit = 0; unit < before.units.size(); ++unit) {
    if (recorder_.get_units().get_output(history.back(), unit).source < UnitOutput::Source::model) {
      continue;
    }
    const BusId bus = grid_->units[unit].bus;
    const double drawn_mw = residuals.get_drawn_mva(bus).real();
    const double error_mw = errors_mw[static_cast<Eigen::Index>(residuals.zones[to_index(bus)])];
    const PowerEstimate output = predict_output(states_, unit, before);
    double response_mw = -before.units[unit].get_model_mw();
    for (auto sample = history.end() - count; sample != history.end(); ++sample) {
      response_mw += sample->units[unit].get_model_mw() / static_cast<double>(count);
    }
    // Load that has dropped at the bus, and returns, lowers the export too.
    double dropped_mw = 0;
    for (const PowerStep& earlier : steps_) {
      if (&earlier != &step && std::ranges::count(earlier.zone, to_index(bus)) > 0) {
        dropped_mw = std::max(0.0, dropped_mw - earlier.size.mean_mw);
      }
    }
    const double lowest_mw = std::max(0.0, output.mean_mw - 2 * output.sigma_mw);
    const double fall_mw = drawn_mw - response_mw;
    // A fault upsets the models around it, so the fall there is unknown.
    const bool is_at_fault =
        step.follows_fault && (drawn_mw == residuals.drawn_mva.real().maxCoeff() ||
                               std::ranges::count(step.candidates, unit) > 0);
    if (before.units[unit].get_mechanical_mw() < get_resolution_mw() && !step.follows_fault &&
        drawn_mw > std::max(get_resolution_mw() / 2, min_absence_sigmas * error_mw) &&
        std::abs(fall_mw) < (1 - min_flow_share) * response_mw) {
      recorder_.get_units().set_trip(unit, step.first_index);
      swing_model_->set_trip(unit, step.first_index);
      fit_steps();
    } else if (output.mean_mw > std::max(get_resolution_mw(), max_return_ratio * dropped_mw) &&
               (is_at_fault || fall_mw > min_flow_share * lowest_mw) &&
               (drawn_mw > min_candidate_sigmas * error_mw || step.follows_fault)) {
      ranking.emplace(std::abs(drawn_mw) - std::abs(fall_mw - output.mean_mw), unit);
    }
  }
  step.candidates.clear();
  for (const auto& [explained_mw, unit] : ranking) {
    if (step.candidates.size() < max_candidate_count) {
      step.candidates.push_back(unit);
    }
  }
}

/// Replaces the inferred trips of `step` by its candidates in `mask`, and fits the balance.
void DeficitEstimator::assume_trips(PowerStep& step, unsigned mask) {
  erase_inferred_trips(step.first_index);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    if ((mask >> index & 1U) != 0) {
      add_trip(states_, step.candidates[index], step.first_index, step.before_index, true);
    }
  }
  step.has_trip = std::ranges::count(trips_, step.first_index, &TrippedUnit::index) > 0;
  fit_steps();
}

/// The last of the samples that show the flows of `step` and of no later one.
SampleIndex DeficitEstimator::find_flow_end(const PowerStep& step) const {
  const auto next = std::ranges::find_if(steps_, [&](const PowerStep& item) {
    return item.first_index > step.first_index && item.kind != PowerStep::Kind::unread;
  });
  return std::min(step.last_index + flow_count,
                  next == steps_.end() ? get_newest_index() : next->before_index);
}

/// How well the trips that are now assumed explain `step`, by the balance and by the flows.
DeficitEstimator::TripScore DeficitEstimator::score_trips(const PowerStep& step,
                                                          const ZoneFit& zone_fit) const {
  const BalanceContext context = recorder_.get_context();
  const SampleIndex flow_end = find_flow_end(step);
  const std::optional<BusResiduals> residuals =
      compute_residuals(context, step.before_index, step.last_index + 1, flow_end);
  const FlowFit flows = residuals
                            ? fit_flows(*residuals,
                                        estimate_flow_errors_mw(context, get_trace(), *residuals,
                                                                step.before_index, flow_end),
                                        step.size)
                            : FlowFit{};
  TripScore score{.zone_log_odds = zone_fit.compute_log_likelihood()};
  if (flows.step_bus) {
    score.remainder_zone = residuals->list_zone(*flows.step_bus);
  }
  int trip_count = 0;
  for (const TrippedUnit& trip : trips_) {
    if (trip.index == step.first_index) {
      ++trip_count;
      score.output_mw += trip.output.mean_mw;
      if (std::ranges::count(score.remainder_zone, to_index(grid_->units[trip.unit].bus)) > 0) {
        score.remainder_zone.clear();
      }
    }
  }
  const double size_mw = std::abs(step.size.mean_mw);
  const bool has_remainder =
      trip_count > 0 &&
      size_mw > std::max(max_size_error_share * score.output_mw, get_resolution_mw() / 2);
  // Load elsewhere may drop on the dip of one trip. A surplus beside several is their own error.
  const bool is_elsewhere =
      !score.remainder_zone.empty() && (step.size.mean_mw > 0 || trip_count == 1);
  const bool has_wrong_size = has_remainder && !is_elsewhere;
  const bool is_supplied = step.size.mean_mw < std::max(0.0, step.supply_mw) + step.size.sigma_mw;
  score.has_right_size = !has_remainder;
  score.is_explained = !has_wrong_size && (is_supplied || !has_remainder) &&
                       flows.unexplained_mw < max_unexplained_share * (score.output_mw + size_mw);
  double prior_log_odds = -further_trip_log_odds * std::max(0, trip_count - 1);
  if (has_wrong_size && step.size.mean_mw < -max_surplus_share * score.output_mw) {
    prior_log_odds -= impossible_log_odds;
  } else if (has_wrong_size) {
    prior_log_odds -= wrong_size_log_odds;
  } else if (!is_supplied) {
    prior_log_odds -= trip_count == 0 || size_mw > get_resolution_mw() ? unsupplied_log_odds : 0;
  } else if (trip_count == 0) {
    // A source's loss is shed at once, and is larger than the trip that looks like it. So the trip
    // is preferred until the zone's flows can tell.
    prior_log_odds -= get_newest_index() - step.last_index > schedule_.jump_count
                          ? supplied_log_odds
                          : -supplied_log_odds;
  }
  if (trip_count == 0 && step.follows_fault) {
    // The step may be no loss at all, which the filter's wide prior does not allow for.
    prior_log_odds = std::max(prior_log_odds, no_loss_log_odds +
                                                  std::log(unbounded_jump_mw / step.size.sigma_mw) -
                                                  std::pow(size_mw / step.size.sigma_mw, 2) / 2);
  }
  score.may_hold_onset = std::abs(result_.fit.innovations.back()) > max_newest_sigmas;
  score.size_log_odds = result_.fit.log_likelihood + flows.log_likelihood;
  score.log_odds = prior_log_odds + score.size_log_odds + score.zone_log_odds;
  return score;
}

/// `running` is the score of the best explanation without the trip of `unit`.
bool DeficitEstimator::is_trip_certain(const PowerStep& step, std::uint32_t unit,
                                       const TripScore& best, const TripScore& running) const {
  if (best.may_hold_onset) {
    return false;
  }
  const SampleIndex age = get_newest_index() - step.last_index;
  const double zone_log_odds = best.zone_log_odds - running.zone_log_odds;
  if (step.follows_fault) {
    // Upset models leave flows unexplained at other stations, which clear evidence here outweighs.
    const bool is_clear = best.has_right_size && zone_log_odds > 2 * certain_log_odds;
    return (best.is_explained || is_clear) && age >= flow_count &&
           zone_log_odds > certain_log_odds &&
           best.log_odds - running.log_odds > certain_fault_log_odds;
  }
  // A silent station, or one with other machines, shows little of this one. A fault at a silent
  // station would be a second failure.
  const BusId bus = grid_->units[unit].bus;
  const bool is_silent = recorder_.get_history().back().is_missing[to_index(bus)] &&
                         std::ranges::count(grid_->substations, bus, &Substation::bus) > 0;
  const bool has_size = best.size_log_odds - running.size_log_odds > certain_size_log_odds &&
                        zone_log_odds > min_zone_log_odds &&
                        age >= (is_silent ? schedule_.jump_count : primary_clearing_count);
  const bool may_have_cleared = std::ranges::any_of(steps_, [&](const PowerStep& later) {
    return later.first_index > step.first_index && later.kind != PowerStep::Kind::unread &&
           later.first_index <= step.first_index + ShedSchedule::max_fault_count &&
           (later.last_index >= get_newest_index() ||
            later.size.mean_mw < -(1 - min_flow_share) * best.output_mw);
  });
  const bool has_lasted = age > ShedSchedule::max_fault_count || (best.is_explained && has_size);
  return step.has_pickup && ((best.is_explained && zone_log_odds > certain_log_odds) ||
                             (has_lasted && !may_have_cleared));
}

/// Chooses the candidates without which the balance and the flows are best explained. The model of
/// a tripped unit swings while its bus does not, so the evidence grows with each sample.
void DeficitEstimator::infer_trips(PowerStep& step) {
  const SampleIndex newest = get_newest_index();
  const auto find_trip = [&](std::uint32_t unit) {
    return std::ranges::find_if(trips_, [&](const TrippedUnit& trip) {
      return trip.unit == unit && trip.is_inferred && trip.index == step.first_index;
    });
  };
  std::erase_if(step.candidates, [&](std::uint32_t unit) {
    return recorder_.get_units().is_metered(recorder_.get_history().back(), unit) ||
           (find_trip(unit) == trips_.end() && !recorder_.get_units().is_online(unit, newest));
  });
  if (step.candidates.empty()) {
    return;
  }
  unsigned mask = 0;
  unsigned certain_mask = 0;
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    if (const auto trip = find_trip(step.candidates[index]); trip != trips_.end()) {
      mask |= 1U << index;
      certain_mask |= trip->is_certain ? 1U << index : 0;
    }
  }
  const BalanceContext context = recorder_.get_context();
  const ZoneFit zone_fit(context, steps_, step);
  std::map<unsigned, TripScore> scores;
  const auto get_score = [&](unsigned item) -> const TripScore& {
    if (!scores.contains(item)) {
      assume_trips(step, item);
      scores[item] = score_trips(step, zone_fit);
    }
    return scores[item];
  };
  const auto get_log_odds = [&](unsigned item) {
    // Load has opened for a certain trip, so only clear evidence replaces it.
    return get_score(item).log_odds + certain_log_odds * std::popcount(item & certain_mask);
  };
  const auto are_alternatives = [&](std::size_t first, std::size_t second) {
    return zone_fit.are_in_one_zone(step.candidates[first], step.candidates[second]);
  };
  // A part of a station that has tripped as a whole explains no more than none of it.
  const unsigned all = (1U << step.candidates.size()) - 1;
  for (const unsigned start : {mask, 0U, all}) {
    mask = std::ranges::max(
        {mask, search_masks(start, step.candidates.size(), get_log_odds, are_alternatives)}, {},
        get_log_odds);
    if (mask != 0 && get_score(mask).is_explained && get_log_odds(mask) > get_log_odds(0)) {
      break;
    }
  }
  const TripScore& best = get_score(mask);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    const unsigned bit = 1U << index;
    if ((mask & bit) != 0 &&
        is_trip_certain(step, step.candidates[index], best, get_score(mask ^ bit))) {
      certain_mask |= bit;
    }
  }
  assume_trips(step, mask);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    if (const auto trip = find_trip(step.candidates[index]); trip != trips_.end()) {
      trip->is_certain = (certain_mask >> index & 1U) != 0;
    }
  }
  step.has_certain_trip = mask != 0 && (mask & ~certain_mask) == 0;
  step.is_explained = best.is_explained;
  if (mask != 0 && !best.remainder_zone.empty() && step.kind == PowerStep::Kind::unlocated) {
    step.kind = PowerStep::Kind::located;
    step.zone = best.remainder_zone;
  }
}

/// Tests the trips of recent steps again, with the samples that have followed them.
void DeficitEstimator::review_trips() {
  const SampleIndex newest = get_newest_index();
  for (PowerStep& step : steps_) {
    const SampleIndex age = newest - step.last_index;
    const bool is_classified =
        &step == &steps_.back() && age <= flow_count && !step.has_certain_trip;
    const bool is_due = !is_classified && (newest % review_period_count == 0 ||
                                           (step.has_trip && !step.has_certain_trip));
    if (!step.is_final && age > 0 && age <= max_review_count && is_due) {
      infer_trips(step);
    }
  }
}

/// Telemetry is the second signal for a step that no trip explains yet, and refutes a wrong one.
void DeficitEstimator::apply_unit_status(const UnitStates& previous_states) {
  UnitSources& units = recorder_.get_units();
  const BalanceSample& sample = recorder_.get_history().back();
  const SampleIndex earliest_scan_index = to_sample_index(states_.get_earliest_time());
  const SampleIndex scan_index = to_sample_index(states_.get_telemetry_time());
  for (TrippedUnit& trip : trips_) {
    trip.is_certain |= !states_.get_states()[trip.unit].is_online;
    trip.is_inferred &= states_.get_states()[trip.unit].is_online;
  }
  for (PowerStep& step : steps_) {
    // A trip in a fault may have come at its end. The age of an undated scan is a guess, which
    // weighs less than the flows.
    if (step.last_index < earliest_scan_index &&
        !(step.has_certain_trip && header_.is_telemetry_undated())) {
      step.candidates.clear();
      remove_inferred_trips(step.first_index);
    }
  }
  for (std::uint32_t unit = 0; unit < previous_states.get_states().size(); ++unit) {
    // A unit that the scan shows for the first time may have tripped since.
    for (PowerStep& step : steps_) {
      if (states_.get_states()[unit].is_online && !previous_states.get_states()[unit].is_online &&
          !step.is_final && step.last_index >= earliest_scan_index &&
          step.last_index < sample.index && step.candidates.size() < max_candidate_count &&
          std::ranges::count(step.zone, to_index(grid_->units[unit].bus)) > 0) {
        step.candidates.push_back(unit);
        infer_trips(step);
      }
    }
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
          step.last_index >= to_sample_index(previous_states.get_earliest_time()) &&
          (output_mw > get_resolution_mw() || compute_score(step).first > 0) &&
          (step.has_trip || compute_score(step).second > min_flow_share * output_mw) &&
          (best == nullptr || compute_score(step) > compute_score(*best))) {
        best = &step;
      }
    }
    if (best != nullptr) {
      add_trip(previous_states, unit, best->first_index, best->before_index, false);
      best->has_trip = true;
      infer_trips(*best);
    } else {
      units.set_trip(unit, sample.index + 1);
      begin_step(PowerStep::Kind::unread, sample.index + 1);
    }
    fit_steps();
  }
}

}  // namespace zomara

// The part of DeficitEstimator that finds the trips of units with no meter.

#include <map>

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/estimation/network_check.hpp"
#include "concentrator/estimation/source_location.hpp"

namespace zomara {
namespace {

/// Load that returns explains a fall of up to this multiple of its drop.
constexpr double max_return_ratio = 1.6;

/// A candidate's zone draws this many standard errors.
constexpr double min_candidate_sigmas = 1.5;

/// An idle unit has tripped if its zone lacks this many standard errors of its response.
constexpr double min_absence_sigmas = 3;

/// Trips are tested again at this interval, for one swing of the slowest machine.
constexpr int review_period_count = count_samples(100ms);
constexpr int max_review_count = count_samples(1200ms);

/// The trip of the largest unit lowers the voltage of its bus by half of this. An unbalanced fault
/// holds the export of that bus as flat as the trip only at a lower voltage.
constexpr double max_trip_dip_pu = 0.2;

/// A jump has left the phasor filter half of its length after this share of it has passed. At most
/// 0.6% of it is then missing.
constexpr double min_central_share = 0.4;

/// The zone of nearly every tripped unit draws more than this share of its running model's output.
constexpr double min_lost_share = 0.8;

/// A unit keeps its Mvar for this long after its meter's last reading.
constexpr int mvar_retention_count = count_samples(200ms);

// The Mvar that a trip leaves unexplained in a silent zone, as shares of its output. The mean is
// what the zone's loads and inner lines no longer absorb, and the error is mostly that of R/X.
constexpr double trip_mvar_share = -0.05;
constexpr double trip_mvar_error_share = 0.065;

/// The error of the zone's Mvar, as a share of the change of a load's MW or of a model's Mvar.
constexpr double zone_mvar_error_share = 0.4;

/// The share of the jump of the angles from sample `before` to the newest that sample `index`
/// holds.
std::optional<double> measure_jump_share(const BalanceHistory& history, SampleIndex before,
                                         SampleIndex index) {
  if (find_by_index(history, before - 1) == nullptr || find_by_index(history, index) == nullptr) {
    return std::nullopt;
  }
  const Eigen::VectorXd swing_rad = compute_phasor_changes(history, before - 1, before).imag();
  const auto compute_jump_rad = [&](SampleIndex last) -> Eigen::VectorXd {
    return compute_phasor_changes(history, before, last).imag() -
           static_cast<double>(last - before) * swing_rad;
  };
  const Eigen::VectorXd whole_rad = compute_jump_rad(history.back().index);
  return whole_rad.dot(compute_jump_rad(index)) / (whole_rad.squaredNorm() + 1e-12);
}

/// Whether the meter of `unit` has failed with its substation, just after sample `before`.
bool has_just_fallen_silent(const BalanceContext& context, std::size_t unit, SampleIndex before) {
  const BalanceHistory& history = context.history;
  return history.back().is_missing[to_index(context.grid.units[unit].bus)] &&
         std::any_of(
             std::ranges::lower_bound(history, before - mvar_retention_count, {},
                                      &BalanceSample::index),
             std::ranges::upper_bound(history, before, {}, &BalanceSample::index),
             [&](const BalanceSample& sample) { return context.units.is_metered(sample, unit); });
}

/// How far the Mvar that the zones of `evidence.trip_buses` draw until sample `last` are from those
/// of the trips, in standard errors. A running machine would keep its Mvar, and add to them.
double measure_mvar_sigmas(const BalanceContext& context, const BusResiduals& residuals,
                           const TripEvidence& evidence, SampleIndex before, SampleIndex last) {
  const BalanceSample& start = *find_by_index(context.history, before);
  const BalanceSample& end = *find_by_index(context.history, last);
  const auto is_in_zones = [&](std::size_t bus) {
    return std::ranges::any_of(evidence.trip_buses, [&](std::size_t trip_bus) {
      return residuals.zones[trip_bus] == residuals.zones[bus];
    });
  };
  double drawn_mvar = 0;
  double load_change_mw = 0;
  for (Eigen::Index bus = 0; bus < start.loads_mw.size(); ++bus) {
    if (is_in_zones(bus)) {
      drawn_mvar += residuals.drawn_mva[bus].imag();
      load_change_mw += end.loads_mw[bus] - start.loads_mw[bus];
    }
  }
  double modelled_mvar = 0;
  for (std::size_t unit = 0; unit < end.units.size(); ++unit) {
    if (is_in_zones(to_index(context.grid.units[unit].bus)) &&
        context.units.get_output(end, unit).source > UnitOutput::Source::meter) {
      modelled_mvar += end.units[unit].model.mvar - start.units[unit].model.mvar;
    }
  }
  return (drawn_mvar - trip_mvar_share * evidence.output_mw) /
         std::hypot(trip_mvar_error_share * evidence.output_mw,
                    zone_mvar_error_share * std::hypot(load_change_mw, modelled_mvar));
}

/// The search exchanges the candidates of one zone in pairs, so its cost is about their number
/// squared, times the buses. This keeps it near half of the time after which relays decide alone.
/// It is 4 from 1,300 buses, and restricts no grid of up to 222.
std::size_t get_max_zone_candidate_count(std::size_t bus_count) {
  constexpr double max_cost = 32'000;
  constexpr double min_count = 4;
  return static_cast<std::size_t>(
      std::max(min_count, std::sqrt(max_cost / static_cast<double>(bus_count))));
}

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

/// The only sample between a trip and a step at `onset` may hold a part of that step, so both
/// become one. Returns whether they have.
bool DeficitEstimator::extend_trip_step(SampleIndex onset) {
  if (steps_.empty() || !steps_.back().has_trip || !steps_.back().has_pickup ||
      steps_.back().has_certain_trip || steps_.back().kind == PowerStep::Kind::cleared ||
      onset > steps_.back().last_index + 2) {
    return false;
  }
  steps_.back().last_index = onset + schedule_.jump_count - 2;
  return true;
}

/// The balance detects about half of all steps in their second sample, which dates their end a
/// sample late. If the newest sample already holds all of `step`, and the flows allow the trip of a
/// unit with no meter, that sample becomes the first to test the trip.
void DeficitEstimator::shorten_trip_step(PowerStep& step) {
  const BalanceContext context = recorder_.get_context();
  const SampleIndex newest = get_newest_index();
  if (step.kind != PowerStep::Kind::unlocated || step.follows_fault || step.has_trip ||
      step.last_index != newest || step.first_index == newest ||
      measure_jump_share(context.history, step.before_index, newest - schedule_.jump_count / 2) <
          min_central_share) {
    return;
  }
  const std::optional<BusResiduals> residuals =
      compute_residuals(context, step.before_index, newest, newest);
  const BalanceSample& sample = context.history.back();
  for (std::uint32_t unit = 0; residuals && unit < sample.units.size(); ++unit) {
    const double drawn_mw = residuals->get_drawn_mva(grid_->units[unit].bus).real();
    const double output_mw = sample.units[unit].get_model_mw();
    if (context.units.may_infer_trip(sample, unit) && context.units.is_online(unit, newest) &&
        output_mw > get_resolution_mw() && drawn_mw > min_lost_share * output_mw &&
        drawn_mw == residuals->drawn_mva.real().maxCoeff()) {
      --step.last_index;
      return fit_steps();
    }
  }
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
    if (!recorder_.get_units().may_infer_trip(history.back(), unit) ||
        !recorder_.get_units().is_online(unit, history.back().index)) {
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
    // Load that has dropped in the zone, and returns, lowers the export too.
    double dropped_mw = 0;
    for (const PowerStep& earlier : steps_) {
      if (&earlier != &step && std::ranges::any_of(earlier.zone, [&](std::size_t other) {
            return residuals.zones[other] == residuals.zones[to_index(bus)];
          })) {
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
        std::abs(fall_mw) < (1 - min_trip_share) * response_mw) {
      recorder_.get_units().set_trip(unit, step.first_index);
      swing_model_->set_trip(unit, step.first_index);
      fit_steps();
    } else if (output.mean_mw > get_resolution_mw() &&
               (is_at_fault || fall_mw > min_trip_share * lowest_mw) &&
               (drawn_mw > min_candidate_sigmas * error_mw || step.follows_fault)) {
      step.may_be_return |= output.mean_mw < max_return_ratio * dropped_mw;
      ranking.emplace(std::abs(drawn_mw) - std::abs(fall_mw - output.mean_mw), unit);
    }
  }
  step.candidates.clear();
  std::map<std::size_t, std::size_t> zone_counts;
  for (const auto& [explained_mw, unit] : ranking) {
    if (step.candidates.size() < max_candidate_count &&
        ++zone_counts[residuals.zones[to_index(grid_->units[unit].bus)]] <=
            get_max_zone_candidate_count(grid_->buses.size())) {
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
  return std::min(step.last_index + location_count,
                  next == steps_.end() ? get_newest_index() : next->before_index);
}

/// How well the trips that are now assumed explain `step`, by the balance and by the flows.
TripScore DeficitEstimator::score_trips(const PowerStep& step, const ZoneFit& zone_fit) const {
  const BalanceContext context = recorder_.get_context();
  TripEvidence evidence{.age = get_newest_index() - step.last_index,
                        .resolution_mw = get_resolution_mw(),
                        .balance_log_likelihood = result_.fit.log_likelihood,
                        .newest_innovation = result_.fit.innovations.back(),
                        .zone_log_likelihood = zone_fit.compute_log_likelihood()};
  bool has_known_mvar = !step.follows_fault;
  for (const TrippedUnit& trip : trips_) {
    if (trip.index == step.first_index) {
      evidence.trip_buses.push_back(to_index(grid_->units[trip.unit].bus));
      evidence.output_mw += trip.output.mean_mw;
      has_known_mvar &= has_just_fallen_silent(context, trip.unit, step.before_index);
    }
  }
  const SampleIndex flow_end = find_flow_end(step);
  if (const auto residuals =
          compute_residuals(context, step.before_index, step.last_index + 1, flow_end)) {
    evidence.flows = fit_flows(
        *residuals,
        estimate_flow_errors_mw(context, get_trace(), *residuals, step.before_index, flow_end),
        step.size);
    if (has_known_mvar && evidence.output_mw > 0) {
      evidence.mvar_sigmas =
          measure_mvar_sigmas(context, *residuals, evidence, step.before_index, flow_end);
    }
  }
  return score_evidence(step, evidence, schedule_);
}

TripCircumstances DeficitEstimator::describe_trip(const PowerStep& step, std::uint32_t unit,
                                                  double output_mw, const ZoneFit& zone_fit) const {
  const BusId bus = grid_->units[unit].bus;
  const auto may_be_clearing = [&](const PowerStep& later) {
    return later.first_index > step.first_index && later.kind != PowerStep::Kind::unread &&
           later.first_index <= step.first_index + ShedSchedule::max_fault_count &&
           (later.last_index >= get_newest_index() ||
            later.size.mean_mw < -(1 - min_trip_share) * output_mw);
  };
  bool is_hidden = recorder_.get_history().back().is_missing[to_index(bus)];
  for (std::uint32_t other = 0; other < grid_->units.size(); ++other) {
    is_hidden |= other != unit && zone_fit.are_in_one_zone(unit, other) &&
                 recorder_.get_units().is_online(other, step.before_index);
  }
  return {.age = get_newest_index() - step.last_index,
          .is_station_silent = recorder_.get_history().back().is_missing[to_index(bus)] &&
                               get_trace().has_relay(to_index(bus)),
          .is_hidden = is_hidden,
          .load_share = output_mw / swing_model_->get_load_mw(),
          .may_have_cleared = std::ranges::any_of(steps_, may_be_clearing)};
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
    return !recorder_.get_units().may_infer_trip(recorder_.get_history().back(), unit) ||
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
  const bool had_trip = mask != 0;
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
    return get_score(item).log_odds + certain_trip_log_odds * std::popcount(item & certain_mask);
  };
  const auto are_alternatives = [&](std::size_t first, std::size_t second) {
    return zone_fit.are_in_one_zone(step.candidates[first], step.candidates[second]);
  };
  // A part of a station that has tripped as a whole explains no more than none of it.
  const unsigned all = (1U << step.candidates.size()) - 1;
  for (const unsigned start : {mask, 0U, all}) {
    const unsigned found =
        search_masks(start, step.candidates.size(), get_log_odds, are_alternatives);
    mask = get_log_odds(found) > get_log_odds(mask) ? found : mask;
    if (mask != 0 && get_score(mask).is_explained && get_log_odds(mask) > get_log_odds(0)) {
      break;
    }
  }
  const TripScore& best = get_score(mask);
  step.has_fault_dip =
      std::popcount(mask) == 1 && !step.follows_fault && step.last_index < newest &&
      compute_phasor_changes(context.history, step.before_index, step.last_index + 1)
              .real()
              .minCoeff() < -max_trip_dip_pu;
  // No replay repairs the models after a series of faults, or while phasors recover slowly, so
  // frequency must confirm them wherever it has had time to, or can wait.
  const bool cannot_wait =
      newest - step.last_index < ShedSchedule::max_fault_count / 2 &&
      best.output_mw > swing_model_->get_inertia(newest) * schedule_.urgent_hz_per_s;
  const bool is_plausible = step.last_index - step.first_index > ShedSchedule::max_fault_count
                                ? has_frequency_fallen(step.before_index, best.output_mw / 2)
                                : step.kind != PowerStep::Kind::cleared || cannot_wait ||
                                      is_frequency_falling(best.output_mw) ||
                                      has_frequency_fallen(step.before_index, best.output_mw);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    const unsigned bit = 1U << index;
    if ((mask & bit) != 0 && is_plausible &&
        is_trip_certain(step, describe_trip(step, step.candidates[index], best.output_mw, zone_fit),
                        best, get_score(mask ^ bit), schedule_)) {
      certain_mask |= bit;
    }
  }
  step.trip_log_odds = compute_trip_log_odds(step, best, get_score(0));
  assume_trips(step, mask);
  for (std::size_t index = 0; index < step.candidates.size(); ++index) {
    if (const auto trip = find_trip(step.candidates[index]); trip != trips_.end()) {
      trip->is_certain = (certain_mask >> index & 1U) != 0;
    }
  }
  step.has_certain_trip = mask != 0 && (mask & ~certain_mask) == 0;
  step.is_explained = best.is_explained;
  // A step whose trips have been refuted is the loss of a source, or load, at the bus of its flows.
  if (had_trip && mask == 0 && !best.remainder_zone.empty()) {
    step.likely_bus = find_source_bus(context, step, best.remainder_zone);
    step.zone = best.remainder_zone;
  }
  if ((mask != 0 || had_trip) && !best.remainder_zone.empty() &&
      step.kind == PowerStep::Kind::unlocated) {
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
        &step == &steps_.back() && age <= location_count && !step.has_certain_trip;
    const bool is_due = !is_classified && (newest % review_period_count == 0 ||
                                           (step.has_trip && !step.has_certain_trip));
    if (!step.is_final && age > 0 && age <= max_review_count && is_due) {
      infer_trips(step);
    }
  }
}

}  // namespace zomara

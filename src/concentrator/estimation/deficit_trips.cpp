// The part of DeficitEstimator that records and sizes trips, and checks them against telemetry.

#include <map>

#include "concentrator/estimation/deficit_estimator.hpp"

namespace zomara {
namespace {

// Standard errors of a unit's mechanical power, as shares of itself and of the unit's swing.
constexpr double output_error_share = 0.006;
constexpr double swing_error_share = 0.05;

/// A meter that is further from its model than this shows a ramp.
constexpr double max_lag_sigmas = 3;

/// The error of a governor's modelled response.
constexpr double governor_error_share = 0.2;

/// With no flows, more units of a similar output cannot be told apart.
constexpr std::size_t max_sized_candidate_count = 4;

}  // namespace

/// The mechanical power of `unit` at `sample`, by its meter or by the telemetry in `states`.
PowerEstimate DeficitEstimator::predict_output(const UnitStates& states, std::uint32_t unit,
                                               const BalanceSample& sample) const {
  const UnitValues& values = sample.units[unit];
  const PowerEstimate modelled{values.get_mechanical_mw(),
                               std::hypot(output_error_share * values.get_mechanical_mw(),
                                          swing_error_share * values.swing_mw)};
  if (recorder_.get_units().is_metered(sample, unit)) {
    // The model lags a ramp. What no swing or sag explains of the meter's reading is that lag.
    // A lag lasts, so one that an earlier sample lacks is a faulty reading.
    const auto get_lag_mw = [&](const BalanceSample* item) -> double {
      return item != nullptr && recorder_.get_units().is_metered(*item, unit)
                 ? item->units[unit].meter.mw - item->units[unit].get_model_mw()
                 : 0;
    };
    const double earlier_lag_mw =
        get_lag_mw(find_by_index(recorder_.get_history(), sample.index - schedule_.jump_count));
    const double error_mw =
        max_lag_sigmas * modelled.sigma_mw + estimate_model_error_mw(sample, *grid_, unit);
    const double lag_mw = std::clamp(get_lag_mw(&sample), std::min(earlier_lag_mw, 0.0) - error_mw,
                                     std::max(earlier_lag_mw, 0.0) + error_mw);
    return {modelled.mean_mw + lag_mw * std::max(0.0, 1 - std::pow(error_mw / lag_mw, 2)),
            modelled.sigma_mw};
  }
  if (unit >= states.get_states().size()) {
    return modelled;
  }
  const double scanned_mw =
      states.get_states()[unit].is_online ? states.get_states()[unit].output_mw : modelled.mean_mw;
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
  }
  swing_model_->set_trip(unit, index);
}

/// A missing sample has hidden the flows of `step`. If it is a trip, the unit's model still runs,
/// and adds its own response to the size. So each unit whose trip would leave little is tested.
void DeficitEstimator::find_candidates_by_size(PowerStep& step) const {
  const UnitSources& units = recorder_.get_units();
  const BalanceSample& newest = recorder_.get_history().back();
  const BalanceSample* before = find_by_index(recorder_.get_history(), step.before_index);
  step.candidates.clear();
  if (before == nullptr || step.follows_fault || step.size.mean_mw < step.supply_mw) {
    return;
  }
  std::multimap<double, std::uint32_t> ranking;
  for (std::uint32_t unit = 0; unit < newest.units.size(); ++unit) {
    if (!units.may_infer_trip(newest, unit) || !units.is_online(unit, newest.index)) {
      continue;
    }
    const double output_mw = predict_output(states_, unit, *before).mean_mw;
    const double misfit_mw =
        std::abs(step.size.mean_mw - output_mw - newest.units[unit].get_inertial_mw());
    if (output_mw > get_resolution_mw() && misfit_mw < (1 - min_trip_share) * step.size.mean_mw) {
      ranking.emplace(misfit_mw, unit);
    }
  }
  for (const auto& [misfit_mw, unit] : ranking) {
    if (step.candidates.size() < max_sized_candidate_count) {
      step.candidates.push_back(unit);
    }
  }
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
             recorder_.get_units().set_trip(trip.unit, std::nullopt);
             swing_model_->set_trip(trip.unit, std::nullopt);
           }
           return is_removed;
         }) > 0;
}

void DeficitEstimator::refute_trip(std::uint32_t unit) {
  const auto trip = std::ranges::find(trips_.rbegin(), trips_.rend(), unit, &TrippedUnit::unit);
  const SampleIndex index = trip->index;
  if (!trip->is_inferred) {
    recorder_.reject_meter(unit, index - 1);
  }
  trips_.erase(std::prev(trip.base()));
  recorder_.get_units().set_trip(unit, std::nullopt);
  swing_model_->set_trip(unit, std::nullopt);
  for (PowerStep& step : steps_) {
    step.has_trip &= std::ranges::count(trips_, step.first_index, &TrippedUnit::index) > 0;
  }
  fit_steps();
}

void DeficitEstimator::remove_inferred_trips(SampleIndex index) {
  if (erase_inferred_trips(index)) {
    for (PowerStep& step : steps_) {
      step.has_trip &= std::ranges::count(trips_, step.first_index, &TrippedUnit::index) > 0;
    }
    fit_steps();
  }
}

/// Telemetry is the second signal for a step that no trip explains yet, and refutes a wrong one.
void DeficitEstimator::apply_unit_status(const UnitStates& previous_states) {
  const SampleIndex earliest_scan_index = to_sample_index(states_.get_earliest_time());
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
          step.last_index < get_newest_index() && step.candidates.size() < max_candidate_count &&
          std::ranges::count(step.candidates, unit) == 0 &&
          std::ranges::count(step.zone, to_index(grid_->units[unit].bus)) > 0) {
        step.candidates.push_back(unit);
        infer_trips(step);
      }
    }
  }
  add_scanned_trips(previous_states);
}

/// Gives each unit that only the scan shows offline to the step that best fits it.
void DeficitEstimator::add_scanned_trips(const UnitStates& previous_states) {
  UnitSources& units = recorder_.get_units();
  const BalanceSample& sample = recorder_.get_history().back();
  const SampleIndex earliest_scan_index = to_sample_index(states_.get_earliest_time());
  const SampleIndex scan_index = to_sample_index(states_.get_telemetry_time());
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
          (step.has_trip || compute_score(step).second > min_trip_share * output_mw) &&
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

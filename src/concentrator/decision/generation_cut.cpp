#include "concentrator/decision/generation_cut.hpp"

#include "common/core/unit_command.hpp"

namespace zomara {
namespace {

// The forecast may reach these shares of the range up to `maximum_hz`. The rest is for its error
// and for the swings between machines. A runback costs nothing, so it starts earlier.
constexpr double runback_share = 0.7;
constexpr double trip_share = 0.8;

/// A few machines hardly swing against each other, so this window measures their surplus.
constexpr int surplus_window_count = count_samples(100ms);

/// The errors of the inertia, and the swings between machines, hide at most this share of it.
constexpr double swing_error_share = 0.25;

double get_output_mw(const SurplusUnit& item) {
  return item.output_mw + item.governor_mw - item.runback.delivered_mw;
}

wire::UnitCommand make_command(std::size_t unit, double offset_mw, double held_mw) {
  wire::UnitCommand command;
  command.set_unit(unit);
  command.set_offset_mw(static_cast<float>(offset_mw));
  command.set_held_mw(static_cast<float>(held_mw));
  return command;
}

}  // namespace

GenerationCut::GenerationCut(const Grid& grid, const SystemOptions& options)
    : grid_(&grid),
      options_(options),
      readback_count_(count_samples(2 * from_seconds(options.network_delay_s) + unit_control_delay +
                                    2 * sample_period)) {}

void GenerationCut::add_split(double surplus_mw, const DeficitEstimator& estimator) {
  if (surplus_mw <= 0) {
    return;
  }
  const BalanceContext context = estimator.get_context();
  split_index_ = estimator.get_newest_index();
  island_.demand_mw = -surplus_mw;
  for (std::size_t unit = 0; unit < grid_->units.size(); ++unit) {
    if (context.units.is_online(unit, split_index_)) {
      const UnitValues& values = context.history.back().units[unit];
      const double output_mw = values.get_mechanical_mw() - values.model.governor_mw;
      island_.units.push_back({&grid_->units[unit], output_mw});
      island_.demand_mw += output_mw;
      // Another concentrator may have found the split, and commanded a trip, this much earlier.
      for (SampleIndex index = split_index_ - ShedSchedule(options_).jump_count;
           index < split_index_; ++index) {
        const BalanceSample* sample = find_by_index(context.history, index);
        if (sample != nullptr && sample->units[unit].meter.is_online == true) {
          heard_indexes_[unit] = index;
        }
      }
    }
  }
  split_demand_mw_ = island_.demand_mw;
  add_frame(estimator);
}

/// From a trip command until every concentrator has seen the open breaker.
int GenerationCut::get_trip_count() const {
  return readback_count_ + ShedSchedule(options_).get_settling_count();
}

/// Compares the surplus that the split's size implies with that of the swing equation. Of the units
/// that are tripping, only `running` counts.
GenerationCut::DemandError GenerationCut::measure_demand_error(const DeficitEstimator& estimator,
                                                               const SurplusUnit* running) const {
  double surplus_mw = -split_demand_mw_;
  double energy_mw_s = 0;
  for (const SurplusUnit& item : island_.units) {
    if (&item == running || !item.is_tripping) {
      surplus_mw += get_output_mw(item);
      energy_mw_s += item.unit->get_kinetic_energy_mw_s();
    }
  }
  const SampleIndex now = estimator.get_newest_index();
  const double fall_hz_per_s = estimator.get_trace()
                                   .get_means()
                                   .find_fall_hz_per_s(now - surplus_window_count, now)
                                   .value_or(0);
  const double measured_mw = -2 * energy_mw_s / options_.nominal_hz * fall_hz_per_s;
  return {surplus_mw - measured_mw, swing_error_share * std::abs(measured_mw)};
}

/// Unmetered generation on the other side, or lines that have reclosed, leave a smaller surplus
/// than the split's size. No unit is lowered for a surplus that frequency does not show.
void GenerationCut::correct_demand(const DeficitEstimator& estimator) {
  const std::deque<PowerStep>& steps = estimator.get_steps();
  if (island_.units.empty() || steps.empty() ||
      estimator.get_newest_index() - steps.front().first_index <
          ShedSchedule(options_).jump_count + surplus_window_count) {
    return;
  }
  const BalanceSample& sample = estimator.get_context().history.back();
  // An overvoltage hides a part of the surplus, until the exciters have ended it.
  const double transient_mw = std::max(0.0, sample.loads_mw.sum() - sample.tabled_mw);
  const DemandError error = measure_demand_error(estimator, nullptr);
  island_.demand_mw = split_demand_mw_ + std::max(0.0, error.mw - error.margin_mw - transient_mw);
}

/// A meter that fails after it has passed on a trip shows that trip to no other concentrator. So a
/// unit whose meter has become silent counts as tripped, until the RoCoF shows its output.
bool GenerationCut::is_presumed_tripped(const SurplusUnit& item,
                                        const DeficitEstimator& estimator) {
  const auto heard = heard_indexes_.find(get_index(item));
  if (heard == heard_indexes_.end() || item.unit->control != UnitControl::trip) {
    return false;
  }
  const SampleIndex now = estimator.get_newest_index();
  if (now - heard->second < get_trip_count() + surplus_window_count) {
    return true;
  }
  const bool is_running = measure_demand_error(estimator, &item).mw < get_output_mw(item) / 2;
  if (is_running) {
    heard_indexes_.erase(heard);
  }
  return !is_running;
}

void GenerationCut::add_frame(const DeficitEstimator& estimator) {
  if (island_.units.empty() || !estimator.has_samples()) {
    return;
  }
  const BalanceContext context = estimator.get_context();
  const BalanceSample& sample = context.history.back();
  // Secondary control then moves the setpoints, and the runback fades.
  std::erase_if(island_.units, [&](const SurplusUnit& item) {
    return sample.index - split_index_ > ShedSchedule::incident_count ||
           !context.units.is_online(get_index(item), sample.index);
  });
  island_.deviation_hz = estimator.get_trace().get_sustained_deviation_hz();
  for (SurplusUnit& item : island_.units) {
    const std::size_t unit = get_index(item);
    const UnitValues& values = sample.units[unit];
    if (values.meter.has_trip_command) {
      trip_indexes_.emplace(unit, sample.index);
    }
    // A unit that still reports a closed breaker after its time has ignored the command.
    const auto trip = trip_indexes_.find(unit);
    const bool is_commanded = trip != trip_indexes_.end();
    const bool is_refuted =
        values.meter.is_online == false && !context.units.get_status(sample, unit);
    if (values.meter.is_online == true) {
      heard_indexes_[unit] = sample.index;
      item.is_tripping = is_commanded && sample.index - trip->second <= get_trip_count();
    } else {
      item.is_tripping = (is_commanded && values.meter.is_online == false) ||
                         (!is_refuted && is_presumed_tripped(item, estimator));
    }
    const bool is_available = estimator.is_unit_armed(unit) && !is_commanded;
    const bool is_trippable = item.unit->control == UnitControl::trip;
    item.may_trip = is_available && is_trippable && values.meter.is_online == true;
    // A meter that has reported a false trip still passes on commands, but cannot confirm a trip.
    item.may_run_back = is_available && (values.meter.is_online == true || is_refuted) &&
                        (is_trippable || item.unit->control == UnitControl::runback);
    item.governor_mw = values.model.governor_mw;
    item.runback.advance_lags(*item.unit, item.output_mw, to_seconds(sample_period));
  }
}

std::vector<wire::UnitCommand> GenerationCut::plan_commands(const DeficitEstimator& estimator,
                                                            DecisionTurn turn) {
  const SampleIndex now = estimator.get_newest_index();
  const double range_hz = options_.maximum_hz - options_.nominal_hz;
  const SampleIndex slot = (now - split_index_) / readback_count_;
  correct_demand(estimator);
  if (std::exchange(planned_slot_, slot) != slot &&
      std::ranges::any_of(island_.units, &SurplusUnit::may_run_back)) {
    is_running_back_ |= will_exceed_limit(island_, runback_share * range_hz, options_);
    // The trips of two concentrators would add, so they take turns, and each sees the others'.
    if (is_running_back_ && slot % turn.count == turn.index) {
      select_trips(island_, trip_share * range_hz, options_);
    }
  }
  if (is_running_back_) {
    share_runback(island_);
  }
  std::vector<wire::UnitCommand> commands;
  for (const SurplusUnit& item : island_.units) {
    const std::size_t unit = get_index(item);
    // A unit that is only presumed to have tripped receives no command.
    if (item.is_tripping && (item.may_trip || trip_indexes_.contains(unit))) {
      trip_indexes_.emplace(unit, now);
      commands.push_back(make_command(unit, 0, 0));
      commands.back().set_is_trip(true);
    } else if (is_running_back_ && item.may_run_back) {
      commands.push_back(make_command(
          unit, -item.runback.get_command_mw(*item.unit, item.output_mw), -item.runback.target_mw));
    }
  }
  // A runback does not fade while frequency is above the steady band.
  if (island_.units.empty() && estimator.get_trace().get_sustained_deviation_hz() >
                                   options_.steady_maximum_hz - options_.nominal_hz) {
    const std::vector<UnitValues>& units = estimator.get_context().history.back().units;
    for (std::size_t unit = 0; unit < units.size(); ++unit) {
      if (const float offset_mw = units[unit].meter.offset_mw;
          offset_mw < 0 && estimator.is_unit_armed(unit)) {
        commands.push_back(make_command(unit, offset_mw, offset_mw));
      }
    }
  }
  return commands;
}

}  // namespace zomara

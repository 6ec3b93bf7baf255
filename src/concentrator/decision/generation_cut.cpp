#include "concentrator/decision/generation_cut.hpp"

#include "common/core/unit_command.hpp"

namespace zomara {
namespace {

// The forecast may reach these shares of the range up to `maximum_hz`. The rest is for its error
// and for the swings between machines. A runback costs nothing, so it starts earlier.
constexpr double runback_share = 0.7;
constexpr double trip_share = 0.8;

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
    }
  }
  add_frame(estimator);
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
  const ShedSchedule schedule(options_);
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
    item.is_tripping = is_commanded && (values.meter.is_online != true ||
                                        sample.index - trip->second <=
                                            readback_count_ + schedule.get_settling_count());
    const bool is_available =
        estimator.is_unit_armed(unit) && !is_commanded && values.meter.is_online == true;
    item.may_trip = is_available && item.unit->control == UnitControl::trip;
    item.may_run_back =
        item.may_trip || (is_available && item.unit->control == UnitControl::runback);
    item.governor_mw = values.model.governor_mw;
    item.runback.advance_lags(*item.unit, item.output_mw, to_seconds(sample_period));
  }
}

std::vector<wire::UnitCommand> GenerationCut::plan_commands(const DeficitEstimator& estimator,
                                                            DecisionTurn turn) {
  const SampleIndex now = estimator.get_newest_index();
  const double range_hz = options_.maximum_hz - options_.nominal_hz;
  const SampleIndex slot = (now - split_index_) / readback_count_;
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
    if (item.is_tripping) {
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

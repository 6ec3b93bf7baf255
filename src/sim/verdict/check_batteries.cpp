#include "common/core/promises.hpp"
#include "sim/verdict/battery_history.hpp"
#include "sim/verdict/checks.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

/// The surplus that exports and load drops of the last `loss_recovery_s` have left in the island
/// of `bus`, less its losses before `time_s`.
double compute_surplus_mw(const RecordIndex& run, BusId bus, double time_s) {
  const double start_s = time_s - loss_recovery_s;
  const double step_mw = sum_load_steps_mw(
      run.scenario, run.islands.find_earlier_island(bus, time_s), start_s, time_s);
  double surplus_mw = std::abs(step_mw) > max_switching_mw ? -step_mw : 0;
  for (const RecordedIncident& incident : run.incidents) {
    if (time_s <= incident.end_s && contains_bus(incident.island, bus)) {
      for (const LossRow& loss : incident.losses) {
        surplus_mw -= start_s <= loss.time_s && loss.time_s < time_s ? loss.mw : 0;
      }
    }
  }
  return surplus_mw;
}

void check_commanded_trip(const RecordIndex& run, const UnitCommandRow& trip,
                          ViolationList& violations) {
  // Longer than the measurement, the command's transit and the breaker time together.
  constexpr double max_trip_delay_s = 1;
  const Unit& unit = run.grid[trip.unit];
  const FrequencyRange range =
      run.get_frequency_range(trip.time_s - max_trip_delay_s, trip.time_s, unit.bus);
  if (range.max_hz <= run.scenario.options.steady_maximum_hz &&
      compute_surplus_mw(run, unit.bus, trip.time_s) <= 0) {
    violations.add_violation(
        "false_command",
        "{} was tripped at {:.3f} s with no surplus and no over-frequency in its island", unit.name,
        trip.time_s);
  }
}

}  // namespace

void check_unit_commands(const RecordIndex& run, ViolationList& violations) {
  const auto has_deficit_event = [&](double time_s) {
    return std::ranges::any_of(run.scenario.events, [&](const ScenarioEvent& event) {
      return event.at_s <= time_s &&
             (event.type == EventType::load_ramp || event.type == EventType::restore ||
              (event.type == EventType::load_step && std::abs(event.mw) > max_switching_mw));
    });
  };
  if (const auto& rows = run.record.unit_commands;
      !rows.empty() && !has_deficit_event(rows.front().time_s) &&
      (run.incidents.empty() || rows.front().time_s < run.incidents.front().start_s)) {
    violations.add_violation("false_command", "{} was commanded at {:.3f} s with no loss",
                             run.grid[rows.front().unit].name, rows.front().time_s);
  }
  for (const UnitCommandRow& row : run.record.unit_commands) {
    if (row.is_trip) {
      check_commanded_trip(run, row, violations);
    }
  }
}

void check_batteries_first(const RecordIndex& run, ViolationList& violations) {
  for (const RecordedIncident& incident : run.incidents) {
    const double time_s = get_settled_time_s(incident);
    const double headroom_mw = sum_battery_headroom_mw(run, incident, /*is_dependable=*/true);
    if (headroom_mw == 0 || incident.openings.empty() || incident.is_interrupted ||
        run.is_fleet_in_fallback(incident) || run.is_wide_area_down(incident.start_s, time_s)) {
      continue;
    }
    const double shed_mw = incident.get_shed_mw(time_s);
    // Load that drops after feeders have opened can only be answered by the batteries.
    const double lasting_step_mw =
        get_switched_load_mw(run.scenario, incident, incident.get_last_loss_s());
    const double later_step_mw =
        sum_load_steps_mw(run.scenario, incident.island, incident.openings.front()->time_s, time_s);
    const double dropped_mw = std::max(0.0, -std::max(lasting_step_mw, later_step_mw));
    const double unused_mw =
        headroom_mw - dropped_mw - get_battery_relief_mw(run, incident, time_s);
    if (std::min(shed_mw, unused_mw) > get_shed_tolerance_mw(incident.deficit_mw)) {
      violations.add_violation("battery_unused",
                               "incident at {:.2f} s: shed {:.1f} MW while batteries had {:.1f} MW "
                               "to spare",
                               incident.start_s, shed_mw, unused_mw);
    }
  }
}

}  // namespace zomara

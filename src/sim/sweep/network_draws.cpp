#include "sim/sweep/network_draws.hpp"

#include <algorithm>
#include <cmath>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// Log-uniform. The limits are for the built-in grid, and a smaller grid has larger impedances.
double draw_impedance_pu(ScenarioDraft& draft, double low_pu, double high_pu) {
  const double reference_pu = low_pu * std::pow(high_pu / low_pu, draft.random.draw_uniform());
  return ScenarioDraft::round_value(reference_pu / scale_mw(draft.get_grid(), 1));
}

}  // namespace

ScenarioEvent& add_short_circuit(ScenarioDraft& draft, double at_s, BusId bus) {
  using enum FaultPhases;
  ScenarioEvent& event = draft.add_event(EventType::short_circuit, at_s);
  event.substation = bus;
  event.phases = draft.draw_choice(
      {three_phase, three_phase, line_to_ground, line_to_line, double_line_to_ground});
  const bool has_backup_clearing = draft.draw_bernoulli(0.2);
  event.duration_s =
      has_backup_clearing ? draft.draw_value(0.2, 0.4) : draft.draw_value(0.06, 0.15);
  // A resistance near the grid's own impedance draws the most MW. A reactance is a distant fault.
  if (const double draw = draft.random.draw_uniform(); draw < 0.45) {
    event.resistance_pu = draw_impedance_pu(draft, 0.02, 1);
  } else if (draw < 0.65) {
    event.reactance_pu = draw_impedance_pu(draft, 0.02, 0.5);
  }
  return event;
}

double add_faulted_line(ScenarioDraft& draft, double at_s, std::size_t line) {
  const Line& ends = draft.get_grid().lines[line];
  const BusId bus = draft.draw_choice({ends.from_bus, ends.to_bus});
  const double clearing_s = at_s + add_short_circuit(draft, at_s, bus).duration_s.value();
  draft.add_event(EventType::line_trip, clearing_s).line = line;
  return clearing_s;
}

void add_wide_area_conditions(ScenarioDraft& draft, double event_s, double cut_mw) {
  std::string& family = draft.scenario.family;
  if (const double draw = draft.random.draw_uniform(); draw < 0.4) {
    family += ":connected";
    if (draft.draw_bernoulli(0.6)) {
      add_incident_relay_faults(draft, event_s, cut_mw);
    }
    if (draft.draw_bernoulli(0.3)) {
      add_incident_server_faults(draft, event_s);
    }
    if (draft.draw_bernoulli(0.3)) {
      add_lossy_network(draft, draft.draw_value(0, event_s));
    }
  } else if (draw < 0.7) {
    family += ":cut_off";
    const double start_s = event_s - draft.draw_value(0, 2);
    const RelayGroupDistribution distribution{
        .random_probability = 0.15, .cheapest_probability = 0.45, .boundary_probability = 0.1};
    for (const std::string& group : draw_relay_groups(draft, cut_mw, distribution)) {
      draft.add_event(EventType::isolate, start_s).relays.text = group;
    }
  } else {
    family += ":no_network";
    add_blackout(draft, event_s - draft.draw_value(0.01, 0.5));
  }
}

void add_meter_fault(ScenarioDraft& draft, double event_s) {
  using enum MeterState;
  if (!draft.draw_bernoulli(0.3)) {
    return;
  }
  const std::vector<UnitId> units = get_remaining_units(draft.scenario);
  UnitId unit = units.at(draft.random.draw_index(units.size()));
  const std::vector<ScenarioEvent>& events = draft.scenario.events;
  const auto trip = std::ranges::find(events, EventType::unit_trip, &ScenarioEvent::type);
  if (draft.draw_bernoulli(0.5) && trip != events.end()) {
    unit = trip->unit;
  }
  const double offset_s = draft.draw_choice({draft.draw_value(-2, 0), draft.draw_value(-0.1, 0.3)});
  ScenarioEvent& event = draft.add_event(EventType::meter_fault, event_s + offset_s);
  event.unit = unit;
  event.meter_state = draft.draw_choice({silent, frozen, false_trip, gain});
  if (event.meter_state == gain) {
    event.magnitude = draft.draw_choice({-1.0, draft.draw_value(0, 2), draft.draw_value(0.7, 1.3)});
  }
}

}  // namespace zomara

#include "sim/sweep/faulty_inputs_profile.hpp"

#include <algorithm>
#include <cmath>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/network_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// The run lasts this long after the last event that is no loss.
constexpr double observation_s = 6;

enum class Condition : std::uint8_t { gap, late_relays, running_source, restart, meter };

/// Indexed by `Condition`.
constexpr std::array<std::string_view, 5> condition_names = {"gap", "late_relays", "running_source",
                                                             "restart", "meter"};

/// The events around which the conditions are drawn.
struct Disturbance {
  double at_s = 0;
  std::optional<UnitId> tripped_unit;
  std::optional<ScenarioEvent> restart;
};

/// Fails one concentrator for 20 to 100 ms. The tripped unit's substation may be cut off too.
void add_concentrator_gap(ScenarioDraft& draft, const Disturbance& disturbance,
                          bool may_isolate_relays) {
  const double duration_s = draft.draw_value(0.02, 0.1);
  const double offset_s = draft.draw_choice({draft.draw_value(-0.03, 0.01) - duration_s,
                                             draft.draw_value(-0.1, 0.2), draft.draw_value(-3, 1)});
  ScenarioEvent& gap = add_node_fault(draft, Role::concentrator, disturbance.at_s + offset_s);
  gap.type = draft.draw_choice({EventType::isolate, EventType::isolate, EventType::pause});
  gap.duration_s = duration_s;
  if (may_isolate_relays && disturbance.tripped_unit && draft.draw_bernoulli(0.5)) {
    const Grid& grid = draft.get_grid();
    std::vector<Substation> substations = grid.substations;
    std::erase_if(substations, [&](const Substation& substation) {
      return substation.bus != grid[*disturbance.tripped_unit].bus;
    });
    for (const std::string& group : select_substations(grid, substations)) {
      draft.add_event(EventType::isolate, disturbance.at_s - 2).relays.text = group;
    }
  }
}

/// Adjacent substations are down from time 0, and return with another load.
void add_late_relays(ScenarioDraft& draft, const Disturbance& disturbance) {
  std::vector<Substation> substations = draft.get_grid().substations;
  const auto first = static_cast<std::ptrdiff_t>(draft.draw_count(1, substations.size()));
  std::rotate(substations.begin(), substations.begin() + first, substations.end());
  const double start_s = ScenarioDraft::round_value(disturbance.at_s - draft.draw_value(0, 4));
  const double factor = draft.draw_value(0.5, 1.3);
  for (const std::string& group : select_substations(draft.get_grid(), substations)) {
    ScenarioEvent& crash = draft.add_event(EventType::crash, 0);
    crash.relays.text = group;
    crash.disk = RestartDisk::empty;
    crash.duration_s = start_s;
    ScenarioEvent& ramp = draft.add_event(EventType::load_ramp, 0);
    ramp.relays.text = group;
    ramp.factor = factor;
    ramp.duration_s = start_s;
  }
}

/// A scenario has an unmetered source only if it is lost, so that follows the trip's incident.
void add_running_source(ScenarioDraft& draft, const Disturbance& disturbance) {
  const double loss_s = disturbance.at_s + draft.draw_value(10.5, 12);
  add_loss(draft, loss_s,
           {.minimum_mw = scale_mw(draft.get_grid(), 60), .unitless_probability = 1});
  draft.end_after_loss(loss_s);
}

ScenarioEvent add_restart(ScenarioDraft& draft, double trip_s, UnitId unit) {
  ScenarioEvent& start = draft.add_event(EventType::unit_start, trip_s + draft.draw_value(11, 16));
  start.unit = unit;
  start.mw = ScenarioDraft::round_value(draft.draw_value(0.5, 1) *
                                        draft.scenario.plant.output_mw[to_index(unit)]);
  start.duration_s = draft.draw_value(5, 15);
  return start;
}

/// The meter freezes before its unit's trip and is silent, until it repeats that reading briefly.
void add_stale_return(ScenarioDraft& draft, double trip_s, UnitId unit) {
  const double start_s = trip_s - draft.draw_value(0.1, 2);
  const double silence_s = draft.draw_value(3, 15);
  for (const auto& [state, duration_s] :
       {std::pair(MeterState::frozen, silence_s + draft.draw_value(0.02, 0.1)),
        std::pair(MeterState::silent, silence_s)}) {
    ScenarioEvent& fault = draft.add_event(EventType::meter_fault, start_s);
    fault.unit = unit;
    fault.meter_state = state;
    fault.duration_s = ScenarioDraft::round_value(duration_s);
  }
}

void add_faulty_meter(ScenarioDraft& draft, const Disturbance& disturbance) {
  using enum MeterState;
  const bool is_tripped_unit =
      disturbance.restart || (disturbance.tripped_unit && draft.draw_bernoulli(0.4));
  if (is_tripped_unit && !disturbance.restart && draft.draw_bernoulli(0.5)) {
    return add_stale_return(draft, disturbance.at_s, *disturbance.tripped_unit);
  }
  const std::vector<UnitId> units = get_remaining_units(draft.scenario);
  const double at_s =
      disturbance.restart
          ? disturbance.restart->at_s + draft.draw_value(-1, *disturbance.restart->duration_s)
          : disturbance.at_s +
                draft.draw_choice({draft.draw_value(-6, 0), draft.draw_value(-6, 0),
                                   draft.draw_value(0, 10), draft.draw_value(10, 16)});
  ScenarioEvent& fault = draft.add_event(EventType::meter_fault, at_s);
  fault.unit =
      is_tripped_unit ? *disturbance.tripped_unit : units.at(draft.random.draw_index(units.size()));
  fault.meter_state = draft.draw_choice({silent, frozen, false_trip, gain, gain});
  if (fault.meter_state == gain) {
    fault.magnitude = draft.draw_choice({draft.draw_value(0, 2), draft.draw_value(0.85, 1.15)});
  }
  if (draft.draw_bernoulli(0.5)) {
    fault.duration_s = draft.draw_choice({draft.draw_value(0.02, 0.5), draft.draw_value(0.5, 8)});
  }
}

/// A gap needs a trip or a line fault, and a faulty meter needs neither.
Disturbance add_disturbance(ScenarioDraft& draft, const std::vector<Condition>& conditions) {
  Disturbance disturbance{draft.draw_value(6, 8)};
  const bool needs_trip = std::ranges::any_of(conditions, [](Condition condition) {
    return condition != Condition::gap && condition != Condition::meter;
  });
  if (needs_trip || draft.draw_bernoulli(0.65)) {
    const double minimum_mw = draft.draw_choice({0.0, scale_mw(draft.get_grid(), relief_loss_mw)});
    add_loss(draft, disturbance.at_s, {.minimum_mw = minimum_mw, .unitless_probability = 0});
    draft.end_after_loss(disturbance.at_s);
    if (const ScenarioEvent& loss = draft.scenario.events.back();
        loss.type == EventType::unit_trip) {
      disturbance.tripped_unit = loss.unit;
    }
  } else if (conditions.front() == Condition::gap && draft.draw_bernoulli(0.6)) {
    add_short_circuit(draft, disturbance.at_s, draft.draw_bus());
  } else if (conditions.front() == Condition::gap) {
    add_line_fault(draft, disturbance.at_s);
  }
  return disturbance;
}

}  // namespace

void draw_faulty_inputs(ScenarioDraft& draft) {
  using enum Condition;
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  std::vector conditions{gap, gap, gap, meter, meter, meter, late_relays, running_source, restart};
  draft.random.shuffle(conditions);
  conditions.resize(draft.draw_count(1, 2));
  std::ranges::sort(conditions);
  conditions.erase(std::unique(conditions.begin(), conditions.end()), conditions.end());
  Disturbance disturbance = add_disturbance(draft, conditions);
  std::string& family = draft.scenario.family;
  for (const Condition condition : conditions) {
    family.append(family.empty() ? "" : ":").append(condition_names.at(to_index(condition)));
    if (condition == gap) {
      add_concentrator_gap(draft, disturbance, conditions.back() != late_relays);
    } else if (condition == late_relays) {
      add_late_relays(draft, disturbance);
    } else if (condition == running_source) {
      add_running_source(draft, disturbance);
    } else if (condition == meter) {
      add_faulty_meter(draft, disturbance);
    } else if (disturbance.tripped_unit) {
      disturbance.restart = add_restart(draft, disturbance.at_s, *disturbance.tripped_unit);
    }
  }
  for (const ScenarioEvent& event : draft.scenario.events) {
    draft.scenario.duration_s =
        std::max(draft.scenario.duration_s,
                 std::ceil(event.at_s + event.duration_s.value_or(0) + observation_s));
  }
}

}  // namespace zomara

#include "sim/sweep/imitations_profile.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/sweep/round_events.hpp"

namespace zomara {
namespace {

/// Returns the bus of the unit.
BusId add_largest_trip(ScenarioDraft& draft, double at_s) {
  add_largest_trips(draft, at_s, 0, 1);
  return draft.get_grid()[draft.scenario.events.back().unit].bus;
}

/// `low_mw` and `high_mw` are for the built-in grid. Returns the event.
ScenarioEvent& add_source_loss(ScenarioDraft& draft, double at_s, double low_mw, double high_mw) {
  add_loss(draft, at_s,
           {scale_mw(draft.get_grid(), low_mw), scale_mw(draft.get_grid(), high_mw), 1});
  draft.end_after_loss(at_s);
  return draft.scenario.events.back();
}

BusId draw_power_station(ScenarioDraft& draft) {
  const std::vector<UnitId> units = get_remaining_units(draft.scenario);
  return draft.get_grid()[units[draft.random.draw_index(units.size())]].bus;
}

void add_two_close_trips(ScenarioDraft& draft, double start_s) {
  add_largest_trips(draft, start_s, draft.draw_value(0, 0.25), 2);
}

void add_loss_behind_trip(ScenarioDraft& draft, double start_s) {
  add_largest_trip(draft, start_s);
  add_source_loss(draft, start_s + draft.draw_value(0, 0.4), 12, 45);
}

void add_loss_at_power_station(ScenarioDraft& draft, double start_s) {
  const BusId bus = draw_power_station(draft);
  add_source_loss(draft, start_s, 20, 120).substation = bus;
}

void add_loss_in_power_station_fault(ScenarioDraft& draft, double start_s) {
  const BusId bus = draw_power_station(draft);
  add_line_fault(draft, start_s).substation = bus;
  add_source_loss(draft, start_s, 40, 170);
}

void add_trip_at_drifting_bus(ScenarioDraft& draft, double start_s) {
  const BusId bus = add_largest_trip(draft, start_s);
  if (std::ranges::count(draft.get_grid().substations, bus, &Substation::bus) == 0) {
    return;
  }
  ScenarioEvent& fault = draft.add_event(EventType::sensor_fault, draft.draw_value(0, start_s));
  fault.relays.text = "substation:" + escape_selector_name(draft.get_grid()[bus].name);
  fault.state = SensorState::drifting;
  fault.magnitude = draft.draw_choice({-0.2, -0.05, 0.05, 0.2});
}

void add_switching_in_oscillation(ScenarioDraft& draft, double start_s) {
  ScenarioEvent& oscillation = draft.add_event(EventType::forced_oscillation, 0);
  oscillation.substation = draft.draw_bus();
  oscillation.amplitude_hz = draft.draw_value(0.04, 0.1);
  oscillation.period_s = draft.draw_value(0.7, 5);
  oscillation.duration_s = 20;
  add_line_fault(draft, start_s + 4);
  ScenarioEvent& step = draft.add_event(EventType::load_step, start_s + draft.draw_value(3, 8));
  step.substation = draft.draw_bus();
  step.mw = get_max_switching_mw(draft.get_grid());
  draft.scenario.duration_s = 18;
}

void add_loss_without_reports(ScenarioDraft& draft, double start_s) {
  if (const std::size_t budget = get_fault_budget(draft.get_grid()); budget > 0) {
    ScenarioEvent& isolation =
        draft.add_event(EventType::isolate, start_s - draft.draw_value(0, 1));
    isolation.relays.text = fmt::format("rank:1-{}", budget);
    isolation.direction = IsolationDirection::outbound;
  }
  add_round_loss(draft, start_s);
}

/// The new ranking is active by the loss, and nobody can read the cheapest breakers.
void add_loss_with_unread_breakers(ScenarioDraft& draft, double start_s) {
  const Grid& grid = draft.get_grid();
  const Substation& substation = grid[draft.draw_feeder().substation];
  if (substation.feeders.size() > get_fault_budget(grid)) {
    return add_loss_without_reports(draft, start_s);
  }
  const std::string relays = "substation:" + escape_selector_name(substation.name);
  draft.add_event(EventType::set_price, 0).relays.text = relays;
  const double loss_s = start_s + 36;
  draft.add_event(EventType::isolate, loss_s - draft.draw_value(0, 3)).relays.text = relays;
  add_round_loss(draft, loss_s);
}

}  // namespace

void draw_imitation(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  draw_family(draft, {{"two_close_trips", add_two_close_trips},
                      {"loss_behind_trip", add_loss_behind_trip},
                      {"loss_at_power_station", add_loss_at_power_station},
                      {"loss_in_power_station_fault", add_loss_in_power_station_fault},
                      {"trip_at_drifting_bus", add_trip_at_drifting_bus},
                      {"switching_in_oscillation", add_switching_in_oscillation},
                      {"loss_without_reports", add_loss_without_reports},
                      {"unread_breakers", add_loss_with_unread_breakers}});
}

}  // namespace zomara

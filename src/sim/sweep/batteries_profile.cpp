#include "sim/sweep/batteries_profile.hpp"

#include "common/core/battery.hpp"
#include "common/core/meter_link.hpp"
#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

std::vector<UnitId> list_online_batteries(const ScenarioDraft& draft) {
  std::vector<UnitId> batteries;
  const UnitOutputs outputs_mw = draft.scenario.plant.get_unit_outputs();
  for (std::size_t index = 0; index < outputs_mw.size(); ++index) {
    const auto is_trip = [index](const ScenarioEvent& event) {
      return event.type == EventType::unit_trip && to_index(event.unit) == index;
    };
    if (outputs_mw[index] && std::ranges::none_of(draft.scenario.events, is_trip) &&
        draft.get_grid().units[index].control == UnitControl::relief) {
      batteries.push_back(to_id<UnitId>(index));
    }
  }
  return batteries;
}

/// Half of the losses are small enough for batteries to cover them. Returns the loss's MW.
double add_battery_loss(ScenarioDraft& draft, double loss_s) {
  const Grid& grid = draft.get_grid();
  const LossDistribution distribution = draft.draw_choice<LossDistribution>(
      {{scale_mw(grid, 15), scale_mw(grid, 50)}, {scale_mw(grid, 50)}});
  const double mw = add_loss(draft, loss_s, distribution);
  draft.end_after_loss(loss_s);
  return mw;
}

/// Adds an event for one battery: before the loss, while the battery responds, or afterwards.
/// Returns null if there is no battery.
ScenarioEvent* add_battery_event(ScenarioDraft& draft, EventType type, double loss_s) {
  const std::vector<UnitId> batteries = list_online_batteries(draft);
  if (batteries.empty()) {
    return nullptr;
  }
  const double offset_s = draft.draw_choice(
      {draft.draw_value(-2, 0), draft.draw_value(0, 0.5), draft.draw_value(0.5, 5)});
  ScenarioEvent& event = draft.add_event(type, loss_s + offset_s);
  event.unit = batteries[draft.random.draw_index(batteries.size())];
  draft.end_after_loss(std::max(loss_s, event.at_s));
  return &event;
}

void fail_relays(ScenarioDraft& draft, double loss_s) {
  add_incident_relay_faults(draft, loss_s, add_battery_loss(draft, loss_s));
  add_incident_server_faults(draft, loss_s);
}

void cut_off_cheapest(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  const std::size_t count = draft.draw_count(1, get_fault_budget(draft.get_grid()));
  draft.add_event(EventType::isolate, loss_s - draft.draw_value(0, 2)).relays.text =
      "rank:1-" + std::to_string(count);
}

void add_second_loss(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  add_battery_loss(draft, loss_s + draft.draw_choice({2.0, draft.draw_value(0.3, 20)}));
  add_lossy_network(draft, 0);
}

void fail_control(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  if (ScenarioEvent* fault = add_battery_event(draft, EventType::control_fault, loss_s)) {
    fault->magnitude = draft.draw_choice({0.0, draft.draw_value(0.1, 0.9), 1.0});
    fault->delay_ms = fault->magnitude == 1 ? draft.draw_value(50, 2000) : 0;
  }
}

void fail_meter(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  if (ScenarioEvent* fault = add_battery_event(draft, EventType::meter_fault, loss_s)) {
    using enum MeterState;
    fault->meter_state = draft.draw_choice({silent, frozen, false_trip, gain});
    fault->magnitude = draft.draw_choice({draft.draw_value(0, 0.9), draft.draw_value(1.1, 2)});
  }
}

void fail_link(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  if (ScenarioEvent* fault = add_battery_event(draft, EventType::isolate, loss_s)) {
    const Grid& grid = draft.get_grid();
    const std::vector<FeederId> relays = list_link_relays(grid, fault->unit);
    const Feeder& feeder = relays.empty() ? draft.draw_feeder() : grid[relays.front()];
    fault->relays.text = "substation:" + grid[feeder.bus].name;
    using enum IsolationDirection;
    fault->direction = draft.draw_choice({both, inbound, outbound});
  }
}

void trip_battery(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  const std::vector<UnitId> batteries = list_online_batteries(draft);
  const double trip_s = loss_s + draft.draw_value(0.5, 5);
  if (!batteries.empty()) {
    draft.add_event(EventType::unit_trip, trip_s).unit = batteries.front();
    draft.end_after_loss(trip_s);
  }
}

/// The smallest battery starts with energy for 10 to 70 s at its full output.
void drain_battery(ScenarioDraft& draft, double loss_s) {
  add_battery_loss(draft, loss_s);
  double share_per_s = 0;
  for (const UnitId unit : list_online_batteries(draft)) {
    const Unit& battery = draft.get_grid()[unit];
    share_per_s = std::max(share_per_s, battery.max_mw / 3600 / battery.energy_mwh);
  }
  draft.scenario.plant.state_of_charge =
      std::min(1.0, ScenarioDraft::round_value(0.02 + share_per_s * draft.draw_value(10, 70)));
  draft.scenario.duration_s += to_seconds(min_relief_duration);
}

void lose_network(ScenarioDraft& draft, double loss_s) {
  add_loss(draft, loss_s, {.minimum_mw = get_blackout_loss_mw(draft.get_grid())});
  draft.end_after_loss(loss_s);
  add_blackout(draft, loss_s - draft.draw_value(0.01, 0.5));
}

}  // namespace

void draw_batteries(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  const ScenarioFamily relays{"relays", fail_relays};
  const ScenarioFamily control{"control", fail_control};
  draw_family(draft, {relays,
                      relays,
                      relays,
                      control,
                      control,
                      {"cut_off", cut_off_cheapest},
                      {"second", add_second_loss},
                      {"meter", fail_meter},
                      {"link", fail_link},
                      {"trip", trip_battery},
                      {"empty", drain_battery},
                      {"blackout", lose_network}});
}

}  // namespace zomara

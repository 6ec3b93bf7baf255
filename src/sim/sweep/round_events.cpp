#include "sim/sweep/round_events.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

ScenarioEvent& add_round_fault(ScenarioDraft& draft, Role role, double at_s, double loss_s) {
  ScenarioEvent& event = add_node_fault(draft, role, at_s);
  if (draft.draw_bernoulli(0.6)) {
    const double delay_s =
        draft.draw_choice({-2.0, -1.0, -0.1, 0.0, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 3.0, 5.0, 8.0});
    event.duration_s = ScenarioDraft::round_value(std::max(0.1, loss_s + delay_s - event.at_s));
  }
  return event;
}

}  // namespace

double add_round_loss(ScenarioDraft& draft, double at_s, double minimum_mw) {
  const auto get_output_mw = [&](UnitId unit) {
    return draft.scenario.plant.output_mw[to_index(unit)];
  };
  draft.end_after_loss(at_s);
  std::vector<UnitId> units = get_remaining_units(draft.scenario);
  std::erase_if(units, [&](UnitId unit) { return get_output_mw(unit) < minimum_mw; });
  if (units.size() > 1 && draft.draw_bernoulli(0.7)) {
    const UnitId unit = draft.draw_bernoulli(0.3) ? std::ranges::max(units, {}, get_output_mw)
                                                  : units[draft.random.draw_index(units.size())];
    draft.add_event(EventType::unit_trip, at_s).unit = unit;
    return get_output_mw(unit);
  }
  ScenarioEvent& loss = draft.add_event(EventType::generation_loss, at_s);
  const double reference_mw =
      draft.draw_choice({5, 8, 10, 12, 15, 20, 25, 30, 40, 50, 60, 80, 100, 120, 150, 170});
  loss.substation = draft.draw_bus();
  const double loss_mw = std::max(minimum_mw, scale_mw(draft.get_grid(), reference_mw));
  loss.mw = ScenarioDraft::round_value(std::min(loss_mw, get_generation_mw(draft.scenario) / 2));
  return loss.mw;
}

double draw_fault_offset_s(ScenarioDraft& draft) {
  return draft.draw_choice(
      {-5.0, -2.0, -1.0, -0.5, -0.1, -0.02, 0.0, 0.0, 0.0, 0.0, 0.02, 0.05, 0.1, 0.2});
}

void add_faults(ScenarioDraft& draft, double loss_s, double loss_mw, double fault_s) {
  const RelayGroupDistribution distribution{
      .random_probability = 0.3, .cheapest_probability = 0.35, .boundary_probability = 0.2};
  for (const std::string& group : draw_relay_groups(draft, loss_mw, distribution)) {
    add_round_fault(draft, Role::relay, fault_s, loss_s).relays.text = group;
  }
  if (draft.draw_bernoulli(0.5)) {
    const double server_fault_s = loss_s + draw_fault_offset_s(draft);
    for (const Role role : server_roles) {
      add_round_fault(draft, role, server_fault_s, loss_s);
    }
    const double network_s = draft.draw_choice({0.0, loss_s - 1, loss_s});
    add_worst_network(draft, network_s);
    add_report_storm(draft, network_s);
  }
}

void add_loss_with_faults(ScenarioDraft& draft, double loss_s, double fault_s) {
  add_faults(draft, loss_s, add_round_loss(draft, loss_s), fault_s);
}

void add_loss_with_faults(ScenarioDraft& draft, double loss_s) {
  add_loss_with_faults(draft, loss_s, loss_s + draw_fault_offset_s(draft));
}

void add_largest_trips(ScenarioDraft& draft, double start_s, double interval_s, std::size_t count) {
  std::vector<UnitId> units = get_remaining_units(draft.scenario);
  const std::vector<double>& output_mw = draft.scenario.plant.output_mw;
  std::ranges::stable_sort(units, std::greater(),
                           [&](UnitId unit) { return output_mw[to_index(unit)]; });
  for (std::size_t index = 0; index < std::min(count, (units.size() + 2) / 3); ++index) {
    const double trip_s = start_s + static_cast<double>(index) * interval_s;
    draft.add_event(EventType::unit_trip, trip_s).unit = units[index];
    draft.end_after_loss(trip_s);
  }
}

void add_unit_start(ScenarioDraft& draft, double at_s) {
  // Without the unit, generation must still exceed any loss.
  const double max_mw = get_generation_mw(draft.scenario) - get_largest_unit_mw(draft.get_grid());
  std::vector<UnitId> units = get_remaining_units(draft.scenario);
  std::erase_if(
      units, [&](UnitId unit) { return draft.scenario.plant.output_mw[to_index(unit)] >= max_mw; });
  if (units.size() > 1) {
    ScenarioEvent& start = draft.add_event(EventType::unit_start, at_s);
    start.unit = units[draft.random.draw_index(units.size())];
    start.mw = std::exchange(draft.scenario.plant.output_mw[to_index(start.unit)], 0);
    std::erase(draft.scenario.plant.idle_units, start.unit);
    start.duration_s = draft.draw_choice({2, 5, 10});
  }
}

void add_cheapest_load_ramp(ScenarioDraft& draft, double at_s, double duration_s, double factor) {
  constexpr double ramped_share = 0.28;
  const double available_share =
      get_headroom_mw(draft.scenario) / 2 / (ramped_share * get_generation_mw(draft.scenario));
  ScenarioEvent& ramp = draft.add_event(EventType::load_ramp, at_s);
  ramp.relays.text =
      fmt::format("rank:1-{:.0f}", std::ceil(ramped_share * draft.get_grid().feeders.size()));
  ramp.factor = ScenarioDraft::round_value(std::min(factor, 1 + available_share));
  ramp.duration_s = duration_s;
}

void add_round_manual_shed(ScenarioDraft& draft, double at_s) {
  draft.add_event(EventType::manual_shed, at_s).mw =
      ScenarioDraft::round_value(scale_mw(draft.get_grid(), draft.draw_choice({5, 10, 20, 40})));
}

void add_round_line_fault(ScenarioDraft& draft, double at_s) {
  ScenarioEvent& sag = draft.add_event(EventType::voltage_sag, at_s);
  sag.substation = draft.draw_bus();
  sag.voltage_pu = draft.draw_choice({0.0, 0.2, 0.5, 0.7, 0.9});
  sag.phase_deg = draft.draw_choice({-30, -20, -10, -5, 0, 10, 20, 30});
  sag.duration_s = draft.draw_choice({0.08, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0});
}

}  // namespace zomara

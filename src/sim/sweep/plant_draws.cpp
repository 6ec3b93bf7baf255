#include "sim/sweep/plant_draws.hpp"

#include <algorithm>
#include <numeric>

#include <fmt/core.h>

#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

bool has_unit_event(const Scenario& scenario, std::size_t unit) {
  return std::ranges::any_of(scenario.events, [unit](const ScenarioEvent& event) {
    return event.type == EventType::unit_trip && to_index(event.unit) == unit;
  });
}

/// The `max_mw` of an imported slack unit may be far above any output that the network carries.
double get_max_output_mw(const Grid& grid, std::size_t unit) {
  return std::min(grid.units[unit].max_mw, get_largest_unit_mw(grid));
}

/// Draws a unit that no event names yet and that can produce `minimum_mw`.
std::optional<std::size_t> draw_unused_unit(ScenarioDraft& draft, double minimum_mw) {
  std::vector<std::size_t> units;
  for (std::size_t unit = 0; unit < draft.get_grid().units.size(); ++unit) {
    const double max_mw = get_max_output_mw(draft.get_grid(), unit);
    if (max_mw > 0 && max_mw >= minimum_mw && !has_unit_event(draft.scenario, unit)) {
      units.push_back(unit);
    }
  }
  if (units.empty()) {
    return std::nullopt;
  }
  return units[draft.random.draw_index(units.size())];
}

bool has_other_online_machine(const Scenario& scenario, std::size_t tripped_unit) {
  return std::ranges::any_of(get_remaining_units(scenario), [&](UnitId unit) {
    return to_index(unit) != tripped_unit && (*scenario.grid)[unit].is_synchronous();
  });
}

double add_unitless_loss(ScenarioDraft& draft, double at_s, const LossDistribution& distribution) {
  const double maximum_mw =
      std::min(distribution.maximum_mw, get_largest_unit_mw(draft.get_grid()));
  const double minimum_mw =
      std::max(distribution.minimum_mw, scale_mw(draft.get_grid(), optional_loss_mw));
  ScenarioEvent& event = draft.add_event(EventType::generation_loss, at_s);
  event.substation = draft.draw_bus();
  event.mw =
      std::min(draft.draw_value(minimum_mw, maximum_mw), get_generation_mw(draft.scenario) / 2);
  return event.mw;
}

/// Returns the output that the unit has reached at `trip_s`.
double add_recent_start(ScenarioDraft& draft, std::size_t unit, double target_mw, double trip_s) {
  ScenarioEvent& event = draft.add_event(EventType::unit_start,
                                         trip_s - draft.draw_value(0.5, std::min(trip_s, 20.0)));
  event.unit = to_id<UnitId>(unit);
  event.mw = std::min(target_mw, get_generation_mw(draft.scenario) / 2);
  event.duration_s = draft.draw_value(2, 20);
  return event.mw * std::min(1.0, (trip_s - event.at_s) / *event.duration_s);
}

std::string draw_load_selector(ScenarioDraft& draft) {
  const std::size_t relay_count = draft.get_grid().feeders.size();
  const std::size_t count = draft.draw_count(1, relay_count / 3);
  const std::size_t first_rank = draft.draw_count(1, relay_count / 3);
  const Feeder& feeder = draft.draw_feeder();
  return draft.draw_choice({fmt::format("rank:1-{}", count),
                            fmt::format("rank:{}-{}", first_rank, first_rank + count - 1),
                            fmt::format("random:{}", count),
                            "substation:" + escape_selector_name(draft.get_grid()[feeder.bus].name),
                            "tariff:" + escape_selector_name(feeder.tariff)});
}

double estimate_selected_mw(const Scenario& scenario, const std::string& text) {
  const Grid& grid = *scenario.grid;
  const RelaySelector selector = parse_relay_selector(text, grid);
  return get_generation_mw(scenario) * (selector.count + selector.feeders.size()) /
         grid.feeders.size();
}

}  // namespace

double get_largest_unit_mw(const Grid& grid) {
  double largest_mw = 0;
  for (const Dispatch& dispatch : grid.dispatches) {
    largest_mw = std::max(largest_mw, std::ranges::max(dispatch.output_mw));
  }
  return largest_mw;
}

double get_blackout_loss_mw(const Grid& grid) {
  // The 2 MW above the promised 40 allow for dispatch following the load.
  constexpr double promised_mw = 42;
  return std::max(scale_mw(grid, promised_mw),
                  std::min(promised_mw, 0.7 * get_largest_unit_mw(grid)));
}

double get_max_switching_mw(const Grid& grid) {
  return std::min(max_switching_mw, ScenarioDraft::round_value(scale_mw(grid, max_switching_mw)));
}

double get_kinetic_energy_mw_s(const Scenario& scenario) {
  const UnitOutputs outputs = scenario.plant.get_unit_outputs();
  double energy_mw_s = 0;
  for (std::size_t unit = 0; unit < outputs.size(); ++unit) {
    energy_mw_s += outputs[unit] ? scenario.grid->units[unit].get_kinetic_energy_mw_s() : 0;
  }
  return energy_mw_s;
}

double get_generation_mw(const Scenario& scenario) {
  return std::accumulate(scenario.plant.output_mw.begin(), scenario.plant.output_mw.end(), 0.0);
}

double scale_mw(const Grid& grid, double reference_mw) {
  constexpr double reference_largest_unit_mw = 170;
  return reference_mw / reference_largest_unit_mw * get_largest_unit_mw(grid);
}

std::vector<UnitId> get_remaining_units(const Scenario& scenario) {
  std::vector<UnitId> units;
  for (std::size_t unit = 0; unit < scenario.plant.output_mw.size(); ++unit) {
    if (scenario.plant.output_mw[unit] > 0 && !has_unit_event(scenario, unit)) {
      units.push_back(to_id<UnitId>(unit));
    }
  }
  return units;
}

double get_headroom_mw(const Scenario& scenario) {
  double headroom_mw = 0;
  for (const UnitId unit : get_remaining_units(scenario)) {
    if ((*scenario.grid)[unit].kind != UnitKind::inverter) {
      headroom_mw += (*scenario.grid)[unit].max_mw - scenario.plant.output_mw[to_index(unit)];
    }
  }
  return headroom_mw;
}

void set_dispatch(Scenario& scenario, const Dispatch& dispatch) {
  scenario.dispatch = dispatch.name;
  scenario.plant.output_mw = dispatch.output_mw;
  scenario.plant.idle_units = dispatch.idle_units;
}

void draw_dispatch(ScenarioDraft& draft, double change_probability) {
  const Grid& grid = draft.get_grid();
  const Dispatch& dispatch = grid.dispatches[draft.random.draw_index(grid.dispatches.size())];
  std::vector<double>& output_mw = draft.scenario.plant.output_mw;
  set_dispatch(draft.scenario, dispatch);
  const double minimum_generation_mw = 0.75 * get_generation_mw(draft.scenario);
  const double minimum_energy_mw_s = 0.6 * get_kinetic_energy_mw_s(draft.scenario);
  do {
    output_mw = dispatch.output_mw;
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      const bool was_online = output_mw[unit] != 0;
      if (was_online == draft.draw_bernoulli(change_probability)) {
        output_mw[unit] = 0;
      } else if (!was_online || draft.draw_bernoulli(change_probability)) {
        output_mw[unit] = draft.draw_value(0.3, 1) * get_max_output_mw(grid, unit);
      }
    }
  } while (get_generation_mw(draft.scenario) < minimum_generation_mw ||
           get_kinetic_energy_mw_s(draft.scenario) < minimum_energy_mw_s);
}

void set_if_default(PlantSettings& plant, double PlantSettings::*setting, double value) {
  if (plant.*setting == PlantSettings().*setting) {
    plant.*setting = value;
  }
}

void draw_plant_settings(ScenarioDraft& draft) {
  PlantSettings& plant = draft.scenario.plant;
  set_if_default(plant, &PlantSettings::frequency_noise_hz, draft.draw_value(0.5, 3) / 1000);
  set_if_default(plant, &PlantSettings::load_voltage_exponent, draft.draw_value(0.5, 2));
  set_if_default(
      plant, &PlantSettings::voltage_noise_pu,
      draft.draw_choice({0.0, 1.0, draft.draw_value(0, 1), draft.draw_value(0, 1)}) / 1000);
}

double add_loss(ScenarioDraft& draft, double at_s, const LossDistribution& distribution) {
  const std::optional<std::size_t> unit = draw_unused_unit(draft, distribution.minimum_mw);
  if (draft.draw_bernoulli(distribution.unitless_probability) || !unit ||
      !has_other_online_machine(draft.scenario, *unit)) {
    return add_unitless_loss(draft, at_s, distribution);
  }
  draft.add_event(EventType::unit_trip, at_s).unit = to_id<UnitId>(*unit);
  std::vector<double>& output_mw = draft.scenario.plant.output_mw;
  const double max_mw =
      std::min(get_max_output_mw(draft.get_grid(), *unit), distribution.maximum_mw);
  const double minimum_mw = std::max(distribution.minimum_mw, 0.1 * max_mw);
  double mw = output_mw[*unit] >= minimum_mw ? output_mw[*unit] : max_mw;
  if (draft.draw_bernoulli(0.5)) {
    mw = std::min(draft.draw_value(minimum_mw, max_mw), max_mw);
  }
  if (draft.draw_bernoulli(distribution.recent_start_probability)) {
    output_mw[*unit] = 0;
    std::erase(draft.scenario.plant.idle_units, to_id<UnitId>(*unit));
    return add_recent_start(draft, *unit, mw, at_s);
  }
  output_mw[*unit] = mw;
  const std::optional<std::size_t> look_alike = draw_unused_unit(draft, mw);
  if (look_alike && draft.draw_bernoulli(distribution.look_alike_probability)) {
    output_mw[*look_alike] = mw * draft.draw_value(0.8, 1);
  }
  return mw;
}

void add_load_swings(ScenarioDraft& draft, double start_s, double end_s, bool is_reversed) {
  // Load beyond the units' capacity would be a deficit with no loss to judge it by.
  double available_mw = get_headroom_mw(draft.scenario) / 2;
  for (std::size_t count = draft.draw_count(2, 4); count > 0; --count) {
    ScenarioEvent& ramp = draft.add_event(EventType::load_ramp, draft.draw_value(start_s, end_s));
    ramp.relays.text = draw_load_selector(draft);
    const double selected_mw = estimate_selected_mw(draft.scenario, ramp.relays.text);
    const double factor = draft.draw_choice({0.7, 1.3, draft.draw_value(0.7, 1.3)});
    ramp.factor = ScenarioDraft::round_value(std::min(factor, 1 + available_mw / selected_mw));
    ramp.duration_s = draft.draw_value(30, 120);
    available_mw = std::max(0.0, available_mw - std::max(0.0, ramp.factor - 1) * selected_mw);
    if (is_reversed) {
      ScenarioEvent reversal = ramp;
      reversal.at_s = ScenarioDraft::round_value(ramp.at_s + *ramp.duration_s);
      reversal.factor = ScenarioDraft::round_value(1 / ramp.factor);
      draft.scenario.events.push_back(reversal);
    }
  }
}

void add_exporting_feeders(ScenarioDraft& draft, double end_s) {
  ScenarioEvent& ramp = draft.add_event(EventType::load_ramp, 0);
  ramp.relays.text =
      fmt::format("random:{}", draft.draw_count(1, draft.get_grid().feeders.size() / 20));
  ramp.factor = draft.draw_value(-1, -0.1);
  ramp.duration_s = ScenarioDraft::round_value(end_s);
}

ScenarioEvent& add_line_fault(ScenarioDraft& draft, double at_s) {
  const double duration_s = draft.draw_value(0.06, 0.4);
  ScenarioEvent& sag =
      draft.add_event(EventType::voltage_sag, at_s - draft.draw_value(0, duration_s));
  sag.substation = draft.draw_bus();
  sag.voltage_pu = draft.draw_value(0.2, 0.95);
  sag.phase_deg = draft.draw_value(-30, 30);
  sag.duration_s = duration_s;
  return sag;
}

}  // namespace zomara

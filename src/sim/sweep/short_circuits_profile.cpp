#include "sim/sweep/short_circuits_profile.hpp"

#include <algorithm>

#include "sim/plant/network_state.hpp"
#include "sim/sweep/network_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// With no loss, the run lasts this long after the last event. That covers the fleet's longest
/// hold.
constexpr double observation_s = 8;

/// Returns a line whose opening splits nothing. A radial grid has none.
std::optional<std::size_t> draw_meshed_line(ScenarioDraft& draft) {
  std::vector<std::size_t> lines;
  for (std::size_t line = 0; line < draft.get_grid().lines.size(); ++line) {
    if (find_islands(draft.get_grid(), {line}).get_count() == 1) {
      lines.push_back(line);
    }
  }
  return lines.empty() ? std::nullopt : std::optional(lines[draft.random.draw_index(lines.size())]);
}

void finish_without_loss(ScenarioDraft& draft, double start_s) {
  const double last_s = std::ranges::max(draft.scenario.events, {}, &ScenarioEvent::at_s).at_s;
  draft.scenario.duration_s = std::ceil(last_s + observation_s);
  add_wide_area_conditions(draft, start_s, 0);
  add_meter_fault(draft, start_s);
}

/// The fault clears and no line opens, as on a feeder or on one of two parallel circuits.
void add_bus_fault(ScenarioDraft& draft, double start_s) {
  add_short_circuit(draft, start_s, draft.draw_bus());
  finish_without_loss(draft, start_s);
}

void add_cleared_line_fault(ScenarioDraft& draft, double start_s) {
  const std::optional<std::size_t> line = draw_meshed_line(draft);
  if (!line) {
    return add_bus_fault(draft, start_s);
  }
  add_faulted_line(draft, start_s, *line);
  finish_without_loss(draft, start_s);
}

/// In 40% of the draws the fault is permanent, so the line opens again.
void add_reclosing(ScenarioDraft& draft, double start_s) {
  const std::optional<std::size_t> line = draw_meshed_line(draft);
  if (!line) {
    return add_bus_fault(draft, start_s);
  }
  const double clearing_s = add_faulted_line(draft, start_s, *line);
  const double dead_time_s = draft.draw_choice({draft.draw_value(0.3, 1), draft.draw_value(1, 3)});
  const double closing_s = draft.add_event(EventType::line_close, clearing_s + dead_time_s).at_s;
  draft.scenario.events.back().line = *line;
  if (draft.draw_bernoulli(0.4)) {
    ScenarioEvent fault = draft.scenario.events.front();
    fault.at_s = closing_s;
    fault.duration_s = draft.draw_value(0.06, 0.1);
    draft.scenario.events.push_back(fault);
    draft.add_event(EventType::line_trip, closing_s + *fault.duration_s).line = *line;
  }
  finish_without_loss(draft, start_s);
}

void add_line_opening(ScenarioDraft& draft, double start_s) {
  const std::optional<std::size_t> line = draw_meshed_line(draft);
  if (!line) {
    return add_bus_fault(draft, start_s);
  }
  draft.add_event(EventType::line_trip, start_s).line = *line;
  if (draft.draw_bernoulli(0.4)) {
    draft.add_event(EventType::line_close, start_s + draft.draw_value(0.3, 4)).line = *line;
  }
  finish_without_loss(draft, start_s);
}

bool are_adjacent(const Grid& grid, BusId first, BusId second) {
  return first == second || std::ranges::any_of(grid.lines, [&](const Line& line) {
           return std::minmax(line.from_bus, line.to_bus) == std::minmax(first, second);
         });
}

/// A fault at one of `units`, which all trip within 20 ms of its clearing. At least one machine
/// stays online.
void add_trips_at_clearing(ScenarioDraft& draft, double start_s, const std::vector<UnitId>& units) {
  const Grid& grid = draft.get_grid();
  const BusId bus = grid[units[draft.random.draw_index(units.size())]].bus;
  const double clearing_s = start_s + add_short_circuit(draft, start_s, bus).duration_s.value();
  double loss_mw = 0;
  for (const UnitId unit : units) {
    const auto is_other_machine = [&](UnitId id) {
      return id != unit && grid[id].is_synchronous();
    };
    if (std::ranges::any_of(get_remaining_units(draft.scenario), is_other_machine)) {
      const double delay_s = draft.draw_choice({0.0, draft.draw_value(0, 0.02)});
      draft.add_event(EventType::unit_trip, clearing_s + delay_s).unit = unit;
      loss_mw += draft.scenario.plant.output_mw[to_index(unit)];
    }
  }
  draft.end_after_loss(clearing_s + 0.02);
  add_wide_area_conditions(draft, start_s, loss_mw);
  add_meter_fault(draft, start_s);
}

void add_unit_fault(ScenarioDraft& draft, double start_s) {
  const std::vector<UnitId> units = get_remaining_units(draft.scenario);
  add_trips_at_clearing(draft, start_s, {units.at(draft.random.draw_index(units.size()))});
}

/// A station is the units at one bus and at the buses next to it. One with several is preferred.
void add_station_fault(ScenarioDraft& draft, double start_s) {
  const Grid& grid = draft.get_grid();
  std::vector<UnitId> units = get_remaining_units(draft.scenario);
  draft.random.shuffle(units);
  std::vector<UnitId> station;
  for (auto unit = units.begin(); unit != units.end() && station.size() < 2; ++unit) {
    station = units;
    std::erase_if(station,
                  [&](UnitId id) { return !are_adjacent(grid, grid[*unit].bus, grid[id].bus); });
  }
  add_trips_at_clearing(draft, start_s, station);
}

}  // namespace

void draw_short_circuits(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  draw_family(draft, {{"bus_fault", add_bus_fault},
                      {"line_fault", add_cleared_line_fault},
                      {"reclosing", add_reclosing},
                      {"line_opening", add_line_opening},
                      {"unit_trip", add_unit_fault},
                      {"station_trip", add_station_fault}});
}

}  // namespace zomara

#include "sim/scenario/event_parser.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include <fmt/format.h>

#include "common/core/error.hpp"
#include "sim/scenario/relay_selection.hpp"
#include "sim/scenario/schema.hpp"

namespace zomara {
namespace {

class EventReader {
 public:
  EventReader(const TomlTable& table, const Scenario& scenario, ScenarioEvent& event)
      : table_(table), scenario_(scenario), event_(event) {}

  void visit_unit() { event_.unit = read_name<UnitId>("unit", scenario_.grid->units); }

  void visit_substation() {
    event_.substation = read_name<BusId>("substation", scenario_.grid->buses);
  }

  void visit_line() { event_.line = read_name<std::size_t>("line", scenario_.grid->lines); }

  void visit_relays() {
    const std::string text = table_.get_string("relays");
    try {
      event_.relays = parse_relay_selector(text, *scenario_.grid);
    } catch (const InputError& error) {
      table_.throw_error("relays", error.what());
    }
  }

  void visit_relays_or_nodes() {
    for (const std::string& text : table_.get_strings("nodes")) {
      try {
        event_.nodes.push_back(parse_node_selector(text, scenario_.server_counts));
      } catch (const InputError& error) {
        table_.throw_error("nodes", error.what());
      }
    }
    if (table_.contains("relays")) {
      visit_relays();
    } else if (event_.nodes.empty()) {
      table_.throw_error("nodes", R"(missing key "relays", or "nodes" with at least one node)");
    }
  }

  void visit_ramp_duration() {
    event_.duration_s = table_.get_number("duration_s", {0, max_scenario_duration_s});
  }

  void visit_fault_duration() {
    if (table_.contains("duration_s")) {
      event_.duration_s = table_.get_number("duration_s", {0.001, max_scenario_duration_s});
    }
  }

  void visit_number(std::string_view key, double& value, NumberRange range) {
    value = table_.get_number(key, range);
  }

  void visit_optional_number(std::string_view key, double& value, NumberRange range) {
    value = table_.get_number(key, range, 0);
  }

  void visit_boolean(std::string_view key, bool& value) { value = table_.get_boolean(key); }

  template <typename Enum>
  void visit_choice(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    value = to_id<Enum>(table_.get_choice(key, names, 0));
  }

 private:
  template <typename Id, typename Item>
  Id read_name(std::string_view key, const std::vector<Item>& items) const {
    const std::string name = table_.get_string(key);
    const std::optional<Id> id = find_by_name<Id>(items, name);
    if (!id) {
      table_.throw_error(key, fmt::format("unknown {} \"{}\"", key, name));
    }
    return *id;
  }

  const TomlTable& table_;
  const Scenario& scenario_;
  ScenarioEvent& event_;
};

ScenarioEvent parse_event(const TomlTable& table, const Scenario& scenario) {
  ScenarioEvent event;
  event.at_s = table.get_number("at_s", {0, scenario.duration_s});
  event.type = to_id<EventType>(table.get_choice("type", event_type_names));
  EventReader reader(table, scenario, event);
  visit_event_keys(event, reader);
  table.reject_unknown_keys();
  const auto reject_state = [&](std::span<const std::string_view> names) {
    table.throw_error("state",
                      fmt::format("state must be one of {}", fmt::join(names.subspan(1), ", ")));
  };
  if (event.type == EventType::sensor_fault && event.state == SensorState::healthy) {
    reject_state(sensor_state_names);
  } else if (event.type == EventType::meter_fault && event.meter_state == MeterState::healthy) {
    reject_state(meter_state_names);
  }
  constexpr double rounding_s = 1e-9;
  if (event.is_loss() && event.at_s + loss_recovery_s > scenario.duration_s + rounding_s) {
    table.throw_error("at_s",
                      fmt::format("duration_s ({}) must be at least {} s after the loss at {} s",
                                  scenario.duration_s, loss_recovery_s, event.at_s));
  }
  return event;
}

/// Applies a `unit_trip` or `unit_start` to `is_online`.
void check_unit_event(const ScenarioEvent& event, const TomlTable& table, const Grid& grid,
                      std::vector<bool>& is_online) {
  const Unit& unit = grid[event.unit];
  const bool is_start = event.type == EventType::unit_start;
  if (is_online[to_index(event.unit)] == is_start) {
    table.throw_error("unit", fmt::format("unit {} is already {} at {} s", unit.name,
                                          is_start ? "online" : "offline", event.at_s));
  }
  if (event.mw < unit.get_min_mw()) {
    table.throw_error("mw", fmt::format("mw must be at least {} for {}, got {}", unit.get_min_mw(),
                                        unit.name, event.mw));
  }
  if (event.mw > unit.max_mw) {
    table.throw_error("mw", fmt::format("mw must be at most the max_mw of {} ({}), got {}",
                                        unit.name, unit.max_mw, event.mw));
  }
  is_online[to_index(event.unit)] = is_start;
  if (std::count(is_online.begin(), is_online.end(), true) == 0) {
    table.throw_error("unit", fmt::format("unit {} is the last online unit", unit.name));
  }
}

void check_event_sequence(const Scenario& scenario, const std::vector<TomlTable>& tables) {
  const std::vector<double>& output_mw = scenario.plant.output_mw;
  const double generation_mw = std::accumulate(output_mw.begin(), output_mw.end(), 0.0);
  std::vector<bool> is_online;
  for (const std::optional<double>& output : scenario.plant.get_unit_outputs()) {
    is_online.push_back(output.has_value());
  }
  const auto selections = select_relays(scenario, {});
  bool has_black_start = false;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const ScenarioEvent& event = scenario.events[index];
    has_black_start |= event.type == EventType::black_start;
    if (event.type == EventType::black_start &&
        (*scenario.grid)[event.unit].kind != UnitKind::generator) {
      tables[index].throw_error("unit", "a black start needs a synchronous generator");
    }
    if (event.type == EventType::unit_trip || event.type == EventType::unit_start) {
      // Only the simulation shows which units the blackout has tripped.
      if (has_black_start) {
        is_online[to_index(event.unit)] = event.type == EventType::unit_trip;
      }
      check_unit_event(event, tables[index], *scenario.grid, is_online);
    } else if (event.type != EventType::manual_shed && std::abs(event.mw) > generation_mw) {
      tables[index].throw_error(
          "mw",
          fmt::format("mw must be at most total generation ({}), got {}", generation_mw, event.mw));
    }
    if (event.relays.kind == RelaySelector::Kind::random &&
        selections[index].size() < event.relays.count) {
      tables[index].throw_error(
          "relays", fmt::format("\"{}\" exceeds the {} relays that have no fault at {} s",
                                event.relays.text, selections[index].size(), event.at_s));
    }
  }
}

}  // namespace

void parse_events(const TomlTable& root, Scenario& scenario) {
  std::multimap<double, std::pair<ScenarioEvent, TomlTable>> events_by_time;
  for (const TomlTable& table : root.get_tables("event")) {
    if (events_by_time.size() == max_event_count) {
      table.throw_error("", fmt::format("a scenario has at most {} events", max_event_count));
    }
    const ScenarioEvent event = parse_event(table, scenario);
    events_by_time.emplace(event.at_s, std::pair(event, table));
  }
  std::vector<TomlTable> tables;
  for (auto& [at_s, entry] : events_by_time) {
    scenario.events.push_back(std::move(entry.first));
    tables.push_back(entry.second);
  }
  check_event_sequence(scenario, tables);
  scenario.plant.source_mw.assign(scenario.grid->buses.size(), 0);
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::generation_loss) {
      scenario.plant.source_mw[to_index(event.substation)] += event.mw;
    }
    scenario.plant.has_network_events |=
        event.is_line_event() || event.type == EventType::short_circuit;
  }
}

}  // namespace zomara

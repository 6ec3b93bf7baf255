#include <span>

#include <fmt/format.h>

#include "common/input/system_options.hpp"
#include "sim/scenario/scenario.hpp"
#include "sim/scenario/schema.hpp"

namespace zomara {
namespace {

template <typename Value>
void append_value(std::string& text, std::string_view key, const Value& value) {
  fmt::format_to(std::back_inserter(text), "{} = {}\n", key, value);
}

void append_string(std::string& text, std::string_view key, std::string_view value) {
  append_value(text, key, quote_toml_string(value));
}

class EventWriter {
 public:
  EventWriter(const ScenarioEvent& event, const Grid& grid, std::string& text)
      : event_(event), grid_(grid), text_(text) {}

  void visit_unit() { append_string(text_, "unit", grid_[event_.unit].name); }

  void visit_substation() { append_string(text_, "substation", grid_[event_.substation].name); }

  void visit_line() { append_string(text_, "line", grid_.lines[event_.line].name); }

  void visit_relays() { append_string(text_, "relays", event_.relays.text); }

  void visit_relays_or_nodes() {
    if (!event_.relays.text.empty()) {
      visit_relays();
    }
    if (!event_.nodes.empty()) {
      std::vector<std::string> names;
      names.reserve(event_.nodes.size());
      for (const NodeSelector& node : event_.nodes) {
        names.push_back(quote_toml_string(to_string(node)));
      }
      append_value(text_, "nodes", fmt::format("[{}]", fmt::join(names, ", ")));
    }
  }

  void visit_ramp_duration() { append_value(text_, "duration_s", event_.duration_s.value_or(0)); }

  void visit_fault_duration() {
    if (event_.duration_s) {
      visit_ramp_duration();
    }
  }

  void visit_number(std::string_view key, double value, NumberRange /*range*/) {
    append_value(text_, key, value);
  }

  void visit_optional_number(std::string_view key, double value, NumberRange /*range*/) {
    if (value != 0) {
      append_value(text_, key, value);
    }
  }

  void visit_boolean(std::string_view key, bool value) { append_value(text_, key, value); }

  template <typename Enum>
  void visit_choice(std::string_view key, Enum value, std::span<const std::string_view> names) {
    if (to_index(value) != 0) {
      append_string(text_, key, names[to_index(value)]);
    }
  }

 private:
  const ScenarioEvent& event_;
  const Grid& grid_;
  std::string& text_;
};

void append_output_overrides(std::string& text, const Scenario& scenario,
                             const Dispatch& dispatch) {
  const Grid& grid = *scenario.grid;
  if (scenario.plant.output_mw != dispatch.output_mw) {
    text += "\n[output_mw]\n";
  }
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    if (scenario.plant.output_mw[unit] != dispatch.output_mw[unit]) {
      append_value(text, quote_toml_string(grid.units[unit].name), scenario.plant.output_mw[unit]);
    }
  }
}

template <typename Id, typename Item>
void append_names(std::string& text, std::string_view key, const std::vector<Id>& ids,
                  const std::vector<Item>& items) {
  std::vector<std::string> names;
  names.reserve(ids.size());
  for (const Id id : ids) {
    names.push_back(quote_toml_string(items[static_cast<std::size_t>(id)].name));
  }
  append_value(text, key, fmt::format("[{}]", fmt::join(names, ", ")));
}

void append_plant(std::string& text, const Scenario& scenario) {
  const Grid& grid = *scenario.grid;
  const Dispatch& dispatch =
      grid.dispatches[find_by_name<std::size_t>(grid.dispatches, scenario.dispatch).value()];
  append_output_overrides(text, scenario, dispatch);
  text += "\n[plant]\n";
  visit_plant_keys(scenario.plant, [&](std::string_view key, double value, NumberRange /*range*/) {
    append_value(text, key, value);
  });
  if (!scenario.plant.open_lines.empty()) {
    append_names(text, "open_lines", scenario.plant.open_lines, grid.lines);
  }
  if (scenario.plant.idle_units != dispatch.idle_units) {
    append_names(text, "idle_units", scenario.plant.idle_units, grid.units);
  }
}

std::string format_server_counts(const ServerCounts& counts) {
  std::string text = "\n[servers]\n";
  visit_server_keys(counts, [&](std::string_view key, std::uint32_t count, auto /*maximum*/) {
    append_value(text, key, count);
  });
  return text;
}

}  // namespace

std::string format_scenario(const Scenario& scenario) {
  std::string text;
  append_value(text, "seed", scenario.seed);
  append_value(text, "duration_s", scenario.duration_s);
  if (!scenario.family.empty()) {
    append_string(text, "family", scenario.family);
  }
  append_string(text, "dispatch", scenario.dispatch);
  if (!scenario.grid_directory.empty()) {
    append_string(text, "grid", scenario.grid_directory.string());
  }
  if (scenario.relay_count != 0) {
    append_value(text, "relay_count", scenario.relay_count);
  }
  if (scenario.report_capacity_per_s != Scenario().report_capacity_per_s) {
    append_value(text, "report_capacity_per_s", scenario.report_capacity_per_s);
  }
  if (scenario.warm_up_s != Scenario().warm_up_s) {
    append_value(text, "warm_up_s", scenario.warm_up_s);
  }
  if (scenario.max_relay_lag_ms != 0) {
    append_value(text, "max_relay_lag_ms", scenario.max_relay_lag_ms);
  }
  text += format_system_options(scenario.options);
  const std::string servers = format_server_counts(scenario.server_counts);
  if (servers != format_server_counts(get_default_server_counts(scenario.grid->feeders.size()))) {
    text += servers;
  }
  append_plant(text, scenario);
  for (const ScenarioEvent& event : scenario.events) {
    text += "\n[[event]]\n";
    append_value(text, "at_s", event.at_s);
    append_string(text, "type", to_string(event.type));
    EventWriter writer(event, *scenario.grid, text);
    visit_event_keys(event, writer);
  }
  return text;
}

}  // namespace zomara

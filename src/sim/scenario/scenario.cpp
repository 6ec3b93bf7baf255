#include "sim/scenario/scenario.hpp"

#include <algorithm>
#include <set>

#include "common/core/error.hpp"
#include "common/core/link_capacity.hpp"
#include "common/input/files.hpp"
#include "common/input/fleet.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "sim/scenario/event_parser.hpp"
#include "sim/scenario/schema.hpp"

namespace zomara {
namespace {

void read_grid(const TomlTable& root, const std::filesystem::path& path, Scenario& scenario) {
  if (root.contains("grid")) {
    scenario.grid_directory = absolute(path).parent_path() / root.get_string("grid");
    std::error_code error;
    if (!scenario.grid && !is_directory(scenario.grid_directory, error)) {
      root.throw_error("grid", "grid must be a directory, got " + scenario.grid_directory.string());
    }
  }
  scenario.relay_count = root.get_integer("relay_count", {1, max_feeder_count}, 0);
  if (scenario.grid) {
    return;
  }
  try {
    scenario.grid =
        std::make_shared<Grid>(load_grid(scenario.grid_directory, scenario.relay_count));
  } catch (const InputError& error) {
    root.throw_error(root.contains("grid") ? "grid" : "relay_count", error.what());
  }
}

void read_dispatch(const TomlTable& root, Scenario& scenario) {
  const Grid& grid = *scenario.grid;
  scenario.dispatch = root.get_string("dispatch", grid.dispatches.front().name);
  const auto dispatch_index = find_by_name<std::size_t>(grid.dispatches, scenario.dispatch);
  if (!dispatch_index) {
    root.throw_error("dispatch", fmt::format("unknown dispatch \"{}\"", scenario.dispatch));
  }
  std::vector<double>& output_mw = scenario.plant.output_mw;
  output_mw = grid.dispatches[*dispatch_index].output_mw;
  scenario.plant.idle_units = grid.dispatches[*dispatch_index].idle_units;
  const TomlTable overrides = root.get_table("output_mw");
  std::set<UnitId> overridden_units;
  for (const std::string& name : overrides.get_keys()) {
    const std::optional<UnitId> unit = find_by_name<UnitId>(grid.units, name);
    if (!unit || !overridden_units.insert(*unit).second) {
      overrides.throw_error(name,
                            fmt::format("{} unit \"{}\"", unit ? "duplicate" : "unknown", name));
    }
    output_mw[to_index(*unit)] =
        overrides.get_number(name, {grid[*unit].get_min_mw(), grid[*unit].max_mw});
    std::erase(scenario.plant.idle_units, *unit);
  }
  if (std::ranges::max(output_mw) <= 0) {
    root.throw_error("output_mw", "output_mw leaves no unit online");
  }
}

template <typename Id, typename Item>
std::vector<Id> read_names(const TomlTable& table, std::string_view key,
                           const std::vector<Item>& items) {
  std::vector<Id> ids;
  for (const std::string& name : table.get_strings(key)) {
    const std::optional<Id> id = find_by_name<Id>(items, name);
    if (!id) {
      table.throw_error(key, fmt::format("unknown name \"{}\" in {}", name, key));
    }
    ids.push_back(*id);
  }
  return ids;
}

void read_plant(const TomlTable& table, const Grid& grid, PlantSettings& plant) {
  visit_plant_keys(plant, [&](std::string_view key, double& value, NumberRange range) {
    value = table.get_number(key, range, value);
  });
  if (plant.min_breaker_time_ms > plant.max_breaker_time_ms) {
    table.throw_error(
        "min_breaker_time_ms",
        fmt::format("min_breaker_time_ms must be at most max_breaker_time_ms ({}), got {}",
                    plant.max_breaker_time_ms, plant.min_breaker_time_ms));
  }
  plant.open_lines = read_names<std::size_t>(table, "open_lines", grid.lines);
  if (table.contains("idle_units")) {
    plant.idle_units = read_names<UnitId>(table, "idle_units", grid.units);
  }
  table.reject_unknown_keys();
}

ServerCounts read_server_counts(const TomlTable& table, std::size_t relay_count) {
  ServerCounts counts = get_default_server_counts(relay_count);
  visit_server_keys(counts, [&](std::string_view key, std::uint32_t& count, std::int64_t maximum) {
    count = table.get_integer(key, {min_server_count, maximum}, count);
  });
  table.reject_unknown_keys();
  if (counts.store_count % 2 == 0) {
    table.throw_error("store_count",
                      fmt::format("store_count must be odd, got {}", counts.store_count));
  }
  return counts;
}

}  // namespace

std::string_view to_string(EventType type) { return event_type_names.at(to_index(type)); }

Scenario load_scenario(const std::filesystem::path& path) {
  return parse_scenario(read_file(path), path);
}

Scenario parse_scenario(std::string text, const std::filesystem::path& path,
                        std::shared_ptr<const Grid> loaded_grid) {
  const TomlTable root = TomlTable::parse(text, path.string());
  Scenario scenario{.text = std::move(text), .grid = std::move(loaded_grid)};
  scenario.seed = root.get_integer("seed", {}, 1);
  scenario.duration_s = root.get_number("duration_s", {0.1, max_scenario_duration_s});
  scenario.family = root.get_string("family", "");
  scenario.report_capacity_per_s =
      root.get_number("report_capacity_per_s", {100, 1e9}, scenario.report_capacity_per_s);
  scenario.max_relay_lag_ms = root.get_number("max_relay_lag_ms", {0, 1000}, 0);
  scenario.warm_up_s = root.get_number("warm_up_s", {0, 3600}, scenario.warm_up_s);
  scenario.options = read_system_options(root);
  read_grid(root, path, scenario);
  check_link_capacity(*scenario.grid, scenario.options);
  scenario.server_counts =
      read_server_counts(root.get_table("servers"), scenario.grid->feeders.size());
  scenario.plant.seed = scenario.seed;
  scenario.plant.nominal_hz = scenario.options.nominal_hz;
  read_dispatch(root, scenario);
  read_plant(root.get_table("plant"), *scenario.grid, scenario.plant);
  parse_events(root, scenario);
  root.reject_unknown_keys();
  return scenario;
}

ServerCounts get_default_server_counts(std::size_t relay_count) {
  constexpr std::size_t relays_per_concentrator = 1700;
  const std::size_t count = (relay_count + relays_per_concentrator - 1) / relays_per_concentrator;
  return {.concentrator_count =
              std::clamp<std::uint32_t>(count, min_server_count, max_server_count)};
}

}  // namespace zomara

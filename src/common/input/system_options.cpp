#include "common/input/system_options.hpp"

#include <array>
#include <map>
#include <vector>

#include <fmt/format.h>

#include "common/core/ids.hpp"

namespace zomara {
namespace {

constexpr std::array<std::string_view, 8> removed_keys = {
    "step_reference_mw", "use_breaker_positions", "use_fixed_rounds",     "use_fleet_step",
    "use_line_data",     "use_notices",           "use_silent_allowance", "use_step_evidence"};

/// The upper limits of the times keep a first round within the 400 ms that a signature covers.
NumberRange get_option_range(std::string_view key) {
  static const std::map<std::string_view, NumberRange> ranges = {
      // The loss of a large unit lowers voltage too, and must not block the relays.
      {"undervoltage_pu", {0.2, 0.85}},    {"min_breaker_time_s", {0.01, 0.2}},
      {"max_breaker_time_s", {0.01, 0.2}}, {"measurement_window_cycles", {1, 6}},
      {"frames_per_s", {25, 120}},         {"frame_latency_s", {0, 0.1}},
      {"network_delay_s", {0, 0.1}},       {"standalone_loss_mw", {1, 1e6}}};
  return ranges.contains(key) ? ranges.at(key) : NumberRange{0, 1e6};
}

void reject_removed_keys(const TomlTable& table) {
  for (const std::string_view key : removed_keys) {
    if (table.contains(key)) {
      table.throw_error(key, fmt::format("{} was removed with the estimator that used it; delete "
                                         "it from [system] (see CHANGELOG.md)",
                                         key));
    }
  }
}

void check_breaker_time_order(const SystemOptions& options, const TomlTable& table) {
  if (options.min_breaker_time_s > options.max_breaker_time_s) {
    table.throw_error(
        table.contains("min_breaker_time_s") ? "min_breaker_time_s" : "max_breaker_time_s",
        fmt::format("min_breaker_time_s ({}) must not exceed max_breaker_time_s ({})",
                    options.min_breaker_time_s, options.max_breaker_time_s));
  }
}

/// On a slower link, a substation's frames are too late for the concentrators to use.
void check_link_rate(const SystemOptions& options, const TomlTable& table) {
  constexpr double min_link_kbit_s = 48;
  if (options.link_kbit_s > 0 && options.link_kbit_s < min_link_kbit_s) {
    table.throw_error("link_kbit_s", fmt::format("link_kbit_s must be 0 or at least {}, got {}",
                                                 min_link_kbit_s, options.link_kbit_s));
  }
}

std::vector<std::string> format_assignments(const SystemOptions& options) {
  std::vector<std::string> lines;
  visit_options(options, [&](std::string_view key, auto value) {
    lines.push_back(fmt::format("{} = {}\n", key, value));
  });
  return lines;
}

void check_frequency_order(const SystemOptions& options, const TomlTable& table) {
  const std::array<std::pair<std::string_view, double>, 5> limits = {
      {{"minimum_hz", options.minimum_hz},
       {"steady_minimum_hz", options.steady_minimum_hz},
       {"nominal_hz", options.nominal_hz},
       {"steady_maximum_hz", options.steady_maximum_hz},
       {"maximum_hz", options.maximum_hz}}};
  for (std::size_t index = 1; index < limits.size(); ++index) {
    const auto& [lower_key, lower_hz] = limits[index - 1];
    const auto& [upper_key, upper_hz] = limits[index];
    if (lower_hz >= upper_hz) {
      table.throw_error(table.contains(lower_key) ? lower_key : upper_key,
                        fmt::format("{} ({}) must be less than {} ({})", lower_key, lower_hz,
                                    upper_key, upper_hz));
    }
  }
}

double read_nominal_hz(const TomlTable& table) {
  return table.get_number("nominal_hz", {40, 70}, SystemOptions().nominal_hz);
}

}  // namespace

SystemOptions make_default_options(double nominal_hz) {
  SystemOptions options;
  for (double* limit_hz : {&options.minimum_hz, &options.maximum_hz, &options.steady_minimum_hz,
                           &options.steady_maximum_hz}) {
    *limit_hz *= nominal_hz / options.nominal_hz;
  }
  options.nominal_hz = nominal_hz;
  return options;
}

double read_grid_nominal_hz(const std::filesystem::path& grid_directory) {
  const std::filesystem::path path = grid_directory / "deployment.toml";
  std::error_code ignored_error;  // Loading the grid reports an unreadable directory.
  return grid_directory.empty() || !std::filesystem::exists(path, ignored_error)
             ? SystemOptions().nominal_hz
             : read_nominal_hz(TomlTable::load(path).get_table("system"));
}

SystemOptions read_system_options(const TomlTable& root, WiringDefault wiring) {
  const TomlTable table = root.get_table("system");
  SystemOptions options = make_default_options(read_nominal_hz(table));
  options.unit_meters = options.backup_trip = wiring == WiringDefault::on;
  options.scheme = to_id<Scheme>(root.get_choice("scheme", scheme_names, 0));
  visit_options(options, [&]<typename Value>(std::string_view key, Value& value) {
    if constexpr (std::is_same_v<Value, bool>) {
      value = table.get_boolean(key, value);
    } else {
      value = table.get_number(key, get_option_range(key), value);
    }
  });
  reject_removed_keys(table);
  table.reject_unknown_keys();
  check_breaker_time_order(options, table);
  check_link_rate(options, table);
  check_frequency_order(options, table);
  return options;
}

std::string format_system_options(const SystemOptions& options, WiringDefault wiring) {
  const std::vector<std::string> lines = format_assignments(options);
  SystemOptions defaults = make_default_options(options.nominal_hz);
  defaults.nominal_hz = SystemOptions().nominal_hz;
  defaults.unit_meters = defaults.backup_trip = wiring == WiringDefault::on;
  const std::vector<std::string> default_lines = format_assignments(defaults);
  std::string changes;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (lines[index] != default_lines[index]) {
      changes += lines[index];
    }
  }
  return fmt::format("scheme = \"{}\"\n{}{}", scheme_names.at(to_index(options.scheme)),
                     changes.empty() ? "" : "\n[system]\n", changes);
}

}  // namespace zomara

#pragma once

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "sim/sweep/sweep.hpp"

namespace zomara {

inline void add_set_option(CLI::App& command, std::vector<std::string>& assignments) {
  command.add_option("--set", assignments,
                     "KEY=VALUE for a key of [system], or plant.KEY=VALUE or servers.KEY=VALUE");
}

/// Adds the options that choose which scenarios to generate. The defaults are the values passed in,
/// which must outlive `command`.
inline void add_draw_options(CLI::App& command, SystemUnderTest& system, SweepSettings& settings) {
  command
      .add_option_function<std::string>(
          "--profile",
          [&settings](const std::string& name) { settings.profile = parse_profile(name); },
          fmt::format("What to draw: {}", fmt::join(profile_names, ", ")))
      ->default_str(std::string(profile_names.at(to_index(settings.profile))));
  command.add_option("--count", settings.count, "Number of scenarios")
      ->check(CLI::Range(std::size_t{1}, max_sweep_count))
      ->capture_default_str();
  command.add_option("--seed", settings.first_seed, "First of the consecutive seeds")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 53))
      ->capture_default_str();
  command.add_option_function<std::string>(
      "--grid", [&system](const std::string& path) { system.grid_directory = path; },
      "Directory of grid files; default: the built-in grid");
  command.add_option("--relay-count", system.relay_count, "Split the feeders into this many")
      ->check(CLI::Range(std::size_t{1}, max_feeder_count));
  command.add_option("--scheme", system.scheme, fmt::format("{}", fmt::join(scheme_names, ", ")))
      ->capture_default_str();
  add_set_option(command, system.assignments);
}

}  // namespace zomara

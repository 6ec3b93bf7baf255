#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sim/scenario/scenario.hpp"

namespace zomara {

/// A distribution of scenarios. docs/studies.md lists what each one draws. Its value selects the
/// random stream, so reordering changes what a seed draws.
enum class Profile : std::uint8_t {
  protection,
  blackout,
  quiet,
  faults,
  relief,
  relief_servers,
  relief_cheapest,
  relief_second,
  steady,
  stress,
  scripted,
  relief_storm,
  relief_pause,
  relief_lossy,
  relief_latency,
  relief_blackout,
  events,
  events_faults,
  corner_cases,
  line_outage,
  fallback,
  cut_off,
  imitations,
  events_extreme,
  substations,
  short_circuits,
  splits,
  links,
  links_slow,
  batteries,
  faulty_inputs,
};

/// Indexed by `Profile`.
inline constexpr std::array<std::string_view, 31> profile_names = {
    "protection",      "blackout",        "quiet",         "faults",         "relief",
    "relief_servers",  "relief_cheapest", "relief_second", "steady",         "stress",
    "scripted",        "relief_storm",    "relief_pause",  "relief_lossy",   "relief_latency",
    "relief_blackout", "events",          "events_faults", "corner_cases",   "line_outage",
    "fallback",        "cut_off",         "imitations",    "events_extreme", "substations",
    "short_circuits",  "splits",          "links",         "links_slow",     "batteries",
    "faulty_inputs"};

/// Throws `InputError` for an unknown name.
Profile parse_profile(std::string_view name);

/// What every scenario of a sweep shares.
struct SystemUnderTest {
  std::filesystem::path grid_directory;  ///< Empty for the built-in grid.
  std::size_t relay_count = 0;
  std::string scheme = "adaptive";
  /// Each is "KEY=VALUE" for a key of `[system]`, or "TABLE.KEY=VALUE".
  std::vector<std::string> assignments;
};

/// Loads the grid and returns a scenario with no event. Throws `InputError`.
Scenario make_base_scenario(const SystemUnderTest& system);

/// Returns `base` with a dispatch, plant and events drawn from `seed`, and with its `text`. The
/// draws do not depend on the scheme or the options, so those can be compared on the same seeds.
/// A draw whose grid has no steady state is repeated.
Scenario generate_scenario(Profile profile, const Scenario& base, std::uint64_t seed);

}  // namespace zomara

#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "concentrator/decision/fleet_rig.hpp"

namespace zomara {

/// Runs a `FleetRig` for 14 s. `events` are TOML inline tables, separated by commas.
inline Verdict run_events(std::string_view events, bool has_meters = true,
                          std::string_view dispatch = "peak") {
  return FleetRig(parse_scenario(fmt::format("duration_s = 14\ndispatch = '{}'\n"
                                             "system = {{unit_meters = {}, backup_trip = true}}\n"
                                             "event = [{}]",
                                             dispatch, has_meters, events),
                                 "case.toml"))
      .run_scenario();
}

// NOLINTNEXTLINE(readability-identifier-naming): as the matchers of GoogleMock.
MATCHER(HoldsPromises, "") {
  *result_listener << format_verdict(arg);
  return arg.is_passed();
}

}  // namespace zomara

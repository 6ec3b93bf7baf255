#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>

#include "sim/verdict/verdict.hpp"

namespace zomara {

/// What became of the grid, from best to worst.
enum class Outcome : std::uint8_t { within_limits, excursion, collapse };

/// Indexed by `Outcome`.
inline constexpr std::array<std::string_view, 3> outcome_names = {"within_limits", "excursion",
                                                                  "collapse"};

/// An `excursion` passes the system's minimum or maximum frequency at any time, in any scheme.
Outcome classify_outcome(const Scenario& scenario, const RunRecord& record);

/// Runs the scenario of `record` with no shed and, unless `outcome` is the best, with fixed stages.
/// Returns their outcomes under "no_shed" and "fixed_stages".
std::map<std::string, Outcome> run_baselines(const Scenario& scenario, const RunRecord& record,
                                             Outcome outcome);

}  // namespace zomara

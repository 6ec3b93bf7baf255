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

/// The outcomes at one bus. An `excursion` passes the system's minimum or maximum frequency at any
/// time, in any scheme, and a `collapse` trips a unit of the bus's island on its own protection.
struct OutcomeComparison {
  Outcome outcome = Outcome::within_limits;
  std::map<std::string, Outcome> baselines;  ///< Under "no_shed" and "fixed_stages".

  /// True if a baseline has a better outcome.
  bool is_harmful() const;
  /// For example "collapse; fixed_stages: excursion; no_shed: collapse".
  std::string format_text() const;
};

/// Runs the scenario of `record` with no shed and, unless every bus stayed within the limits, with
/// fixed stages. Returns the bus with the worst harm, or with no harm the worst outcome, so that an
/// island that nothing saves hides no harm to another.
OutcomeComparison compare_with_baselines(const Scenario& scenario, const RunRecord& record);

}  // namespace zomara

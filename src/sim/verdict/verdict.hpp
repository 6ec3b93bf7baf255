#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sim/record/run_record.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

enum class Promise : std::uint8_t {
  injection,
  shed,
  fresh_table,
  order,
  log,
  views,
  restore,
  no_round_trip,
};

/// Indexed by `Promise`.
inline constexpr std::array<std::string_view, 8> promise_names = {
    "scenario injected", "1 shed and frequency", "2 fresh table", "3 order", "4 log", "5 views",
    "5 restore",         "no round trip"};

struct Violation {
  Promise promise = Promise::injection;
  std::string kind;  ///< A stable identifier, such as "over_shed".
  std::string message;
  /// Set for a wrong amount or frequency.
  std::optional<std::size_t> incident_index;
  /// The distance beyond the limit, in MW for an amount and in Hz for a frequency. Otherwise 1.
  double size = 1;
};

inline constexpr const char* false_opening_kind = "false_opening";

/// The kind of violation of a run in which a unit's own protection tripped it.
inline constexpr const char* collapse_kind = "collapse";

/// Healthy armed feeders that stayed closed while one of higher rank was open. They are measured
/// even where order is not promised.
struct OrderInversions {
  double longest_ms = 0;            ///< Among the inversions that ended.
  std::uint32_t skipped_count = 0;  ///< Feeders that were still closed at the end of the incident.
  /// The largest rank distance from an opened feeder down to a skipped one.
  std::uint32_t skipped_rank_depth = 0;
};

struct IncidentSummary {
  double start_s = 0;
  std::string island;                            ///< A description; empty for the whole grid.
  std::vector<LossRow> losses;                   ///< The first of a new island is its import.
  std::vector<std::optional<double>> relief_ms;  ///< By loss; empty if it was never relieved.
  double deficit_mw = 0;
  double net_deficit_mw = 0;  ///< `deficit_mw` plus the lasting load steps.
  double shed_mw = 0;
  std::uint32_t opening_count = 0;
  double nadir_hz = 0;
  double peak_hz = 0;
  bool is_fleet_in_fallback = false;
  bool is_wide_area_down = false;
  bool is_island_collapsed = false;  ///< After a split, a unit's own protection tripped it here.
  OrderInversions inversions;
  double battery_mw = 0;  ///< The batteries' relief, which `shed_mw` omits.
};

struct Verdict {
  std::vector<IncidentSummary> incidents;
  std::vector<Violation> violations;  ///< In order of `Promise`.
  /// Automatic openings with no loss and no under-frequency.
  std::uint32_t false_opening_count = 0;
  bool is_collapsed = false;  ///< A unit's own protection tripped it.

  bool is_passed() const { return violations.empty(); }
};

/// Checks every promise against `record`.
Verdict judge_run(const Scenario& scenario, const RunRecord& record);

/// Checks only the promise of shed and frequency.
Verdict judge_shed(const Scenario& scenario, const RunRecord& record);

/// The lines that `run` and `study` print: each incident, then each promise.
std::string format_verdict(const Verdict& verdict);

}  // namespace zomara

#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/record/run_record.hpp"
#include "sim/sweep/generator.hpp"
#include "sim/sweep/harm.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {

struct LossResult {
  double time_s = 0;
  std::string source;
  bool is_unit = false;
  double mw = 0;
  bool is_relieved = false;
  double relief_ms = 0;
  /// An island's import that must be shed, and that would lower frequency to its minimum in 2 s.
  bool is_urgent_import = false;
};

struct IncidentResult {
  std::vector<LossResult> losses;
  double deficit_mw = 0;
  double net_deficit_mw = 0;
  double shed_mw = 0;
  double nadir_hz = 0;
  double peak_hz = 0;
  /// The longest time for which a running, armed relay opened after a higher-ranked one.
  double order_inversion_ms = 0;
  /// Running, armed relays that stayed closed below an opened one, and the largest rank distance.
  std::size_t skipped_relay_count = 0;
  std::size_t skipped_rank_distance = 0;
};

/// What a sweep or benchmark keeps of one run.
struct ScenarioResult {
  std::string profile;
  std::uint64_t seed = 0;
  std::string family;          ///< The sequence of events, in a profile that has several.
  std::set<std::string> tags;  ///< The dispatch and the kinds of event.
  double duration_s = 0;
  double mw_scale = 1;  ///< The size of the grid's largest unit relative to the built-in grid's.
  std::size_t line_fault_count = 0;
  std::size_t false_opening_count = 0;
  std::map<std::string, std::string> failures;  ///< The first violation of each kind.
  /// The same for the oracle, which runs only if the shed or the frequency failed.
  std::map<std::string, std::string> oracle_failures;
  bool is_excluded = false;  ///< The oracle's failures explain every failure, and none is harmful.
  OutcomeComparison comparison;  ///< Set only if the oracle runs.
  double automatic_mw = 0;       ///< Of every automatic opening.
  double own_estimate_mw = 0;    ///< The part for which the log names the relay's own estimate.
  std::vector<IncidentResult> incidents;
  /// Further samples by name, such as a real run's CPU and memory use.
  std::map<std::string, std::vector<double>> measures;

  bool is_broken() const { return !failures.empty() && !is_excluded; }
  /// The run or the oracle had no collapse.
  bool is_survivable() const {
    return !failures.contains(collapse_kind) || !oracle_failures.contains(collapse_kind);
  }
};

/// The oracle excuses only a violation that it has too, in the same incident and at least as large.
/// A grid that was already swinging apart excuses amounts and frequencies, but no collapse and no
/// other promise. An island that collapses with the oracle too excuses only its frequencies and an
/// under-shed.
bool is_excluded(const Verdict& verdict, const Verdict& oracle, bool is_unstable);

/// Returns the fields that do not depend on a run.
ScenarioResult describe_scenario(Profile profile, const Scenario& scenario);

/// Checks every promise on `record`, and runs the oracle if the shed or the frequency failed.
ScenarioResult evaluate_run(Profile profile, const Scenario& scenario, const RunRecord& record);

/// Returns one line of JSON. Files of such lines merge by concatenation.
std::string format_result_line(const ScenarioResult& result);

/// Throws `InputError` with the file, line and cause.
std::vector<ScenarioResult> load_results(const std::filesystem::path& path);

}  // namespace zomara

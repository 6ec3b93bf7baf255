#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "sim/record/run_record.hpp"
#include "sim/sweep/generator.hpp"

namespace zomara {

struct LossResult {
  double mw = 0;
  bool is_relieved = false;
  double relief_ms = 0;
};

struct IncidentResult {
  std::vector<LossResult> losses;
  double deficit_mw = 0;
  double shed_mw = 0;
  double nadir_hz = 0;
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
  double duration_s = 0;
  std::size_t line_fault_count = 0;
  std::size_t false_opening_count = 0;
  std::map<std::string, std::string> failures;  ///< The first violation of each kind.
  bool is_excluded = false;                     ///< The oracle could not save the grid either.
  std::vector<IncidentResult> incidents;
  /// Further samples by name, such as a real run's CPU and memory use.
  std::map<std::string, std::vector<double>> measures;

  bool is_broken() const { return !failures.empty() && !is_excluded; }
};

/// Checks every promise on `record`, and runs the oracle if the shed or the frequency failed.
ScenarioResult evaluate_run(Profile profile, const Scenario& scenario, const RunRecord& record);

/// Returns one line of JSON. Files of such lines merge by concatenation.
std::string format_result_line(const ScenarioResult& result);

/// Throws `InputError` with the file, line and cause.
std::vector<ScenarioResult> load_results(const std::filesystem::path& path);

}  // namespace zomara

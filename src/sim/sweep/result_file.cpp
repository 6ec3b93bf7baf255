#include <sstream>

#include <nlohmann/json.hpp>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "sim/sweep/result.hpp"

namespace zomara {

// NOLINTNEXTLINE(*-c-arrays): the macro declares one.
NLOHMANN_JSON_SERIALIZE_ENUM(Outcome, {{Outcome::within_limits, outcome_names[0]},
                                       {Outcome::excursion, outcome_names[1]},
                                       {Outcome::collapse, outcome_names[2]}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OutcomeComparison, outcome, baselines)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LossResult, time_s, source, is_unit, mw,
                                                is_relieved, relief_ms, is_urgent_import)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IncidentResult, losses, deficit_mw, net_deficit_mw, shed_mw,
                                   nadir_hz, peak_hz, order_inversion_ms, skipped_relay_count,
                                   skipped_rank_distance)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScenarioResult, profile, seed, family, tags, duration_s,
                                   mw_scale, line_fault_count, false_opening_count, failures,
                                   oracle_failures, is_excluded, comparison, automatic_mw,
                                   own_estimate_mw, incidents, measures)

namespace {

constexpr int format_version = 2;
constexpr std::size_t max_result_file_size = std::size_t{1} << 30;

ScenarioResult parse_result_line(const std::string& line) {
  auto json = nlohmann::json::parse(line);
  if (const int version = json.at("format_version"); version != format_version) {
    throw InputError("format_version must be {}, got {}", format_version, version);
  }
  const nlohmann::json defaults = ScenarioResult();
  for (const char* key : {"comparison", "automatic_mw", "own_estimate_mw"}) {
    json.emplace(key, defaults[key]);  // Earlier releases wrote none of these.
  }
  return json.get<ScenarioResult>();
}

}  // namespace

std::string format_result_line(const ScenarioResult& result) {
  nlohmann::json json = result;
  json["format_version"] = format_version;
  return json.dump() + '\n';
}

std::vector<ScenarioResult> load_results(const std::filesystem::path& path) {
  std::istringstream lines(read_file(path, max_result_file_size));
  std::vector<ScenarioResult> results;
  std::string line;
  for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
    try {
      if (line.find_first_not_of(" \t\r") != std::string::npos) {
        results.push_back(parse_result_line(line));
      }
    } catch (const std::exception& error) {
      throw InputError("{} line {}: {}", path.string(), line_number, error.what());
    }
  }
  return results;
}

}  // namespace zomara

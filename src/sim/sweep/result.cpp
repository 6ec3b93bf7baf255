#include "sim/sweep/result.hpp"

#include <algorithm>

#include "sim/sweep/oracle.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

IncidentResult make_incident_result(const IncidentSummary& summary) {
  IncidentResult result{.deficit_mw = summary.deficit_mw,
                        .shed_mw = summary.shed_mw,
                        .nadir_hz = summary.nadir_hz,
                        .order_inversion_ms = summary.inversions.longest_ms,
                        .skipped_relay_count = summary.inversions.skipped_count,
                        .skipped_rank_distance = summary.inversions.skipped_rank_depth};
  for (std::size_t index = 0; index < summary.loss_mw.size(); ++index) {
    const std::optional<double>& relief_ms = summary.relief_ms[index];
    result.losses.push_back({summary.loss_mw[index], relief_ms.has_value(), relief_ms.value_or(0)});
  }
  return result;
}

/// A grid that cannot be saved excuses the size and order of the cut, and nothing that the servers
/// promise.
bool is_excusable(const Violation& violation) {
  return violation.promise == Promise::shed || violation.promise == Promise::order;
}

}  // namespace

ScenarioResult evaluate_run(Profile profile, const Scenario& scenario, const RunRecord& record) {
  const Verdict verdict = judge_run(scenario, record);
  ScenarioResult result{.profile = std::string(profile_names.at(to_index(profile))),
                        .seed = scenario.seed,
                        .duration_s = scenario.duration_s,
                        .false_opening_count = verdict.false_opening_count};
  result.line_fault_count =
      std::ranges::count(scenario.events, EventType::voltage_sag, &ScenarioEvent::type);
  for (const IncidentSummary& summary : verdict.incidents) {
    result.incidents.push_back(make_incident_result(summary));
  }
  for (const Violation& violation : verdict.violations) {
    result.failures.emplace(violation.kind, violation.message);
  }
  result.is_excluded = !verdict.is_passed() && verdict.false_opening_count == 0 &&
                       std::ranges::all_of(verdict.violations, is_excusable) &&
                       !can_oracle_save(scenario, record);
  return result;
}

}  // namespace zomara

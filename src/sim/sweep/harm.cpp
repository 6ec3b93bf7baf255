#include "sim/sweep/harm.hpp"

#include <algorithm>

#include "sim/study/model_set_cache.hpp"
#include "sim/study/study.hpp"
#include "sim/sweep/oracle.hpp"

namespace zomara {

Outcome classify_outcome(const Scenario& scenario, const RunRecord& record) {
  const Verdict verdict = judge_shed(scenario, record);
  if (verdict.is_collapsed) {
    return Outcome::collapse;
  }
  const SystemOptions& options = scenario.options;
  const bool has_excursion = std::ranges::any_of(record.frequency, [&](const FrequencyRow& row) {
    return row.min_hz <= options.minimum_hz || row.max_hz >= options.maximum_hz;
  });
  return has_excursion ? Outcome::excursion : Outcome::within_limits;
}

std::map<std::string, Outcome> run_baselines(const Scenario& scenario, const RunRecord& record,
                                             Outcome outcome) {
  std::map<std::string, Outcome> outcomes = {
      {"no_shed", classify_outcome(scenario, run_without_shed(scenario, record))}};
  if (outcome != Outcome::within_limits) {
    Scenario staged = scenario;
    staged.options.scheme = Scheme::fixed_stages;
    ModelSetCache models;
    outcomes["fixed_stages"] = classify_outcome(staged, run_study(staged, models));
  }
  return outcomes;
}

}  // namespace zomara

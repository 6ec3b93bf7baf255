#include "sim/sweep/harm.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "sim/study/model_set_cache.hpp"
#include "sim/study/study.hpp"
#include "sim/sweep/oracle.hpp"
#include "sim/verdict/incidents.hpp"
#include "sim/verdict/island_history.hpp"

namespace zomara {
namespace {

std::vector<Outcome> classify_bus_outcomes(const Scenario& scenario, const RunRecord& record) {
  const IslandHistory islands(record);
  std::vector<RecordedIncident> collapses = group_incidents(scenario, record);
  std::erase_if(collapses, [&](const RecordedIncident& incident) {
    return !incident.has_unscheduled_trip(scenario);
  });
  const auto is_outside_limits = [&](const FrequencyRow& row) {
    return row.min_hz <= scenario.options.minimum_hz || row.max_hz >= scenario.options.maximum_hz;
  };
  std::vector<Outcome> outcomes(scenario.grid->buses.size(), Outcome::within_limits);
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const auto bus = to_id<BusId>(index);
    const auto has_bus = [&](const RecordedIncident& incident) {
      return contains_bus(incident.island, bus);
    };
    if (std::ranges::any_of(collapses, has_bus)) {
      outcomes[index] = Outcome::collapse;
    } else if (std::ranges::any_of(islands.get_frequency(bus), is_outside_limits)) {
      outcomes[index] = Outcome::excursion;
    }
  }
  return outcomes;
}

}  // namespace

bool OutcomeComparison::is_harmful() const {
  return std::ranges::any_of(baselines, [&](const auto& entry) { return entry.second < outcome; });
}

std::string OutcomeComparison::format_text() const {
  std::string text(outcome_names.at(to_index(outcome)));
  for (const auto& [name, baseline] : baselines) {
    text += fmt::format("; {}: {}", name, outcome_names.at(to_index(baseline)));
  }
  return text;
}

OutcomeComparison compare_with_baselines(const Scenario& scenario, const RunRecord& record) {
  const std::vector<Outcome> outcomes = classify_bus_outcomes(scenario, record);
  std::map<std::string, std::vector<Outcome>> baselines = {
      {"no_shed", classify_bus_outcomes(scenario, run_without_shed(scenario, record))}};
  if (std::ranges::max(outcomes) != Outcome::within_limits) {
    Scenario staged = scenario;
    staged.options.scheme = Scheme::fixed_stages;
    ModelSetCache models;
    baselines["fixed_stages"] = classify_bus_outcomes(staged, run_study(staged, models));
  }
  std::vector<OutcomeComparison> comparisons(outcomes.size());
  for (std::size_t bus = 0; bus < outcomes.size(); ++bus) {
    comparisons[bus].outcome = outcomes[bus];
    for (const auto& [name, baseline] : baselines) {
      comparisons[bus].baselines[name] = baseline[bus];
    }
  }
  return std::ranges::max(comparisons, {}, [](const OutcomeComparison& comparison) {
    return std::pair(comparison.is_harmful(), comparison.outcome);
  });
}

}  // namespace zomara

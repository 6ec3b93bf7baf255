#include "sim/sweep/result.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "model/signatures/shed_schedule.hpp"
#include "sim/scenario/schema.hpp"
#include "sim/sweep/oracle.hpp"
#include "sim/sweep/plant_draws.hpp"
#include "sim/verdict/incidents.hpp"
#include "sim/verdict/island_history.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

bool has_urgent_import(const RecordedIncident& incident, const Scenario& scenario) {
  double kinetic_energy_mw_s = 0;
  const std::vector<std::optional<double>> outputs_mw = scenario.plant.get_unit_outputs();
  for (std::size_t unit = 0; unit < outputs_mw.size(); ++unit) {
    const Unit& data = scenario.grid->units[unit];
    if (outputs_mw[unit] && contains_bus(incident.island, data.bus)) {
      kinetic_energy_mw_s += data.get_kinetic_energy_mw_s();
    }
  }
  const double urgent_mw = 2 * kinetic_energy_mw_s / scenario.options.nominal_hz *
                           ShedSchedule(scenario.options).urgent_hz_per_s;
  return incident.starts_with_import &&
         incident.losses.front().mw >= std::max(urgent_mw, optional_loss_mw);
}

IncidentResult make_incident_result(const IncidentSummary& summary, const Scenario& scenario) {
  IncidentResult result{.deficit_mw = summary.deficit_mw,
                        .net_deficit_mw = summary.net_deficit_mw,
                        .shed_mw = summary.shed_mw + summary.battery_mw,
                        .nadir_hz = summary.nadir_hz,
                        .peak_hz = summary.peak_hz,
                        .order_inversion_ms = summary.inversions.longest_ms,
                        .skipped_relay_count = summary.inversions.skipped_count,
                        .skipped_rank_distance = summary.inversions.skipped_rank_depth};
  for (std::size_t index = 0; index < summary.losses.size(); ++index) {
    const LossRow& loss = summary.losses[index];
    const std::optional<double>& relief_ms = summary.relief_ms[index];
    result.losses.push_back(
        {.time_s = loss.time_s,
         .source = loss.source,
         .is_unit = find_by_name<UnitId>(scenario.grid->units, loss.source).has_value(),
         .mw = loss.mw,
         .is_relieved = relief_ms.has_value(),
         .relief_ms = relief_ms.value_or(0)});
  }
  return result;
}

/// For example "crash:store", "isolate:cheapest:inbound" or "sensor_fault:stuck".
std::string format_tag(const ScenarioEvent& event) {
  std::string tag(to_string(event.type));
  if (event.type == EventType::sensor_fault) {
    tag += fmt::format(":{}", sensor_state_names.at(to_index(event.state)));
  }
  if (event.type == EventType::meter_fault) {
    tag += fmt::format(":{}", meter_state_names.at(to_index(event.meter_state)));
  }
  if (const std::string& text = event.relays.text; event.is_node_fault() && !text.empty()) {
    tag += ':' + (event.relays.first_rank == 1 ? "cheapest" : text.substr(0, text.find(':')));
  }
  for (const NodeSelector& node : event.nodes) {
    tag += fmt::format(":{}{}", node.kind == NodeSelector::Kind::all ? "all_" : "",
                       to_string(node.role));
  }
  if (event.direction != IsolationDirection::both) {
    tag += fmt::format(":{}", direction_names.at(to_index(event.direction)));
  }
  return tag;
}

std::map<std::string, std::string> list_failures(const Verdict& verdict) {
  std::map<std::string, std::string> failures;
  for (const Violation& violation : verdict.violations) {
    failures.emplace(violation.kind, violation.message);
  }
  return failures;
}

void sum_automatic_openings(const RunRecord& record, ScenarioResult& result) {
  std::set<std::pair<FeederId, std::uint32_t>> own_openings;
  for (const LogRow& row : record.log) {
    if (row.reason && row.reason->rule == "own_bound") {
      own_openings.emplace(row.feeder, row.operation_count);
    }
  }
  for (const BreakerRow& row : record.breakers) {
    if (row.operation == BreakerOperation::open && row.mode != TripMode::operator_command) {
      result.automatic_mw += row.mw;
      result.own_estimate_mw +=
          own_openings.contains({row.feeder, row.operation_count}) ? row.mw : 0;
    }
  }
}

/// The promise for a short circuit or line trip with no loss and no split applies only where the
/// grid keeps its limits with no shed.
bool is_beyond_ride_through(const Scenario& scenario, const RunRecord& record,
                            const ScenarioResult& result) {
  return scenario.plant.has_network_events && record.islands.empty() &&
         std::ranges::none_of(scenario.events, &ScenarioEvent::is_loss) &&
         result.comparison.baselines.at("no_shed") != Outcome::within_limits;
}

bool follows_from_collapse(const Violation& violation) {
  return violation.kind == "under_frequency" || violation.kind == "over_frequency" ||
         violation.kind == "no_recovery" || violation.kind == "under_shed";
}

void apply_oracle(const Scenario& scenario, const RunRecord& record, Verdict verdict,
                  ScenarioResult& result) {
  const Verdict oracle = run_oracle(scenario, record);
  result.oracle_failures = list_failures(oracle);
  bool is_unstable = has_swing_before_loss(record) && is_grid_unstable(scenario);
  if (is_unstable) {
    result.oracle_failures["unstable_grid"] = "the machines swing apart with no event";
  }
  if (is_beyond_ride_through(scenario, record, result)) {
    is_unstable = true;
    result.oracle_failures["unstable_fault"] =
        "the grid passes its limits with no loss and no shed";
    std::erase_if(verdict.violations,
                  [](const Violation& violation) { return violation.kind == false_opening_kind; });
  }
  result.is_excluded = is_excluded(verdict, oracle, is_unstable) && !result.comparison.is_harmful();
}

}  // namespace

bool is_excluded(const Verdict& verdict, const Verdict& oracle, bool is_unstable) {
  const auto is_island_lost = [&](std::size_t index) {
    return index < oracle.incidents.size() && index < verdict.incidents.size() &&
           oracle.incidents[index].is_island_collapsed &&
           oracle.incidents[index].island == verdict.incidents[index].island;
  };
  for (std::size_t index = 0; index < verdict.incidents.size(); ++index) {
    if (verdict.incidents[index].is_island_collapsed && !is_island_lost(index)) {
      return false;
    }
  }
  return std::ranges::all_of(verdict.violations, [&](const Violation& violation) {
    if (!violation.incident_index) {
      return violation.kind == collapse_kind && oracle.is_collapsed;
    }
    const auto is_as_large = [&](const Violation& other) {
      return other.kind == violation.kind && other.incident_index == violation.incident_index &&
             other.size >= violation.size;
    };
    return is_unstable || std::ranges::any_of(oracle.violations, is_as_large) ||
           (is_island_lost(*violation.incident_index) && follows_from_collapse(violation));
  });
}

ScenarioResult describe_scenario(Profile profile, const Scenario& scenario) {
  ScenarioResult result{.profile = std::string(profile_names.at(to_index(profile))),
                        .seed = scenario.seed,
                        .family = scenario.family,
                        .tags = {"dispatch:" + scenario.dispatch},
                        .duration_s = scenario.duration_s,
                        .mw_scale = scale_mw(*scenario.grid, 1)};
  for (const ScenarioEvent& event : scenario.events) {
    result.tags.insert(format_tag(event));
    result.line_fault_count +=
        event.type == EventType::voltage_sag || event.type == EventType::short_circuit ? 1 : 0;
  }
  if (scenario.max_relay_lag_ms > 0) {
    result.tags.insert("relay_lag");
  }
  return result;
}

ScenarioResult evaluate_run(Profile profile, const Scenario& scenario, const RunRecord& record) {
  const Verdict verdict = judge_run(scenario, record);
  ScenarioResult result = describe_scenario(profile, scenario);
  result.false_opening_count = verdict.false_opening_count;
  result.failures = list_failures(verdict);
  for (const IncidentSummary& summary : verdict.incidents) {
    result.incidents.push_back(make_incident_result(summary, scenario));
  }
  const std::vector<RecordedIncident> incidents = group_incidents(scenario, record);
  for (std::size_t index = 0; index < incidents.size(); ++index) {
    result.incidents.at(index).losses.front().is_urgent_import =
        has_urgent_import(incidents[index], scenario);
  }
  sum_automatic_openings(record, result);
  if (std::ranges::count(verdict.violations, Promise::shed, &Violation::promise) > 0) {
    result.comparison = compare_with_baselines(scenario, record);
    apply_oracle(scenario, record, verdict, result);
  }
  return result;
}

}  // namespace zomara

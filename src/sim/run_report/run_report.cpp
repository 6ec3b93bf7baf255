#include "sim/run_report/run_report.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "common/input/files.hpp"
#include "coordinator/reports/report.hpp"
#include "sim/verdict/incidents.hpp"
#include "sim/verdict/island_history.hpp"

namespace zomara {
namespace {

constexpr double plotted_lead_s = 2;
constexpr double max_plotted_duration_s = 60;

void add_openings(IncidentReport& incident, const Grid& grid, const RunRecord& record,
                  const RecordedIncident& recorded) {
  const double start_s = recorded.start_s;
  const auto is_in_island = [&](FeederId id) {
    return contains_bus(recorded.island, grid[id].bus);
  };
  std::map<std::pair<FeederId, std::uint32_t>, LogRow> entries;
  for (const LogRow& row : record.log) {
    entries[{row.feeder, row.operation_count}] = row;
  }
  std::set<TableVersion> versions;
  // An old table can arm a feeder that an operator or an earlier incident has opened.
  std::map<std::uint32_t, bool> is_open;
  for (const BreakerRow& row : record.breakers) {
    if (row.mode == TripMode::operator_command || row.time_s < start_s ||
        row.time_s >= recorded.end_s || !is_in_island(row.feeder)) {
      is_open[to_index(row.feeder)] = row.operation == BreakerOperation::open;
      continue;
    }
    const LogRow& entry = entries[{row.feeder, row.operation_count}];
    incident.openings.push_back({row.feeder, row.time_s - start_s, std::string(to_string(row.mode)),
                                 row.command_time_s - start_s, row.mw, entry.estimate_mw,
                                 to_index(row.table_version), entry.reason});
    if (record.rankings.contains(row.table_version) && versions.insert(row.table_version).second) {
      std::vector<ReportedRank>& ranking =
          versions.size() == 1 ? incident.ranking
                               : incident.later_rankings[to_index(row.table_version)];
      for (const RankingRow& rank : record.rankings.at(row.table_version)) {
        ranking.push_back({rank.feeder,
                           rank.state != RankingState::disarmed &&
                               !is_open[to_index(rank.feeder)] && is_in_island(rank.feeder),
                           rank.mw});
      }
    }
  }
}

void add_unit_actions(IncidentReport& incident, const Grid& grid, const RunRecord& record,
                      const RecordedIncident& recorded) {
  const double end_s = std::min(recorded.end_s, recorded.get_last_loss_s() + loss_recovery_s);
  std::map<UnitId, ReportedUnitAction> actions;
  for (const UnitCommandRow& row : record.unit_commands) {
    if (row.time_s < recorded.start_s || row.time_s >= end_s ||
        !contains_bus(recorded.island, grid[row.unit].bus)) {
      continue;
    }
    ReportedUnitAction& action = actions[row.unit];
    action.unit = grid[row.unit].name;
    if (row.is_trip) {
      action.action = UnitControl::trip;
    } else if (std::abs(row.offset_mw) > std::abs(action.commanded_mw)) {
      action.action = row.offset_mw > 0 ? UnitControl::relief : UnitControl::runback;
      action.commanded_mw = row.offset_mw;
    }
    action.delivered_mw = row.delivered_mw;
  }
  for (auto& [unit, action] : actions) {
    incident.unit_actions.push_back(std::move(action));
  }
}

IncidentReport describe_incident(const Grid& grid, const RunRecord& record,
                                 const IncidentSummary& summary, const RecordedIncident& recorded) {
  const double start_s = summary.start_s;
  IncidentReport incident{fmt::format("Incident at {:.3f} s", start_s), summary.nadir_hz};
  if (!summary.island.empty()) {
    incident.title += " in " + summary.island;
  }
  for (std::size_t index = 0; index < summary.losses.size(); ++index) {
    const LossRow& row = summary.losses[index];
    const std::optional<double>& relief_ms = summary.relief_ms.at(index);
    if (row.source == import_source && row.mw <= 0) {
      incident.title += fmt::format(", surplus of {:.1f} MW", std::abs(row.mw));
      continue;
    }
    incident.title += relief_ms ? fmt::format(", relief in {:.0f} ms", *relief_ms) : ", no relief";
    incident.losses.push_back(
        {row.time_s - start_s, row.source == import_source ? "The import" : row.source, row.mw});
  }
  const IslandHistory islands(record);
  for (const FrequencyRow& row : islands.get_frequency(recorded.get_bus())) {
    const double time_s = row.time_s - start_s;
    if (time_s >= -plotted_lead_s && time_s <= max_plotted_duration_s &&
        row.time_s < recorded.end_s) {
      incident.trace.push_back({time_s, row.coi_hz, row.min_hz, row.max_hz});
    }
  }
  for (const FaultRow& row : record.faults) {
    if (row.node.role == Role::relay && row.start_s < recorded.get_last_loss_s() + 1 &&
        row.end_s > start_s - plotted_lead_s) {
      incident.known_faults[to_id<FeederId>(row.node.index)] = to_string(row.type);
    }
  }
  add_openings(incident, grid, record, recorded);
  add_unit_actions(incident, grid, record, recorded);
  return incident;
}

}  // namespace

void write_run_report(const std::filesystem::path& directory, const Scenario& scenario,
                      const RunRecord& record, const Verdict& verdict) {
  ReportDocument report{
      "Load-shedding run report",
      fmt::format(
          "Scheme {}, dispatch {}, seed {}, {} relays, {} s. Frequency, losses and "
          "openings are the simulated plant's true values; estimates are from the event log.",
          scheme_names.at(to_index(scenario.options.scheme)), scenario.dispatch, scenario.seed,
          scenario.grid->feeders.size(), scenario.duration_s)};
  for (std::size_t index = 0; index < promise_names.size(); ++index) {
    const auto violation =
        std::ranges::find(verdict.violations, to_id<Promise>(index), &Violation::promise);
    const bool is_held = violation == verdict.violations.end();
    report.promises.push_back({std::string(promise_names[index]),
                               is_held ? PromiseState::held : PromiseState::broken,
                               is_held ? "" : violation->message});
  }
  const std::vector<RecordedIncident> incidents = group_incidents(scenario, record);
  for (std::size_t index = 0; index < verdict.incidents.size(); ++index) {
    report.incidents.push_back(
        describe_incident(*scenario.grid, record, verdict.incidents[index], incidents.at(index)));
  }
  write_file(directory / "report.html",
             format_html_report(report, *scenario.grid, scenario.options));
}

}  // namespace zomara

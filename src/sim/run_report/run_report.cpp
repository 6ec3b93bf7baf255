#include "sim/run_report/run_report.hpp"

#include <algorithm>
#include <limits>
#include <set>

#include <fmt/core.h>

#include "common/input/files.hpp"
#include "coordinator/reports/report.hpp"

namespace zomara {
namespace {

constexpr double plotted_lead_s = 2;
constexpr double max_plotted_duration_s = 60;

void add_openings(IncidentReport& incident, const RunRecord& record, double start_s, double end_s) {
  std::map<std::pair<FeederId, std::uint32_t>, LogRow> entries;
  for (const LogRow& row : record.log) {
    entries[{row.feeder, row.operation_count}] = row;
  }
  std::set<TableVersion> versions;
  // An old table can arm a feeder that an operator or an earlier incident has opened.
  std::map<std::uint32_t, bool> is_open;
  for (const BreakerRow& row : record.breakers) {
    if (row.mode == TripMode::operator_command || row.time_s < start_s || row.time_s >= end_s) {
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
                           rank.state != RankingState::disarmed && !is_open[to_index(rank.feeder)],
                           rank.mw});
      }
    }
  }
}

void add_unit_actions(IncidentReport& incident, const Grid& grid, const RunRecord& record,
                      double start_s, double end_s) {
  std::map<UnitId, ReportedUnitAction> actions;
  for (const UnitCommandRow& row : record.unit_commands) {
    if (row.time_s < start_s || row.time_s >= end_s) {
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
                                 const IncidentSummary& summary, double end_s) {
  const double start_s = summary.start_s;
  IncidentReport incident{fmt::format("Incident at {:.3f} s", start_s), summary.nadir_hz};
  for (const std::optional<double>& relief_ms : summary.relief_ms) {
    incident.title += relief_ms ? fmt::format(", relief in {:.0f} ms", *relief_ms) : ", no relief";
  }
  double last_loss_s = start_s;
  for (const LossRow& row : record.losses) {
    if (row.time_s >= start_s && row.time_s < end_s) {
      incident.losses.push_back({row.time_s - start_s, row.source, row.mw});
      last_loss_s = row.time_s;
    }
  }
  for (const FrequencyRow& row : record.frequency) {
    const double time_s = row.time_s - start_s;
    if (time_s >= -plotted_lead_s && time_s <= max_plotted_duration_s && row.time_s < end_s) {
      incident.trace.push_back({time_s, row.coi_hz, row.min_hz, row.max_hz});
    }
  }
  for (const FaultRow& row : record.faults) {
    if (row.node.role == Role::relay && row.start_s < last_loss_s + 1 &&
        row.end_s > start_s - plotted_lead_s) {
      incident.known_faults[to_id<FeederId>(row.node.index)] = to_string(row.type);
    }
  }
  add_openings(incident, record, start_s, end_s);
  add_unit_actions(incident, grid, record, start_s, std::min(end_s, last_loss_s + loss_recovery_s));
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
  for (std::size_t index = 0; index < verdict.incidents.size(); ++index) {
    const double end_s = index + 1 < verdict.incidents.size()
                             ? verdict.incidents[index + 1].start_s
                             : std::numeric_limits<double>::infinity();
    report.incidents.push_back(
        describe_incident(*scenario.grid, record, verdict.incidents[index], end_s));
  }
  write_file(directory / "report.html",
             format_html_report(report, *scenario.grid, scenario.options));
}

}  // namespace zomara

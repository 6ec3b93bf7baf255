#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double required_deficit_share = 0.6;
constexpr double action_deadline_s = 2;

/// A relay that was cut off earlier may hold an expired table, or one from before other switching.
double get_earliest_isolation_s(const RunRecord& record, double loss_s) {
  double time_s = loss_s - table_min_lifetime_s + 1;
  for (const BreakerRow& row : record.breakers) {
    if (row.time_s < loss_s) {
      time_s = std::max(time_s, row.time_s + loss_recovery_s);
    }
  }
  return time_s;
}

void check_cut_off_relays(const RecordIndex& run, const LossRow& loss, TableVersion version,
                          ViolationList& violations) {
  const double deadline_s = loss.time_s + action_deadline_s;
  const double earliest_isolation_s = get_earliest_isolation_s(run.record, loss.time_s);
  const auto is_recent_isolation = [&](const FaultRow& fault) {
    return fault.type == FaultType::isolate && fault.start_s > earliest_isolation_s;
  };
  double cumulative_mw = 0;
  for (const RankingRow& row : run.get_ranking(version)) {
    if (row.state == RankingState::disarmed) {
      continue;
    }
    cumulative_mw += row.mw;
    if (cumulative_mw > required_deficit_share * loss.mw) {
      return;
    }
    const std::vector<FaultRow> faults =
        run.get_faults(row.feeder, loss.time_s - table_max_age_s, deadline_s);
    if (!faults.empty() && std::ranges::all_of(faults, is_recent_isolation) &&
        !run.has_sensor_fault(row.feeder, loss.time_s, deadline_s) &&
        !run.is_open(row.feeder, deadline_s)) {
      violations.add_violation("no_local_action",
                               "cut-off {} (rank {}) held a fresh table and did not act on it",
                               run.get_name(row.feeder), row.rank);
    }
  }
}

}  // namespace

void check_no_round_trip(const RecordIndex& run, ViolationList& violations) {
  for (const RecordedIncident& incident : run.incidents) {
    const auto opening =
        std::ranges::find(incident.openings, TripMode::adaptive, &BreakerRow::mode);
    if (incident.losses.front().mw >= standalone_loss_mw && opening != incident.openings.end()) {
      check_cut_off_relays(run, incident.losses.front(), (*opening)->table_version, violations);
    }
  }
}

}  // namespace zomara

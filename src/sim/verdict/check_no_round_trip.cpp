#include <algorithm>
#include <cmath>

#include "sim/verdict/battery_history.hpp"
#include "sim/verdict/checks.hpp"
#include "sim/verdict/net_deficit.hpp"

namespace zomara {
namespace {

constexpr double required_deficit_share = 0.6;
constexpr double action_deadline_s = 2;
/// A version committed less than this before an isolation may not have arrived.
constexpr double table_delivery_s = 1;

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

/// The ranks, by feeder, of the feeders that `ranking` puts within the first `limit_mw`.
std::map<FeederId, std::uint32_t> find_leading_ranks(std::span<const RankingRow> ranking,
                                                     double limit_mw) {
  std::map<FeederId, std::uint32_t> ranks;
  for (const RankingRow& row : ranking) {
    if (row.state != RankingState::disarmed) {
      limit_mw -= row.mw;
      if (limit_mw < 0) {
        break;
      }
      ranks.emplace(row.feeder, row.rank);
    }
  }
  return ranks;
}

/// A relay is judged on its own table only if its loads agree with those of the fleet's table, or
/// a `load_ramp` explains the difference.
bool has_plausible_loads(const RecordIndex& run, TableVersion held_version,
                         TableVersion fleet_version) {
  if (std::ranges::count(run.scenario.events, EventType::load_ramp, &ScenarioEvent::type) > 0) {
    return true;
  }
  std::vector<double> held_mw(run.grid.feeders.size());
  for (const RankingRow& row : run.get_ranking(held_version)) {
    held_mw[to_index(row.feeder)] = row.mw;
  }
  return std::ranges::all_of(run.get_ranking(fleet_version), [&](const RankingRow& row) {
    const double mw = held_mw[to_index(row.feeder)];
    return row.state != RankingState::armed ||
           std::abs(row.mw - mw) <= std::max({0.2 * std::abs(row.mw), 0.2 * std::abs(mw), 0.1});
  });
}

/// The versions that a relay with `faults` may hold if it receives nothing at `loss_s`.
std::vector<TableVersion> list_held_versions(const RunRecord& record,
                                             const std::vector<FaultRow>& faults, double loss_s) {
  const auto isolation = std::ranges::find_if(faults, [&](const FaultRow& fault) {
    return fault.start_s <= loss_s && loss_s < fault.end_s &&
           fault.direction != IsolationDirection::outbound;
  });
  std::vector<TableVersion> versions;
  for (const TableCommitRow& table : record.tables) {
    if (isolation == faults.end() || table.committed_s > isolation->start_s) {
      break;
    }
    if (table.committed_s <= isolation->start_s - table_delivery_s) {
      versions.clear();
    }
    versions.push_back(table.version);
  }
  return versions;
}

void check_cut_off_relays(const RecordIndex& run, const RecordedIncident& incident,
                          TableVersion fleet_version, double loss_mw, ViolationList& violations) {
  const LossRow& loss = incident.losses.front();
  const double deadline_s = loss.time_s + action_deadline_s;
  const double earliest_isolation_s = get_earliest_isolation_s(run.record, loss.time_s);
  const auto is_recent_isolation = [&](const FaultRow& fault) {
    return fault.type == FaultType::isolate && fault.start_s > earliest_isolation_s;
  };
  // Batteries precede rank 1, unless no command can reach them.
  const double battery_mw = run.is_wide_area_down(loss.time_s, deadline_s)
                                ? 0
                                : sum_battery_headroom_mw(run, incident, /*is_dependable=*/false);
  std::map<TableVersion, std::map<FeederId, std::uint32_t>> leading_ranks;
  for (const auto& [version, ranking] : run.record.rankings) {
    if (has_plausible_loads(run, version, fleet_version)) {
      leading_ranks[version] =
          find_leading_ranks(ranking, required_deficit_share * loss_mw - battery_mw);
    }
  }
  for (std::size_t index = 0; index < run.grid.feeders.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const std::vector<FaultRow> faults =
        run.get_faults(feeder, loss.time_s - table_max_age_s, deadline_s);
    if (faults.empty() || !contains_bus(incident.island, run.get_bus(feeder)) ||
        !std::ranges::all_of(faults, is_recent_isolation) ||
        run.has_sensor_fault(feeder, loss.time_s, deadline_s) || run.is_open(feeder, deadline_s)) {
      continue;
    }
    std::vector<TableVersion> versions = list_held_versions(run.record, faults, loss.time_s);
    std::erase_if(versions, [&](TableVersion version) { return !leading_ranks.contains(version); });
    if (versions.empty()) {
      versions.push_back(fleet_version);
    }
    const auto is_leading = [&](TableVersion version) {
      return leading_ranks[version].contains(feeder);
    };
    if (std::ranges::all_of(versions, is_leading)) {
      violations.add_violation("no_local_action",
                               "cut-off {} (rank {}) held a fresh table and did not act on it",
                               run.get_name(feeder), leading_ranks[versions.back()][feeder]);
    }
  }
}

/// The newest version with a recorded ranking that relays could act on until the deadline.
std::optional<TableVersion> find_fresh_version(const RecordIndex& run, double loss_s) {
  const SystemOptions& options = run.scenario.options;
  std::optional<TableVersion> version;
  for (const TableCommitRow& table : run.record.tables) {
    if (table.committed_s <= loss_s + action_deadline_s &&
        table.measured_s > loss_s + action_deadline_s - table_min_lifetime_s &&
        run.record.rankings.contains(table.version)) {
      version = table.version;
    }
  }
  return options.scheme == Scheme::adaptive && !options.start_in_shadow ? version : std::nullopt;
}

}  // namespace

void check_no_round_trip(const RecordIndex& run, ViolationList& violations) {
  for (const RecordedIncident& incident : run.incidents) {
    const auto opening =
        std::ranges::find(incident.openings, TripMode::adaptive, &BreakerRow::mode);
    // A table does not say which feeders are within the first 60% of an island's import.
    const bool is_promised = incident.losses.front().mw >= standalone_loss_mw &&
                             !incident.starts_with_import &&
                             incident.end_s > incident.start_s + action_deadline_s;
    if (!is_promised) {
      continue;
    }
    const LossRow& loss = incident.losses.front();
    if (opening != incident.openings.end()) {
      check_cut_off_relays(run, incident, (*opening)->table_version, loss.mw, violations);
    } else if (const auto version = find_fresh_version(run, loss.time_s)) {
      // Opening nothing is right if load has dropped by as much, or the generation has returned.
      const double net_mw =
          loss.mw + std::min(0.0, get_switched_load_mw(run.scenario, incident, loss.time_s));
      if (net_mw >= standalone_loss_mw) {
        check_cut_off_relays(run, incident, *version, net_mw, violations);
      }
    }
  }
}

}  // namespace zomara

#include <algorithm>
#include <set>

#include "verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double min_allowance_s = 0.1;
constexpr double network_event_margin_s = 0.3;
constexpr double price_deadline_s = 35;

double get_allowance_s(const Scenario& scenario, double time_s) {
  double delay_ms = 0;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.at_s - network_event_margin_s <= time_s &&
        time_s <= event.at_s + event.duration_s.value_or(infinite_s) + network_event_margin_s) {
      delay_ms = std::max(delay_ms, event.delay_ms + event.jitter_ms);
    }
  }
  return min_allowance_s + 2e-3 * delay_ms;
}

void check_prices(const RecordIndex& run, const TableCommitRow& table, ViolationList& violations) {
  const std::span<const RankingRow> ranking = run.get_ranking(table.version);
  std::vector<double> prices;
  std::set<std::uint32_t> ranks;
  for (const RankingRow& row : ranking) {
    ranks.insert(row.rank);
    if (row.state != RankingState::disarmed) {
      prices.push_back(row.continuity_price);
    }
  }
  if (!std::ranges::is_sorted(prices) || ranks.size() != run.grid.feeders.size()) {
    violations.add_violation("price_order", "version {} does not rank each feeder once, by price",
                             to_index(table.version));
  }
  const ScenarioEvent* latest = nullptr;
  for (const ScenarioEvent& event : run.scenario.events) {
    if (event.type == EventType::set_price && event.at_s < table.committed_s &&
        (latest == nullptr || event.at_s > latest->at_s)) {
      latest = &event;
    }
  }
  if (latest != nullptr && table.committed_s - latest->at_s > price_deadline_s &&
      std::ranges::count(ranking, latest->continuity_price, &RankingRow::continuity_price) == 0) {
    violations.add_violation("ignored_price", "version {} ignores the set_price at {} s",
                             to_index(table.version), latest->at_s);
  }
}

void check_arming(const RecordIndex& run, const TableCommitRow& table, ViolationList& violations) {
  const double start_s = table.measured_s - 1;
  const double end_s = table.committed_s;
  if (run.exceeds_server_budget(start_s, end_s)) {
    return;
  }
  const bool has_failover = std::ranges::any_of(run.server_faults, [&](const FaultRow& fault) {
    return start_s <= fault.start_s && fault.start_s <= end_s;
  });
  for (const RankingRow& row : run.get_ranking(table.version)) {
    if (row.state == RankingState::armed || (row.state == RankingState::silent && has_failover) ||
        !run.grid[row.feeder].is_sheddable || row.mw <= 0) {
      continue;
    }
    const bool was_open =
        run.is_open(row.feeder, end_s + 0.1) || run.is_open(row.feeder, start_s - rejoin_time_s);
    if (!was_open && !run.has_fault(row.feeder, start_s, end_s) &&
        !run.has_sensor_fault(row.feeder, start_s, end_s)) {
      violations.add_violation("not_armed", "version {} does not arm healthy feeder {}",
                               to_index(table.version), run.get_name(row.feeder));
    }
  }
}

/// Checks the adaptive openings of one incident that name one version.
void check_openings(const RecordIndex& run, const RecordedIncident& incident,
                    const RankedOpenings& group, bool is_promised, ViolationList& violations) {
  const auto is_skipped = [&](const RankingRow& row, double deadline_s) {
    return row.state == RankingState::armed && !run.is_open(row.feeder, deadline_s) &&
           !run.has_fault(row.feeder, incident.start_s, deadline_s) &&
           !run.has_sensor_fault(row.feeder, incident.start_s, deadline_s);
  };
  const auto operates_after = [&](const RankingRow& row, double time_s) {
    const BreakerRows& operations = run.get_operations(row.feeder);
    return !operations.empty() && operations.back()->time_s > time_s;
  };
  // No row before `first` can be skipped at a later deadline, so the usual cost is linear.
  auto first = group.ranking.begin();
  for (const auto& [opening, rank] : group.openings) {
    const std::string& name = run.get_name(opening->feeder);
    if (rank == 0) {
      violations.add_violation("missing_ranking", "the record lacks the rank of {} in version {}",
                               name, to_index(opening->table_version));
    }
    if (!is_promised || run.has_sensor_fault(opening->feeder, incident.start_s, opening->time_s)) {
      continue;
    }
    const double earliest_deadline_s = opening->time_s + min_allowance_s;
    while (first != group.ranking.end() && !is_skipped(*first, earliest_deadline_s) &&
           !operates_after(*first, earliest_deadline_s)) {
      ++first;
    }
    const double deadline_s = opening->time_s + get_allowance_s(run.scenario, opening->time_s);
    for (auto row = first; row != group.ranking.end() && row->rank < rank; ++row) {
      if (is_skipped(*row, deadline_s)) {
        violations.add_violation("inversion",
                                 "{} (rank {}) opened at {:.3f} s while {} (rank {}) stayed closed",
                                 name, rank, opening->time_s, run.get_name(row->feeder), row->rank);
        break;
      }
    }
  }
}

}  // namespace

void check_order(const RecordIndex& run, ViolationList& violations) {
  for (const auto& item : run.record.rankings) {
    const TableCommitRow* committed = run.find_table(item.first);
    const TableCommitRow table = committed != nullptr ? *committed : TableCommitRow{item.first};
    check_prices(run, table, violations);
    check_arming(run, table, violations);
  }
  for (const RecordedIncident& incident : run.incidents) {
    const bool is_promised =
        !run.is_wide_area_down(incident.start_s, incident.get_last_loss_s() + 1);
    for (const RankedOpenings& group : run.group_adaptive_openings(incident)) {
      check_openings(run, incident, group, is_promised, violations);
    }
  }
}

}  // namespace zomara

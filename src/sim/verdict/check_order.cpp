#include <algorithm>
#include <set>

#include "sim/verdict/checks.hpp"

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
}

/// Returns a `set_price` from before `due_s` that `row` lacks, unless a later one explains `row`.
const ScenarioEvent* find_ignored_price(const RecordIndex& run, const RankingRow& row,
                                        double due_s) {
  const ScenarioEvent* ignored = nullptr;
  for (const ScenarioEvent& event : run.scenario.events) {
    if (event.type == EventType::set_price && run.is_selected(event, row.feeder)) {
      if (event.continuity_price == row.continuity_price) {
        ignored = nullptr;
      } else if (event.at_s < due_s) {
        ignored = &event;
      }
    }
  }
  return ignored;
}

/// Returns the start of the last incident that used `table`, or its commit time if that is later.
double get_last_use_s(const RecordIndex& run, const TableCommitRow& table) {
  double time_s = table.committed_s;
  for (const RecordedIncident& incident : run.incidents) {
    if (std::ranges::count(incident.openings, table.version, &BreakerRow::table_version) > 0 &&
        !run.exceeds_server_budget(incident.start_s - 2 * price_deadline_s, incident.start_s)) {
      time_s = std::max(time_s, incident.start_s);
    }
  }
  return time_s;
}

void check_price_changes(const RecordIndex& run, const TableCommitRow& table,
                         ViolationList& violations) {
  const double due_s = get_last_use_s(run, table) - price_deadline_s;
  for (const RankingRow& row : run.get_ranking(table.version)) {
    if (const ScenarioEvent* event = find_ignored_price(run, row, due_s)) {
      violations.add_violation("ignored_price", "version {} ignores the set_price at {} s for {}",
                               to_index(table.version), event->at_s, run.get_name(row.feeder));
      return;
    }
  }
}

/// The record lacks the true load of a closed feeder, but only a `load_ramp` can reverse it.
bool may_export(const RecordIndex& run, FeederId feeder) {
  return run.grid[feeder].peak_mw <= 0 ||
         std::ranges::any_of(run.scenario.events, [&](const ScenarioEvent& event) {
           return event.type == EventType::load_ramp && run.is_selected(event, feeder);
         });
}

void check_arming(const RecordIndex& run, const TableCommitRow& table, ViolationList& violations) {
  const double start_s = table.measured_s - 1;
  const double end_s = table.committed_s;
  if (run.exceeds_server_budget(start_s, end_s)) {
    return;
  }
  for (const RankingRow& row : run.get_ranking(table.version)) {
    if (row.state == RankingState::armed || !run.grid[row.feeder].is_sheddable ||
        (row.mw <= 0 && may_export(run, row.feeder))) {
      continue;
    }
    const bool was_open = run.has_position(row.feeder, true, start_s - rejoin_time_s, end_s + 0.1);
    // An island whose last machine trips keeps its row, and has a frequency of 0.
    const bool was_energized =
        run.islands.is_energized(run.get_bus(row.feeder), start_s - rejoin_time_s) &&
        run.islands.is_energized(run.get_bus(row.feeder), end_s) &&
        run.get_frequency_range(start_s - rejoin_time_s, end_s, run.get_bus(row.feeder)).min_hz > 0;
    if (!was_open && was_energized && !run.has_fault(row.feeder, start_s, end_s)) {
      violations.add_violation("not_armed", "version {} does not arm healthy feeder {}",
                               to_index(table.version), run.get_name(row.feeder));
    }
  }
}

/// Checks the adaptive openings of one incident that name one version.
void check_openings(const RecordIndex& run, const RecordedIncident& incident,
                    const RankedOpenings& group, ViolationList& violations) {
  const auto is_skipped = [&](const RankingRow& row, double deadline_s) {
    return row.state == RankingState::armed && !run.is_open(row.feeder, deadline_s) &&
           !run.has_fault(row.feeder, incident.start_s, deadline_s);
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
    const double deadline_s = opening->time_s + get_allowance_s(run.scenario, opening->time_s);
    const double cut_end_s = std::min(deadline_s, incident.get_last_loss_s() + 1);
    if (run.is_wide_area_down(incident.start_s, cut_end_s) ||
        (incident.is_interrupted && deadline_s > incident.end_s)) {
      continue;
    }
    const double earliest_deadline_s = opening->time_s + min_allowance_s;
    while (first != group.ranking.end() && !is_skipped(*first, earliest_deadline_s) &&
           !operates_after(*first, earliest_deadline_s)) {
      ++first;
    }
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
  check_batteries_first(run, violations);
  for (const auto& item : run.record.rankings) {
    const TableCommitRow* committed = run.find_table(item.first);
    const TableCommitRow table = committed != nullptr ? *committed : TableCommitRow{item.first};
    check_prices(run, table, violations);
    check_price_changes(run, table, violations);
    check_arming(run, table, violations);
  }
  for (const RecordedIncident& incident : run.incidents) {
    for (const RankedOpenings& group : run.group_adaptive_openings(incident)) {
      check_openings(run, incident, group, violations);
    }
  }
}

}  // namespace zomara

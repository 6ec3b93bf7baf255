#include "sim/verdict/record_index.hpp"

#include <algorithm>
#include <cmath>

#include "sim/scenario/relay_selection.hpp"

namespace zomara {
namespace {

template <typename Fault>
bool touches_interval(const Fault& fault, double start_s, double end_s) {
  return fault.start_s <= end_s && fault.end_s + rejoin_time_s >= start_s;
}

bool has_fault_in(const std::vector<FaultRow>& faults, double start_s, double end_s) {
  return std::ranges::any_of(
      faults, [&](const FaultRow& fault) { return touches_interval(fault, start_s, end_s); });
}

bool blocks_traffic(const FaultRow& fault) { return fault.type != FaultType::breaker_stuck; }

double get_outage_s(const std::vector<FaultRow>& faults, double time_s, double slack_s) {
  double start_s = time_s;
  for (auto fault = faults.rbegin(); fault != faults.rend(); ++fault) {
    if (blocks_traffic(*fault) && fault->start_s <= start_s && start_s <= fault->end_s + slack_s) {
      start_s = fault->start_s;
    }
  }
  return time_s - start_s;
}

}  // namespace

RecordIndex::RecordIndex(const Scenario& run_scenario, const RunRecord& run_record)
    : scenario(run_scenario),
      record(run_record),
      grid(*scenario.grid),
      islands(record),
      incidents(group_incidents(scenario, record)),
      operations_(grid.feeders.size()),
      relay_faults_(grid.feeders.size()),
      selections_(select_relays(scenario, record.initial_ranking)) {
  std::ranges::for_each(selections_, std::ranges::sort);
  for (const BreakerRow& row : record.breakers) {
    operations_.at(to_index(row.feeder)).push_back(&row);
    if (row.operation == BreakerOperation::open) {
      openings.push_back(&row);
      if (row.mode != TripMode::operator_command) {
        automatic_openings.push_back(&row);
      }
    }
  }
  for (const FaultRow& fault : record.faults) {
    if (fault.node.role == Role::relay) {
      relay_faults_.at(fault.node.index).push_back(fault);
    } else {
      server_faults.push_back(fault);
      faults_by_server_[fault.node].push_back(fault);
    }
  }
  for (const TableCommitRow& table : record.tables) {
    commit_times_s.push_back(table.committed_s);
  }
  std::ranges::sort(commit_times_s);
}

std::vector<BreakerRows> RecordIndex::group_by_island(const BreakerRows& rows,
                                                      double time_s) const {
  std::map<const IslandRow*, BreakerRows> rows_by_island;
  for (const BreakerRow* row : rows) {
    rows_by_island[islands.find_island(get_bus(row->feeder), time_s)].push_back(row);
  }
  std::vector<BreakerRows> groups;
  groups.reserve(rows_by_island.size());
  for (auto& [island, group] : rows_by_island) {
    groups.push_back(std::move(group));
  }
  return groups;
}

bool RecordIndex::is_selected(const ScenarioEvent& event, FeederId feeder) const {
  return std::ranges::binary_search(selections_.at(&event - scenario.events.data()), feeder);
}

const TableCommitRow* RecordIndex::find_table(TableVersion version) const {
  const auto table = std::ranges::lower_bound(record.tables, version, {}, &TableCommitRow::version);
  return table != record.tables.end() && table->version == version ? &*table : nullptr;
}

std::span<const RankingRow> RecordIndex::get_ranking(TableVersion version) const {
  const auto ranking = record.rankings.find(version);
  if (ranking == record.rankings.end()) {
    return {};
  }
  return ranking->second;
}

std::vector<RankedOpenings> RecordIndex::group_adaptive_openings(
    const RecordedIncident& incident) const {
  std::map<TableVersion, BreakerRows> rows_by_version;
  for (const BreakerRow* row : incident.openings) {
    if (row->mode == TripMode::adaptive) {
      rows_by_version[row->table_version].push_back(row);
    }
  }
  std::vector<RankedOpenings> groups;
  for (const auto& [version, rows] : rows_by_version) {
    RankedOpenings group;
    std::ranges::copy_if(
        get_ranking(version), std::back_inserter(group.ranking), [&](const RankingRow& row) {
          return islands.is_connected(incident.get_bus(), get_bus(row.feeder), incident.start_s);
        });
    std::vector<std::uint32_t> ranks(grid.feeders.size());
    for (const RankingRow& row : group.ranking) {
      ranks[to_index(row.feeder)] = row.rank;
    }
    for (const BreakerRow* row : rows) {
      group.openings.push_back({row, ranks[to_index(row->feeder)]});
    }
    groups.push_back(std::move(group));
  }
  return groups;
}

std::vector<RecordInterval> RecordIndex::find_gaps(std::vector<double> times_s,
                                                   double limit_s) const {
  times_s.push_back(scenario.duration_s);
  std::ranges::sort(times_s);
  std::vector<RecordInterval> gaps;
  double start_s = 0;
  for (const double time_s : times_s) {
    const double end_s = std::clamp(time_s, 0.0, scenario.duration_s);
    if (end_s - start_s > limit_s) {
      gaps.push_back({start_s, end_s});
    }
    start_s = end_s;
  }
  return gaps;
}

std::span<const FrequencyRow> RecordIndex::get_frequency(double start_s, double end_s,
                                                         std::optional<BusId> bus) const {
  const std::span<const FrequencyRow> rows = islands.get_frequency(bus);
  const auto first = std::ranges::lower_bound(rows, start_s, {}, &FrequencyRow::time_s);
  const auto last = std::ranges::lower_bound(rows, end_s, {}, &FrequencyRow::time_s);
  return {first, std::max(first, last)};
}

FrequencyRange RecordIndex::get_frequency_range(double start_s, double end_s,
                                                std::optional<BusId> bus) const {
  FrequencyRange range;
  for (const FrequencyRow& row : get_frequency(start_s, end_s, bus)) {
    range.min_hz = std::min(range.min_hz, row.min_hz);
    range.max_hz = std::max(range.max_hz, row.max_hz);
  }
  return range;
}

bool RecordIndex::is_steady(double start_s, double end_s, double margin_hz, BusId bus) const {
  const FrequencyRange range = get_frequency_range(start_s, end_s, bus);
  return range.min_hz >= scenario.options.steady_minimum_hz - scale_hz(margin_hz) &&
         range.max_hz <= scenario.options.steady_maximum_hz + scale_hz(margin_hz) &&
         std::ranges::none_of(automatic_openings, [&](const BreakerRow* opening) {
           return start_s <= opening->time_s && opening->time_s <= end_s &&
                  islands.is_connected(bus, get_bus(opening->feeder), opening->time_s);
         });
}

bool RecordIndex::is_open(FeederId feeder, double time_s) const {
  const BreakerRows& rows = get_operations(feeder);
  const auto next = std::ranges::upper_bound(rows, time_s, {}, &BreakerRow::time_s);
  return next != rows.begin() && (*std::prev(next))->operation == BreakerOperation::open;
}

bool RecordIndex::has_position(FeederId feeder, bool is_open_position, double start_s,
                               double end_s) const {
  return is_open(feeder, start_s) == is_open_position ||
         std::ranges::any_of(get_operations(feeder), [&](const BreakerRow* row) {
           return start_s < row->time_s && row->time_s <= end_s;
         });
}

double RecordIndex::get_closed_mw(double start_s, double end_s, BusId bus) const {
  double closed_mw = 0;
  for (auto row = std::ranges::lower_bound(record.breakers, start_s, {}, &BreakerRow::time_s);
       row != record.breakers.end() && row->time_s <= end_s; ++row) {
    if (row->operation == BreakerOperation::close &&
        islands.is_connected(bus, get_bus(row->feeder), row->time_s)) {
      closed_mw += row->mw;
    }
  }
  return closed_mw;
}

bool RecordIndex::is_local_switching(const BreakerRow& row) const {
  return row.mode == TripMode::operator_command &&
         std::ranges::any_of(scenario.events, [&](const ScenarioEvent& event) {
           return event.type == EventType::local_switching && is_selected(event, row.feeder) &&
                  event.is_open == (row.operation == BreakerOperation::open) &&
                  std::abs(row.command_time_s - event.at_s) < 0.1;
         });
}

std::vector<FaultRow> RecordIndex::get_faults(FeederId feeder, double start_s, double end_s) const {
  std::vector<FaultRow> faults = relay_faults_[to_index(feeder)];
  std::erase_if(faults,
                [&](const FaultRow& fault) { return !touches_interval(fault, start_s, end_s); });
  return faults;
}

bool RecordIndex::has_fault(FeederId feeder, double start_s, double end_s) const {
  return has_fault_in(relay_faults_[to_index(feeder)], start_s, end_s);
}

bool RecordIndex::has_sensor_fault(FeederId feeder, double start_s, double end_s) const {
  return std::ranges::any_of(record.sensor_faults, [&](const SensorFaultRow& fault) {
    return fault.feeder == feeder && touches_interval(fault, start_s, end_s);
  });
}

bool RecordIndex::is_unreachable(const Substation& substation, double start_s, double end_s) const {
  const auto is_relay_unreachable = [&](FeederId feeder) {
    double outage_end_s = start_s;
    for (const FaultRow& fault : relay_faults_[to_index(feeder)]) {
      // A relay that loses only inbound traffic still reports.
      if (blocks_traffic(fault) && fault.direction != IsolationDirection::inbound &&
          fault.start_s <= outage_end_s) {
        outage_end_s = std::max(outage_end_s, fault.end_s);
      }
    }
    return outage_end_s >= end_s;
  };
  return !substation.feeders.empty() &&
         std::ranges::all_of(substation.feeders, is_relay_unreachable);
}

bool RecordIndex::has_unobservable_substation(double start_s, double end_s,
                                              std::optional<BusId> bus) const {
  const auto is_faulty = [&](FeederId feeder) { return has_fault(feeder, start_s, end_s); };
  return std::ranges::any_of(grid.substations, [&](const Substation& substation) {
    return !substation.feeders.empty() && std::ranges::all_of(substation.feeders, is_faulty) &&
           (islands.is_connected(bus, substation.bus, start_s) ||
            islands.is_connected(bus, substation.bus, end_s));
  });
}

int RecordIndex::count_faulty_servers(Role role, double start_s, double end_s) const {
  int max_count = 0;
  // The count rises only at the start of a fault.
  for (const FaultRow& fault : server_faults) {
    if (fault.node.role == role && touches_interval(fault, start_s, end_s)) {
      const double time_s = std::max(fault.start_s, start_s);
      const int count = std::ranges::count_if(faults_by_server_, [&](const auto& item) {
        return item.first.role == role && has_fault_in(item.second, time_s, time_s);
      });
      max_count = std::max(max_count, count);
    }
  }
  return max_count;
}

int RecordIndex::count_server_faults(double start_s, double end_s) const {
  return std::max({count_faulty_servers(Role::store, start_s, end_s),
                   count_faulty_servers(Role::coordinator, start_s, end_s),
                   count_faulty_servers(Role::concentrator, start_s, end_s)});
}

bool RecordIndex::is_wide_area_down(double start_s, double end_s) const {
  return count_faulty_servers(Role::concentrator, start_s, end_s) > 1 ||
         std::ranges::all_of(relay_faults_, [&](const std::vector<FaultRow>& faults) {
           return has_fault_in(faults, start_s, end_s);
         });
}

double RecordIndex::get_table_outage_s(FeederId feeder, double time_s, double slack_s) const {
  if (scenario.options.scheme == Scheme::fixed_stages) {
    return infinite_s;
  }
  const auto next_commit = std::ranges::upper_bound(commit_times_s, time_s);
  const double last_commit_s = next_commit == commit_times_s.begin() ? 0 : *std::prev(next_commit);
  // Concentrators excuse a relay only for as long as three of them have been out together.
  std::vector<double> concentrator_outages_s(3, 0.0);
  for (const auto& [node, faults] : faults_by_server_) {
    if (node.role == Role::concentrator) {
      concentrator_outages_s.push_back(get_outage_s(faults, time_s, slack_s));
    }
  }
  std::ranges::sort(concentrator_outages_s, std::greater());
  return std::max({get_outage_s(relay_faults_[to_index(feeder)], time_s, slack_s),
                   time_s - last_commit_s, concentrator_outages_s[2]});
}

bool RecordIndex::may_lack_table(FeederId feeder, double time_s) const {
  const double outage_s = get_table_outage_s(feeder, time_s, rejoin_time_s);
  return outage_s > table_min_lifetime_s ||
         std::ranges::count(get_faults(feeder, time_s - outage_s, time_s), FaultType::crash,
                            &FaultRow::type) > 0;
}

bool RecordIndex::is_fleet_in_fallback(const RecordedIncident& incident) const {
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    if (!may_lack_table(to_id<FeederId>(index), incident.get_last_loss_s())) {
      return false;
    }
  }
  return true;
}

}  // namespace zomara

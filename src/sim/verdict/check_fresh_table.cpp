#include <algorithm>

#include "sim/verdict/checks.hpp"

namespace zomara {
namespace {

constexpr double normal_gap_s = 2;
constexpr double failover_gap_s = 5;
constexpr double outage_gap_s = 15;  // Recovery from more server faults than the budget.

constexpr double backstop_margin_hz = 0.01;

// A fixed stage must act once frequency has passed it by these margins.
constexpr double stage_margin_hz = 0.02;
constexpr double stage_margin_s = 0.1;
constexpr double breaker_allowance_s = 0.2;

/// Only the part of the gap that lies inside the fault budget counts.
bool is_gap_too_long(const RecordIndex& run, double start_s, double end_s) {
  constexpr double step_s = 0.1;
  double counted_s = end_s - start_s;
  for (int index = 0; start_s + step_s * index < end_s; ++index) {
    const double time_s = start_s + step_s * index;
    if (run.exceeds_server_budget(time_s, time_s) || run.is_wide_area_down(time_s, time_s)) {
      counted_s -= std::min(step_s, end_s - time_s);
    }
  }
  const bool has_failover = std::ranges::any_of(run.server_faults, [&](const FaultRow& fault) {
    const bool is_starting = start_s - failover_gap_s <= fault.start_s && fault.start_s <= end_s;
    return start_s <= fault.end_s + rejoin_time_s && (is_starting || fault.end_s <= end_s);
  });
  const double limit_s = has_failover ? failover_gap_s : normal_gap_s;
  return counted_s > (run.exceeds_server_budget(start_s, end_s) ? outage_gap_s : limit_s);
}

void check_commits(const RecordIndex& run, ViolationList& violations) {
  const std::vector<TableCommitRow>& tables = run.record.tables;
  const auto is_misordered = [](const TableCommitRow& first, const TableCommitRow& second) {
    return first.version >= second.version || first.committed_s > second.committed_s;
  };
  if (std::ranges::adjacent_find(tables, is_misordered) != tables.end()) {
    violations.add_violation("version_order", "table versions do not strictly increase");
  }
  for (const auto& [start_s, end_s] : run.find_gaps(run.commit_times_s, normal_gap_s)) {
    if (is_gap_too_long(run, start_s, end_s)) {
      violations.add_violation("commit_gap", "no table was committed from {:.2f} s to {:.2f} s",
                               start_s, end_s);
    }
  }
}

void check_trip_mode(const RecordIndex& run, const BreakerRow& opening, ViolationList& violations) {
  const double time_s = opening.command_time_s;
  if (opening.mode == TripMode::adaptive) {
    const TableCommitRow* table = run.find_table(opening.table_version);
    if (table == nullptr || table->committed_s > time_s ||
        time_s - table->measured_s > table_max_age_s) {
      violations.add_violation(
          "unusable_table", "{} acted on version {}, uncommitted or expired at {:.3f} s",
          run.get_name(opening.feeder), to_index(opening.table_version), time_s);
    }
    return;
  }
  const bool is_backstop =
      run.get_frequency_range(time_s - 1, time_s, run.get_bus(opening.feeder)).min_hz <=
      run.scenario.options.minimum_hz + run.scale_hz(backstop_margin_hz);
  if (!is_backstop && !run.may_lack_table(opening.feeder, time_s) &&
      !run.exceeds_server_budget(time_s, time_s)) {
    violations.add_violation("early_fallback",
                             "{} opened in fallback at {:.3f} s although it could hold a table",
                             run.get_name(opening.feeder), time_s);
  }
}

/// Returns the first interval of `duration_s` in which every substation of `rows` is below
/// `limit_hz`.
std::optional<RecordInterval> find_under_frequency(std::span<const FrequencyRow> rows,
                                                   double limit_hz, double duration_s) {
  double start_s = infinite_s;
  for (const FrequencyRow& row : rows) {
    start_s = row.max_hz < limit_hz ? std::min(start_s, row.time_s) : infinite_s;
    if (row.time_s - start_s >= duration_s) {
      return RecordInterval{start_s, row.time_s};
    }
  }
  return std::nullopt;
}

bool must_use_stage(const RecordIndex& run, FeederId feeder, const RecordInterval& interval) {
  const bool is_running = std::ranges::all_of(
      run.get_faults(feeder, interval.start_s, interval.end_s), [&](const FaultRow& fault) {
        return fault.type == FaultType::isolate && fault.end_s > interval.end_s;
      });
  return is_running && run.islands.is_energized(run.get_bus(feeder), interval.end_s) &&
         run.get_table_outage_s(feeder, interval.start_s, 0) > table_max_age_s &&
         !run.has_sensor_fault(feeder, interval.start_s, interval.end_s);
}

void check_fixed_stages(const RecordIndex& run, ViolationList& violations) {
  std::map<std::tuple<double, double, BusId>, std::vector<FeederId>> feeders_by_stage;
  for (std::size_t index = 0; index < run.record.fixed_stages.size(); ++index) {
    if (const FixedStageRow& row = run.record.fixed_stages[index]; row.fallback_hz) {
      const auto feeder = to_id<FeederId>(index);
      feeders_by_stage[{*row.fallback_hz, row.fallback_delay_s, run.get_bus(feeder)}].push_back(
          feeder);
    }
  }
  for (const auto& [stage, feeders] : feeders_by_stage) {
    const auto [threshold_hz, delay_s, bus] = stage;
    const std::optional<RecordInterval> interval = find_under_frequency(
        run.islands.get_frequency(bus), threshold_hz - run.scale_hz(stage_margin_hz),
        delay_s + stage_margin_s);
    for (const FeederId feeder : feeders) {
      if (interval && must_use_stage(run, feeder, *interval) &&
          !run.is_open(feeder, interval->end_s + breaker_allowance_s)) {
        violations.add_violation("missed_stage",
                                 "{} had no fresh table and stayed closed below its {:g} Hz stage",
                                 run.get_name(feeder), threshold_hz);
      }
    }
  }
}

}  // namespace

void check_fresh_table(const RecordIndex& run, ViolationList& violations) {
  check_commits(run, violations);
  for (const BreakerRow* opening : run.automatic_openings) {
    check_trip_mode(run, *opening, violations);
  }
  check_fixed_stages(run, violations);
}

}  // namespace zomara

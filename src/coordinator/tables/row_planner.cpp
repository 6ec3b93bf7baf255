#include "coordinator/tables/row_planner.hpp"

#include <algorithm>
#include <map>
#include <string_view>

#include "common/protocol/report.hpp"

namespace zomara {
namespace {

constexpr int max_snapshot_count = 60;

/// A relay whose table is older than this has missed a newer one.
constexpr Duration max_current_table_age = 3s;
/// A relay that missed a table has reported that, or is silent in the previous table, by this time.
constexpr Duration silence_detection_time = 5s;

constexpr Duration max_arming_delay = 2s;

/// With fewer measured feeders, a tariff's trend is mostly their own noise.
constexpr int min_trend_feeder_count = 3;

/// What the previous table implies about a feeder that is not heard now.
struct PreviousRow {
  FeederRow row;
  GridTime may_act_until;
  bool was_heard = false;
};

std::vector<PreviousRow> read_previous_rows(const TableArchive& tables, std::size_t feeder_count) {
  std::vector<PreviousRow> rows(feeder_count);
  if (tables.rows.empty()) {
    return rows;
  }
  const stored::TableRows& table = tables.rows.back();
  const GridTime planned_time = to_grid_time(table.header().planned_ns());
  auto remaining_ms = table.silent_remaining_ms().begin();
  for (int index = 0; index < table.rows_size(); ++index) {
    PreviousRow& previous = rows[index];
    previous.row = decode_row(table.rows(index));
    previous.was_heard = !previous.row.is_estimated;
    if (previous.row.state == wire::FEEDER_ARMED) {
      previous.may_act_until = planned_time + table_max_age;
    } else if (previous.row.state == wire::FEEDER_SILENT) {
      previous.may_act_until = planned_time + std::chrono::milliseconds(*remaining_ms++);
    }
  }
  return rows;
}

/// The change, since the previous table, of the feeders of one tariff that both tables measured.
struct TariffTrend {
  double previous_mw = 0;
  double current_mw = 0;
  int feeder_count = 0;

  double get_ratio() const {
    return feeder_count >= min_trend_feeder_count ? current_mw / previous_mw : 1;
  }
};

using TariffTrends = std::map<std::string_view, TariffTrend>;

TariffTrends compute_trends(const Grid& grid, const std::vector<PreviousRow>& previous_rows,
                            const std::vector<FeederRow>& rows) {
  TariffTrends trends;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const FeederRow& previous = previous_rows[index].row;
    if (!previous.is_estimated && previous.load_mw > 0 && rows[index].load_mw > 0) {
      TariffTrend& trend = trends[grid.feeders[index].tariff];
      trend.previous_mw += previous.load_mw;
      trend.current_mw += rows[index].load_mw;
      ++trend.feeder_count;
    }
  }
  return trends;
}

/// A feeder that is not heard follows its tariff from its load in the previous table. Once its
/// last measurement is older than `table_max_age`, its own load history is preferred. A relay that
/// is heard but cannot measure its load gets the same estimate, and stays armed.
std::vector<FeederRow> compute_loads(const Grid& grid, const FleetState& fleet,
                                     const std::vector<PreviousRow>& previous_rows,
                                     const LoadHistory& history, GridTime now) {
  std::vector<FeederRow> rows(grid.feeders.size());
  std::vector<FeederId> unmeasured_feeders;
  double measured_mw = 0;
  double measured_peak_mw = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const FeederStatus& status = fleet.get_feeders()[index];
    if (status.breaker.is_open || status.is_isolated || grid.feeders[index].is_retired) {
      continue;
    }
    if (status.is_reporting(now) && status.load_age <= max_load_age) {
      rows[index].load_mw = status.load_mw;
      measured_mw += std::abs(status.load_mw);
      measured_peak_mw += std::abs(grid.feeders[index].peak_mw);
    } else {
      unmeasured_feeders.push_back(to_id<FeederId>(index));
    }
  }
  TariffTrends trends =
      unmeasured_feeders.empty() ? TariffTrends() : compute_trends(grid, previous_rows, rows);
  for (const FeederId feeder : unmeasured_feeders) {
    const PreviousRow& previous = previous_rows[to_index(feeder)];
    double load_mw = previous.row.load_mw * trends[grid[feeder].tariff].get_ratio();
    // A previous load of 0 is a breaker that was last seen open, perhaps by another leader.
    if (now >= previous.may_act_until && load_mw != 0) {
      load_mw = history.estimate_load_mw(feeder, now).value_or(load_mw);
    }
    if (load_mw == 0 && fleet[feeder].is_reporting(now)) {
      load_mw = fleet[feeder].load_mw;
    }
    // The previous table and the history may hold readings of the same faulty channel.
    if (fleet[feeder].has_implausible_load()) {
      load_mw = grid[feeder].peak_mw * (measured_peak_mw > 0 ? measured_mw / measured_peak_mw : 1);
    }
    rows[to_index(feeder)] = {.is_estimated = !fleet[feeder].is_reporting(now), .load_mw = load_mw};
  }
  return rows;
}

/// The importing feeders whose relays are not heard, and may still act.
std::vector<FeederId> list_silent_feeders(const std::vector<PreviousRow>& previous_rows,
                                          const std::vector<FeederRow>& rows, GridTime now) {
  std::vector<FeederId> feeders;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].is_estimated && rows[index].load_mw > 0 &&
        now < previous_rows[index].may_act_until) {
      feeders.push_back(to_id<FeederId>(index));
    }
  }
  return feeders;
}

/// True if some relay may act on a table that has been replaced: it is not heard, or it is heard
/// and receives nothing.
bool may_hold_old_table(const FleetState& fleet, const std::vector<PreviousRow>& previous_rows,
                        GridTime now) {
  const auto is_unheard = [](const PreviousRow& previous) {
    return previous.row.state == wire::FEEDER_SILENT && previous.row.is_estimated;
  };
  const auto reports_old_table = [now](const FeederStatus& status) {
    return status.table_age > max_current_table_age &&
           now - status.report_time + status.table_age < table_max_age;
  };
  return std::ranges::any_of(previous_rows, is_unheard) ||
         std::ranges::any_of(fleet.get_feeders(), reports_old_table);
}

/// Relays receive a table up to 0.2 s apart, so others could rely on a feeder whose own table still
/// disarms it: it was open, exported, or had no device. Its first table therefore lets it act, and
/// only the next promises that.
bool is_newly_sheddable(const PreviousRow& previous, const FeederStatus& status, GridTime now) {
  return previous.row.state == wire::FEEDER_DISARMED &&
         (previous.was_heard || now - status.closing_time < max_arming_delay);
}

/// A feeder that starts to export must keep acting while a cut-off relay may hold a table that arms
/// it, or that relay would open out of order. It is silent meanwhile, because each further table
/// that armed it would restart the wait.
bool must_keep_acting(const PreviousRow& previous, bool has_old_table, GridTime now) {
  const GridTime last_armed_time = previous.may_act_until - table_max_age;
  return now - last_armed_time < (has_old_table ? table_max_age : silence_detection_time);
}

/// Whether a healthy relay of the feeder's substation holds a table, or an unheard one still may.
bool has_backup_relay(const Grid& grid, const FleetState& fleet,
                      const std::vector<PreviousRow>& previous_rows, FeederId feeder,
                      GridTime now) {
  return std::ranges::any_of(grid[grid[feeder].substation].feeders, [&](FeederId neighbour) {
    const FeederStatus& status = fleet[neighbour];
    return status.is_reporting(now) ? status.mode == wire::RELAY_ADAPTIVE &&
                                          (status.alarms & wire::RELAY_ALARM_SENSOR) == 0
                                    : now < previous_rows[to_index(neighbour)].may_act_until;
  });
}

}  // namespace

stored::TableRows RowPlanner::plan_rows(const FleetState& fleet, const CommittedState& state,
                                        const BalanceInputs& balance_inputs, GridTime now) {
  const auto previous_rows = read_previous_rows(state.tables, grid_->feeders.size());
  std::vector<FeederRow> rows =
      compute_loads(*grid_, fleet, previous_rows, state.load_history, now);
  stored::TableRows table;
  *table.mutable_balance() = balance_loads(now, state.tables, fleet, balance_inputs,
                                           list_silent_feeders(previous_rows, rows, now), rows);
  if (naive_lag_ > 0s) {
    delay_loads(now, rows);
  }
  const bool has_old_table = may_hold_old_table(fleet, previous_rows, now);
  GridTime measured_time = now;
  double total_mw = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    FeederRow& row = rows[index];
    const FeederStatus& status = fleet.get_feeders()[index];
    const bool has_device_fault = now < status.device_fault_end;
    const bool is_unreachable = has_device_fault && !status.is_known(now);
    // The breaker of a relay that is not heard is unknown even if its device is only slow.
    const bool is_inoperable = is_unreachable && status.is_reporting(now);
    const bool can_shed = grid_->feeders[index].is_sheddable && row.load_mw > 0 && !is_unreachable;
    const bool is_closed = row.is_estimated ? row.load_mw != 0 : !status.breaker.is_open;
    GridTime may_act_until = previous_rows[index].may_act_until;
    if (can_shed && !row.is_estimated) {
      const bool is_new = is_newly_sheddable(previous_rows[index], status, now);
      // A slow device still opens its breakers, but their order is not promised.
      const bool is_promised = !is_new && !has_device_fault && status.is_known(now);
      row.state = is_promised ? wire::FEEDER_ARMED : wire::FEEDER_SILENT;
      may_act_until = now + table_max_age;
      const Duration load_age = status.load_age <= max_load_age ? status.load_age : 0s;
      measured_time = std::min(measured_time, status.report_time - load_age);
    } else if (can_shed && now < may_act_until) {
      row.state = wire::FEEDER_SILENT;
      // The row echoes the newest report, and a relay that is cut off one way still receives it.
      may_act_until = std::max(may_act_until, status.report_time + table_max_age);
    } else if (can_shed && has_backup_trip_ &&
               has_backup_relay(*grid_, fleet, previous_rows, to_id<FeederId>(index), now)) {
      // Its load is an estimate, so it is not armed. Rounds and thresholds count it all the same.
      row.state = wire::FEEDER_SILENT;
      may_act_until = now;
    } else if (is_closed && !is_inoperable &&
               must_keep_acting(previous_rows[index], has_old_table, now)) {
      row.state = wire::FEEDER_SILENT;
    }
    if (row.state == wire::FEEDER_SILENT) {
      table.add_silent_remaining_ms((may_act_until - now) / 1ms);
    }
    table.add_rows(encode_row(row));
    total_mw += row.load_mw;
  }
  table.mutable_header()->set_feeder_count(table.rows_size());
  table.mutable_header()->set_planned_ns(to_nanoseconds(now));
  table.mutable_header()->set_measured_ns(to_nanoseconds(measured_time));
  table.mutable_header()->set_load_mw(static_cast<float>(total_mw));
  return table;
}

void RowPlanner::delay_loads(GridTime now, std::vector<FeederRow>& rows) {
  if (snapshots_.empty() || now - snapshots_.back().time >= naive_lag_ / max_snapshot_count) {
    snapshots_.push_back({now, rows});
  }
  while (snapshots_.size() > 1 && now - snapshots_[1].time >= naive_lag_) {
    snapshots_.pop_front();
  }
  for (std::size_t index = 0; index < rows.size(); ++index) {
    double& delayed_mw = snapshots_.front().rows[index].load_mw;
    if (delayed_mw == 0) {
      delayed_mw = rows[index].load_mw;
    } else if (rows[index].load_mw != 0) {
      rows[index].load_mw = delayed_mw;
    }
  }
}

}  // namespace zomara

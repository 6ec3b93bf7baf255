#include "coordinator/tables/load_balance.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/table_limits.hpp"

namespace zomara {
namespace {

/// Line losses take this share of a change of generation, with an error of as much for each unit.
constexpr double marginal_loss_share = 0.04;

// An unexplained change beyond these shares of the unheard load has another cause.
constexpr double max_change_share = 0.5;
constexpr double max_change_share_per_s = 0.1;

constexpr int baseline_scan_count = 4;

/// Governors swing for this long after frequency has shown a step of power.
constexpr Duration settling_time = 8s;

/// One scan of the units' telemetry, with the tables' values at its time.
struct Scan {
  UnitState units;
  double unmetered_mw = 0;  ///< Generation, less the load without any correction.
  double correction_mw = 0;
};

GridTime get_planned_time(const stored::TableRows& table) {
  return to_grid_time(table.header().planned_ns());
}

/// Interpolates between the tables around the scan, of which the newest is `balance` at `now`.
/// Returns nothing for a scan before the last disturbance.
std::optional<Scan> make_scan(UnitState units, const TableArchive& tables, GridTime now,
                              const stored::LoadBalance& balance) {
  const GridTime time = std::min(units.measured_time, now - 1ns);
  const auto later = std::ranges::upper_bound(tables.rows, time, {}, get_planned_time);
  if (time < to_grid_time(balance.first_scan_ns()) || later == tables.rows.begin()) {
    return std::nullopt;
  }
  const bool is_newest = later == tables.rows.end();
  const stored::LoadBalance& before = later[-1].balance();
  const stored::LoadBalance& after = is_newest ? balance : later->balance();
  const GridTime start = get_planned_time(later[-1]);
  const double weight =
      to_seconds(time - start) / to_seconds((is_newest ? now : get_planned_time(*later)) - start);
  const double correction_mw = std::lerp(before.correction_mw(), after.correction_mw(), weight);
  const double unmetered_mw = (1 - marginal_loss_share) * units.sum_outputs_mw() -
                              std::lerp(before.sampled_mw(), after.sampled_mw(), weight) +
                              correction_mw;
  return Scan{std::move(units), unmetered_mw, correction_mw};
}

/// Newest first. It ends at the last disturbance, or with the baseline's scans before `onset`.
std::vector<Scan> list_scans(const UnitState& newest, const TableArchive& tables, GridTime now,
                             const stored::LoadBalance& balance, GridTime onset) {
  std::vector<Scan> scans;
  int earlier_count = 0;
  auto table = tables.rows.rbegin();
  for (auto scan = make_scan(newest, tables, now, balance); scan;
       scan = make_scan(read_unit_state(*table), tables, now, balance)) {
    const GridTime time = scans.emplace_back(std::move(*scan)).units.measured_time;
    table = std::find_if(table, tables.rows.rend(), [time](const stored::TableRows& item) {
      return to_grid_time(item.header().telemetry_ns()) < time;
    });
    earlier_count += time <= onset ? 1 : 0;
    if (earlier_count == baseline_scan_count || table == tables.rows.rend()) {
      break;
    }
  }
  return scans;
}

/// The change of `unmetered_mw` that telemetry's noise and line losses can explain.
double compute_tolerance_mw(const UnitState& earlier, const UnitState& later) {
  double moved_mw = 0;
  for (std::size_t unit = 0; unit < std::min(earlier.output_mw.size(), later.output_mw.size());
       ++unit) {
    moved_mw += std::abs(later.output_mw[unit] - earlier.output_mw[unit]);
  }
  return std::hypot(2 * later.compute_resolution_mw(), marginal_loss_share * moved_mw);
}

/// Whether feeders with a load of `unheard_mw` can explain the change from `earlier` to `later`.
bool is_plausible_change(const Scan& later, const Scan& earlier, double unheard_mw) {
  const double duration_s = to_seconds(later.units.measured_time - earlier.units.measured_time);
  return std::abs(later.unmetered_mw - earlier.unmetered_mw) <=
         compute_tolerance_mw(earlier.units, later.units) +
             unheard_mw * std::min(max_change_share, max_change_share_per_s * duration_s);
}

/// The new `LoadBalance::correction_mw`, for feeders that carry `silent_mw` of `unheard_mw` and
/// were measured until `onset`. Returns nothing if `scans` do not show their load.
std::optional<double> compute_correction_mw(std::vector<Scan> scans, GridTime onset,
                                            double silent_mw, double unheard_mw) {
  const auto step = std::ranges::adjacent_find(scans, [&](const Scan& later, const Scan& earlier) {
    return !is_plausible_change(later, earlier, unheard_mw);
  });
  scans.erase(step == scans.end() ? step : step + 1, scans.end());
  // Frozen telemetry would contradict every change of the measured load.
  if (scans.size() < 2 || scans[0].units.output_mw == scans[1].units.output_mw) {
    return std::nullopt;
  }
  const Scan& newest = scans.front();
  const auto first = std::find_if(scans.begin() + 1, scans.end() - 1, [onset](const Scan& scan) {
    return scan.units.measured_time <= onset;
  });
  const std::span baseline(first, scans.end());
  double change_mw = newest.unmetered_mw;
  for (const Scan& scan : baseline) {
    change_mw -= scan.unmetered_mw / baseline.size();
  }
  const double tolerance_mw = compute_tolerance_mw(first->units, newest.units);
  if (max_change_share * unheard_mw < tolerance_mw ||
      !is_plausible_change(newest, *first, unheard_mw)) {
    return std::nullopt;
  }
  // It is 0 within the tolerance, and approaches the whole change beyond it.
  const double significant_mw =
      std::abs(change_mw) > tolerance_mw ? change_mw - tolerance_mw * tolerance_mw / change_mw : 0;
  return first->correction_mw + significant_mw * silent_mw / unheard_mw;
}

/// The load of `rows` at the present voltage and frequency.
double sum_sampled_mw(GridTime now, const FleetState& fleet, const std::vector<FeederRow>& rows) {
  double relief_share = 0;
  int concentrator_count = 0;
  for (const ConcentratorStatus& status : fleet.get_concentrators()) {
    if (now - status.summary_time <= report_timeout) {
      relief_share += (status.load_relief_share - relief_share) / ++concentrator_count;
    }
  }
  double total_mw = 0;
  for (const FeederRow& row : rows) {
    total_mw += row.load_mw - relief_share * std::abs(row.load_mw);
  }
  return total_mw;
}

/// Whether a breaker has opened under load since the newest table. Frequency hardly shows a loss
/// that is shed at once, and the units' telemetry shows it later than the breakers do.
bool has_new_opening(const TableArchive& tables, const FleetState& fleet) {
  if (tables.rows.empty()) {
    return false;
  }
  const stored::TableRows& table = tables.rows.back();
  for (int index = 0; index < table.rows_size(); ++index) {
    if (fleet[to_id<FeederId>(index)].breaker.is_open &&
        decode_row(table.rows(index)).load_mw != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

stored::LoadBalance balance_loads(GridTime now, const TableArchive& tables, const FleetState& fleet,
                                  const BalanceInputs& inputs,
                                  std::span<const FeederId> silent_feeders,
                                  std::vector<FeederRow>& rows) {
  stored::LoadBalance balance =
      tables.rows.empty() ? stored::LoadBalance() : tables.rows.back().balance();
  if (!inputs.is_frequency_undisturbed || has_new_opening(tables, fleet)) {
    balance.set_first_scan_ns(to_nanoseconds(now + settling_time));
  } else if (balance.first_scan_ns() == 0) {
    balance.set_first_scan_ns(to_nanoseconds(now));
  }
  balance.set_sampled_mw(sum_sampled_mw(now, fleet, rows));
  // A feeder's part of the change grows with its load, and with the time since its last report.
  const auto get_silence_s = [&](FeederId feeder) {
    return to_seconds(std::min<Duration>(now - fleet[feeder].report_time, table_max_age));
  };
  double silent_mw = 0;
  double weight_mw_s = 0;
  for (const FeederId feeder : silent_feeders) {
    silent_mw += rows[to_index(feeder)].load_mw;
    weight_mw_s += rows[to_index(feeder)].load_mw * get_silence_s(feeder);
  }
  if (weight_mw_s > 0) {
    double unheard_mw = 0;
    for (const FeederRow& row : rows) {
      unheard_mw += row.is_estimated ? std::abs(row.load_mw) : 0;
    }
    const GridTime onset = now - from_seconds(weight_mw_s / silent_mw);
    const double missing_mw =
        compute_correction_mw(list_scans(inputs.units, tables, now, balance, onset), onset,
                              silent_mw, unheard_mw)
            .value_or(balance.correction_mw()) -
        balance.correction_mw();
    for (const FeederId feeder : silent_feeders) {
      double& load_mw = rows[to_index(feeder)].load_mw;
      const double added_mw = load_mw * std::clamp(missing_mw * get_silence_s(feeder) / weight_mw_s,
                                                   -max_change_share, max_change_share);
      load_mw += added_mw;
      balance.set_sampled_mw(balance.sampled_mw() + added_mw);
      balance.set_correction_mw(balance.correction_mw() + added_mw);
    }
  }
  return balance;
}

}  // namespace zomara

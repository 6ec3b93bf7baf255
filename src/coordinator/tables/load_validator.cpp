#include "coordinator/tables/load_validator.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "common/core/median.hpp"
#include "common/protocol/load_limits.hpp"

namespace zomara {
namespace {

// Ratios of `peak_mw`, or of the fleet's median load if that is higher.
/// Ordinary swings of load stay below this.
constexpr double min_suspect_ratio = 1.5;
/// Below this a true change is so likely that only a step at a single bus is compared.
constexpr double min_gross_ratio = 2.5;
constexpr Duration max_step_duration = 2s;

/// A baseline precedes at least this share of the largest change within `max_baseline_age`.
constexpr double min_change_share = 0.8;
constexpr Duration max_baseline_age = 2min;

/// A suspect reading that has changed by less than this share of itself is not the failed one.
constexpr double min_own_change_share = 0.2;

/// Governors and telemetry have followed a true step by then, so the result is final.
constexpr Duration settling_time = 10s;

double compute_load_ratio(const Grid& grid, const FleetState& fleet, GridTime now) {
  std::vector<double> ratios;
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    const FeederStatus& status = fleet.get_feeders()[index];
    if (status.is_measured(now) && grid.feeders[index].peak_mw > 0) {
      ratios.push_back(status.reported_load_mw / grid.feeders[index].peak_mw);
    }
  }
  return ratios.empty() ? 1 : select_median<double>(ratios);
}

bool exceeds_peak(const Feeder& feeder, const FeederStatus& status, double load_ratio,
                  double ratio) {
  return std::abs(status.reported_load_mw) >
         ratio * std::max(1.0, load_ratio) * std::abs(feeder.peak_mw);
}

std::set<BusId> list_gross_buses(const Grid& grid, const FleetState& fleet, double load_ratio,
                                 const std::vector<FeederId>& suspects) {
  std::set<BusId> buses;
  for (const FeederId feeder : suspects) {
    if (exceeds_peak(grid[feeder], fleet[feeder], load_ratio, min_gross_ratio)) {
      buses.insert(grid[feeder].bus);
    }
  }
  return buses;
}

}  // namespace

/// An open feeder still reports the load from before it opened.
std::vector<FeederId> LoadValidator::list_suspect_feeders(GridTime now,
                                                          const FleetState& fleet) const {
  std::vector<FeederId> suspects;
  for (std::size_t index = 0; index < grid_->feeders.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const FeederStatus& status = fleet[feeder];
    const bool was_excluded = status.has_implausible_load();
    if ((was_excluded || status.is_measured(now)) &&
        exceeds_peak((*grid_)[feeder], status, load_ratio_, min_suspect_ratio)) {
      suspects.push_back(feeder);
    }
  }
  return suspects;
}

/// Returns nothing if `table` knows no load of `feeder`.
std::optional<double> LoadValidator::get_baseline_mw(const stored::TableRows& table,
                                                     FeederId feeder) const {
  if (std::cmp_greater_equal(to_index(feeder), table.rows_size())) {
    return std::nullopt;
  }
  const FeederRow row = decode_row(table.rows(static_cast<int>(to_index(feeder))));
  return row.is_estimated && row.load_mw == 0 ? std::nullopt : std::optional(row.load_mw);
}

double LoadValidator::compute_change_mw(const stored::TableRows& table, FeederId feeder,
                                        const FleetState& fleet) const {
  return fleet[feeder].reported_load_mw -
         get_baseline_mw(table, feeder).value_or(load_ratio_ * (*grid_)[feeder].peak_mw);
}

double LoadValidator::sum_changes_mw(const stored::TableRows& table,
                                     const std::vector<FeederId>& feeders,
                                     const FleetState& fleet) const {
  double change_mw = 0;
  for (const FeederId feeder : feeders) {
    change_mw += compute_change_mw(table, feeder, fleet);
  }
  return change_mw;
}

/// A recent baseline has the least change of unmetered load and sources since it.
const stored::TableRows& LoadValidator::find_baseline(const TableArchive& tables,
                                                      const std::vector<FeederId>& suspects,
                                                      const FleetState& fleet) const {
  if (tables.rows.empty()) {
    return stored::TableRows::default_instance();
  }
  const Duration max_age = list_gross_buses(*grid_, fleet, load_ratio_, suspects).empty()
                               ? max_step_duration
                               : max_baseline_age;
  const GridTime oldest_time =
      std::max(confirmed_time_, to_grid_time(tables.rows.back().header().planned_ns()) - max_age);
  std::vector<double> changes_mw;
  for (auto table = tables.rows.rbegin(); table != tables.rows.rend(); ++table) {
    changes_mw.push_back(std::abs(sum_changes_mw(*table, suspects, fleet)));
    if (to_grid_time(table->header().planned_ns()) <= oldest_time) {
      break;
    }
  }
  const double min_change_mw = min_change_share * std::ranges::max(changes_mw);
  const auto change = std::ranges::find_if(
      changes_mw, [min_change_mw](double change_mw) { return change_mw >= min_change_mw; });
  return tables.rows.rbegin()[change - changes_mw.begin()];
}

/// Returns how much more the load than the generation has risen since the baseline.
double LoadValidator::compute_imbalance_mw(GridTime now, const std::vector<FeederId>& suspects,
                                           const UnitState& units, const FleetState& fleet) const {
  const stored::TableRows& baseline = comparison_->baseline;
  double imbalance_mw = sum_changes_mw(baseline, suspects, fleet);
  if (baseline.rows().empty()) {
    return imbalance_mw;
  }
  for (std::size_t index = 0; index < grid_->feeders.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    const std::optional<double> baseline_mw = get_baseline_mw(baseline, feeder);
    if (baseline_mw && fleet[feeder].breaker.is_open) {
      imbalance_mw -= *baseline_mw;
    } else if (baseline_mw && fleet[feeder].is_measured(now) &&
               !std::ranges::binary_search(suspects, feeder)) {
      imbalance_mw += fleet[feeder].reported_load_mw - *baseline_mw;
    }
  }
  return imbalance_mw - (units.sum_outputs_mw() - read_unit_state(baseline).sum_outputs_mw());
}

void LoadValidator::compare_suspects(GridTime now, const TableArchive& tables,
                                     const UnitState& units, const std::vector<FeederId>& suspects,
                                     FleetState& fleet) {
  // Tables omit a contradicted change, so a newer baseline would hide that generation has followed.
  if (!comparison_) {
    comparison_ = {find_baseline(tables, suspects, fleet), false, now};
  }
  const double change_mw = sum_changes_mw(comparison_->baseline, suspects, fleet);
  if (std::abs(change_mw) <= units.compute_resolution_mw()) {
    return comparison_.reset();
  }
  const bool is_contradicted = compute_imbalance_mw(now, suspects, units, fleet) / change_mw > 0.5;
  if (std::exchange(comparison_->is_contradicted, is_contradicted) != is_contradicted) {
    comparison_->result_time = now;
  }
  const bool is_final = units.measured_time - comparison_->result_time >= settling_time;
  for (const FeederId feeder : suspects) {
    if (is_contradicted && std::abs(compute_change_mw(comparison_->baseline, feeder, fleet)) >
                               min_own_change_share * std::abs(fleet[feeder].reported_load_mw)) {
      fleet.distrust_load(feeder);
      if (is_final) {
        rejected_feeders_.insert(std::ranges::upper_bound(rejected_feeders_, feeder), feeder);
      }
    }
  }
  if (is_final) {
    confirmed_time_ = now - settling_time / 2;
    comparison_.reset();
  }
}

void LoadValidator::validate_loads(GridTime now, const TableArchive& tables, const UnitState& units,
                                   FleetState& fleet) {
  // The leader has validated the tables that precede this node's start.
  confirmed_time_ = confirmed_time_ == GridTime() ? now : confirmed_time_;
  load_ratio_ = compute_load_ratio(*grid_, fleet, now);
  std::erase_if(rejected_feeders_,
                [&](FeederId feeder) { return !fleet[feeder].has_implausible_load(); });
  std::vector<FeederId> suspects;
  for (const FeederId feeder : list_suspect_feeders(now, fleet)) {
    const FeederStatus& status = fleet[feeder];
    if (status.breaker.is_open || std::ranges::binary_search(rejected_feeders_, feeder)) {
      fleet.distrust_load(feeder);
    } else if (status.is_reporting(now) &&
               is_plausible_load(status.reported_load_mw, (*grid_)[feeder].peak_mw)) {
      suspects.push_back(feeder);
    }
  }
  // A failed channel or PMU affects one bus, and a true change usually several.
  const std::set<BusId> gross_buses = list_gross_buses(*grid_, fleet, load_ratio_, suspects);
  const auto get_bus = [this](FeederId feeder) { return (*grid_)[feeder].bus; };
  if (!gross_buses.empty() ||
      std::ranges::adjacent_find(suspects, std::not_equal_to(), get_bus) != suspects.end()) {
    std::erase_if(suspects,
                  [&](FeederId feeder) { return !gross_buses.contains(get_bus(feeder)); });
  }
  if (suspects.empty()) {
    comparison_.reset();
  } else {
    compare_suspects(now, tables, units, suspects, fleet);
  }
}

}  // namespace zomara

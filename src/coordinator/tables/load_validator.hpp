#pragma once

#include <optional>
#include <vector>

#include "coordinator/state/table_archive.hpp"
#include "coordinator/tables/fleet_state.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// Compares load readings beyond `peak_mw` with unit telemetry. Generation follows a true change of
/// load, and does not follow a failed channel.
class LoadValidator {
 public:
  /// `grid` must outlive the validator.
  explicit LoadValidator(const Grid& grid) : grid_(&grid) {}

  /// Calls `fleet.distrust_load` for each reading that generation contradicts.
  void validate_loads(GridTime now, const TableArchive& tables, const UnitState& units,
                      FleetState& fleet);

 private:
  /// A change of the suspect readings that is being compared with generation.
  struct Comparison {
    stored::TableRows baseline;  ///< The newest table that precedes the change.
    bool is_contradicted = false;
    GridTime result_time;  ///< When `is_contradicted` last changed.
  };

  std::vector<FeederId> list_suspect_feeders(GridTime now, const FleetState& fleet) const;
  std::optional<double> get_baseline_mw(const stored::TableRows& table, FeederId feeder) const;
  double compute_change_mw(const stored::TableRows& table, FeederId feeder,
                           const FleetState& fleet) const;
  double sum_changes_mw(const stored::TableRows& table, const std::vector<FeederId>& feeders,
                        const FleetState& fleet) const;
  const stored::TableRows& find_baseline(const TableArchive& tables,
                                         const std::vector<FeederId>& suspects,
                                         const FleetState& fleet) const;
  double compute_imbalance_mw(GridTime now, const std::vector<FeederId>& suspects,
                              const UnitState& units, const FleetState& fleet) const;
  void compare_suspects(GridTime now, const TableArchive& tables, const UnitState& units,
                        const std::vector<FeederId>& suspects, FleetState& fleet);

  const Grid* grid_;
  double load_ratio_ = 1;  ///< The median of load over `peak_mw`.
  std::optional<Comparison> comparison_;
  GridTime confirmed_time_;  ///< The changes before this time have a final result.
  /// Ascending. They stay excluded, whatever generation does, while they are suspect.
  std::vector<FeederId> rejected_feeders_;
};

}  // namespace zomara

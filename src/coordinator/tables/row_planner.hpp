#pragma once

#include <deque>
#include <vector>

#include "common/core/options.hpp"
#include "common/protocol/table_limits.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/tables/fleet_state.hpp"
#include "coordinator/tables/load_balance.hpp"

namespace zomara {

/// Decides each feeder's state and load for the next table. All that must survive a change of
/// leader is in the previous committed table.
class RowPlanner {
 public:
  RowPlanner(const Grid& grid, const SystemOptions& options)
      : grid_(&grid),
        naive_lag_(from_seconds(options.naive_load_lag_s)),
        has_backup_trip_(options.has_backup_trip()) {}

  /// Fills the rows, the balance, and the header's `planned_ns`, `measured_ns` and `load_mw`.
  stored::TableRows plan_rows(const FleetState& fleet, const CommittedState& state,
                              const BalanceInputs& balance_inputs, GridTime now);

 private:
  struct LoadSnapshot {
    GridTime time;
    std::vector<FeederRow> rows;
  };

  /// Implements `naive_load_lag_s`.
  void delay_loads(GridTime now, std::vector<FeederRow>& rows);

  const Grid* grid_;
  Duration naive_lag_;
  bool has_backup_trip_;
  std::deque<LoadSnapshot> snapshots_;
};

}  // namespace zomara

#pragma once

#include <span>
#include <vector>

#include "coordinator/state/table_archive.hpp"
#include "coordinator/tables/fleet_state.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

struct BalanceInputs {
  const UnitState& units;
  /// Since the previous table. Otherwise a source or a load without a meter may have switched.
  bool is_frequency_undisturbed = false;
};

/// Adds the change of generation that no measured load explains to the rows of `silent_feeders`,
/// whose relays are unheard and may still act. Returns the record to store with `rows`.
stored::LoadBalance balance_loads(GridTime now, const TableArchive& tables, const FleetState& fleet,
                                  const BalanceInputs& inputs,
                                  std::span<const FeederId> silent_feeders,
                                  std::vector<FeederRow>& rows);

}  // namespace zomara

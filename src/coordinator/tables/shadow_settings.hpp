#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara {

/// Puts `feeders` in shadow mode, or arms them.
void set_shadow_mode(const std::vector<FeederId>& feeders, bool is_shadowed,
                     stored::Settings& settings);

bool is_shadow_mode_requested(const SystemOptions& options, const stored::Settings& settings,
                              std::uint32_t feeder);

/// Lists in `order` those of its feeders that `settings` leave in shadow mode.
void add_shadowed_feeders(const SystemOptions& options, const stored::Settings& settings,
                          stored::Order& order);

/// Returns the feeders that are in shadow mode under the order active at `time`, ascending.
std::vector<FeederId> list_shadowed_feeders(const TableArchive& tables, GridTime time);

/// True if the order that is active at `time` would change the relays' mode with no such command,
/// so that its table must not be sent. `has_reports`: a relay has had the chance to reveal a
/// rollback. After one, an order that arms enough load for every unit is better than fixed stages.
bool has_unrequested_mode(const Grid& grid, const SystemOptions& options,
                          const CommittedState& state, bool has_reports, GridTime time);

/// As `list_shadowed_feeders`, but empty while tables are withheld: any relay may then be armed.
std::vector<FeederId> list_effective_shadowed_feeders(const Grid& grid,
                                                      const SystemOptions& options,
                                                      const CommittedState& state, GridTime time);

}  // namespace zomara

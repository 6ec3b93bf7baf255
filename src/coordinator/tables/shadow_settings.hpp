#pragma once

#include <vector>

#include "common/core/options.hpp"
#include "coordinator/state/table_archive.hpp"

namespace zomara {

/// Puts `feeders` in shadow mode, or arms them.
void set_shadow_mode(const std::vector<FeederId>& feeders, bool is_shadowed,
                     stored::Settings& settings);

/// Lists in `order` those of its feeders that `settings` leave in shadow mode.
void add_shadowed_feeders(const SystemOptions& options, const stored::Settings& settings,
                          stored::Order& order);

/// Returns the feeders that are in shadow mode under the order active at `time`, ascending.
std::vector<FeederId> list_shadowed_feeders(const TableArchive& tables, GridTime time);

/// True if every feeder is in shadow mode at `time`, and no command has asked for that. A store
/// that has lost the fleet's arming is in this state.
bool is_shadowed_by_default(const stored::Settings& settings, const TableArchive& tables,
                            GridTime time);

}  // namespace zomara

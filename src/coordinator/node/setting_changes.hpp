#pragma once

#include <deque>
#include <optional>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Adds to `entry` each setting that differs between `before` and `after` at the entry's time.
void record_setting_changes(const Grid& grid, const SystemOptions& options,
                            const stored::Settings& before, const stored::Settings& after,
                            stored::AuditEntry& entry);

/// Returns the continuity price that `feeder` had at `time`, if a later command has changed it.
std::optional<double> find_replaced_price(const std::deque<stored::AuditEntry>& audit,
                                          FeederId feeder, GridTime time);

}  // namespace zomara

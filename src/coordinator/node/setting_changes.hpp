#pragma once

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Adds to `entry` each setting that differs between `before` and `after` at the entry's time.
void record_setting_changes(const Grid& grid, const SystemOptions& options,
                            const stored::Settings& before, const stored::Settings& after,
                            stored::AuditEntry& entry);

}  // namespace zomara

#pragma once

#include <vector>

#include "common/core/time.hpp"
#include "coordinator/switching/format_2.pb.h"

namespace zomara {

/// Converts a state of format 1 or 2. `request_times` are those of the unanswered restore requests,
/// in ascending order.
wire::SwitchingState migrate_state(const wire::format_2::SwitchingState& old_state,
                                   const std::vector<GridTime>& request_times);

}  // namespace zomara

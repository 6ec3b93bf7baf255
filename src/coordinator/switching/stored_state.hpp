#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "coordinator/switching/switching.pb.h"

namespace zomara {

std::string serialize_switching_state(wire::SwitchingState state);

/// Formats 1 and 2 do not list the unanswered restore requests, so their migration needs those
/// `request_times`, in ascending order. Throws `InputError` for corrupt bytes, an unknown format
/// version or an id outside `grid`.
wire::SwitchingState parse_switching_state(std::string_view bytes, const Grid& grid,
                                           const std::vector<GridTime>& request_times = {});

}  // namespace zomara

#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "common/protocol/table.pb.h"

namespace zomara {

/// The table header that a coordinator would plan at `time` for a steady dispatch, before it has
/// recorded any trip. A unit with no output is offline, unless it is one of `idle_units`.
wire::TableHeader make_steady_header(const Grid& grid, const std::vector<double>& output_mw,
                                     GridTime time, const std::vector<UnitId>& idle_units = {});

}  // namespace zomara

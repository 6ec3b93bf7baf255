#pragma once

#include "coordinator/node/bus_monitor.hpp"
#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// Divides `grid` at `open_lines`, at the splits that concentrators have found, and around dead
/// buses. A division too many only makes a restore more cautious, so any one source suffices.
IslandMap find_islands(const Grid& grid, GridTime now, const BusMonitor& buses,
                       const LineIndexes& open_lines, const UnitState& units);

}  // namespace zomara

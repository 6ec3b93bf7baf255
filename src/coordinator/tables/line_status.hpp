#pragma once

#include <cstdint>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

namespace zomara {

/// Indexes of `Grid::lines`, ascending.
using LineIndexes = std::vector<std::uint32_t>;
using LineNames = google::protobuf::RepeatedPtrField<std::string>;

/// A name that lines.csv no longer has is ignored.
LineIndexes find_lines(const Grid& grid, const LineNames& names);
LineNames get_line_names(const Grid& grid, const LineIndexes& lines);

/// Returns the lines that an operator has marked or that telemetry shows open. Without them the
/// network may be disconnected.
LineIndexes list_out_of_service_lines(const Grid& grid, const stored::Settings& settings);

/// Whether the lines that a node received at `lines_time` may replace those of `settings`. They are
/// outdated if it has missed the scan of `scan_time`, or the telemetry that was committed.
bool are_lines_current(GridTime now, GridTime lines_time, GridTime scan_time,
                       const stored::Settings& settings);

/// Returns `open_lines` less the fewest that keep the network connected, which a power flow needs.
/// A bus without supply has no load, so such a line carries nothing in the model either.
LineIndexes omit_disconnecting_lines(const Grid& grid, const LineIndexes& open_lines);

/// Adds or removes the operator's mark on `lines`.
void mark_lines(const Grid& grid, const LineIndexes& lines, bool is_out_of_service,
                stored::Settings& settings);

}  // namespace zomara

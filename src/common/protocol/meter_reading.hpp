#pragma once

#include "common/core/grid.hpp"
#include "common/core/time.hpp"
#include "common/protocol/telemetry.pb.h"

namespace zomara {

/// The samples in one `wire::MeterReading`. A sample is lost only if this many consecutive
/// datagrams are: 0.16% of samples at 20% loss.
inline constexpr int meter_history_length = 4;

/// Call only for a valid reading.
inline GridTime get_sample_time(const wire::MeterReading& reading) {
  return GridTime(reading.sample_index() * sample_period);
}

/// True if `sender` is the meter of a unit of `grid`, and `reading` has a recent sample time and
/// 1 to `meter_history_length` pairs of values that are NaN or within `get_max_terminal_mva`.
bool is_valid_reading(const Grid& grid, GridTime now, NodeId sender,
                      const wire::MeterReading& reading);

inline constexpr Duration meter_summary_period = 1s;

inline bool has_reading(const wire::MeterRange& range) {
  return range.was_online() || range.was_offline();
}

/// Widens `merged`, which may have no reading, to contain `range`.
void merge_range(const wire::MeterRange& range, wire::MeterRange& merged);

}  // namespace zomara

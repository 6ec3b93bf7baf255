#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/ids.hpp"
#include "core/time.hpp"
#include "state/stored.pb.h"

namespace zomara {

inline constexpr Duration history_resolution = 1min;

struct LoadPoint {
  GridTime start_time;
  double load_mw = 0;
  bool is_estimated = false;  ///< The relay was not heard for most of the minute.
};

/// Each feeder's mean load for each retained minute in which a table was committed.
struct LoadHistory {
  std::deque<stored::LoadMinute> minutes;  ///< Oldest first.

  /// Returns the minutes that start in [begin, end).
  std::vector<LoadPoint> get_points(FeederId feeder, GridTime begin, GridTime end) const;

  /// Returns the load at this time yesterday if it was measured, and otherwise the newest load.
  std::optional<double> estimate_load_mw(FeederId feeder, GridTime time) const;
};

/// Averages the tables planned in the minute from `start_time`, if there are any.
std::optional<stored::LoadMinute> summarize_minute(const std::deque<stored::TableRows>& tables,
                                                   GridTime start_time);

}  // namespace zomara

#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"
#include "coordinator/state/stored.pb.h"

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

  /// Returns the load at this time yesterday, if it was measured with the breaker closed.
  std::optional<double> estimate_load_mw(FeederId feeder, GridTime time) const;

  /// Averages `tables` over the oldest minute that has ended, has a table and is not yet stored.
  /// The result depends only on committed tables, so a new leader continues without a gap.
  std::optional<stored::LoadMinute> summarize_next_minute(
      const std::deque<stored::TableRows>& tables, GridTime now) const;
};

}  // namespace zomara

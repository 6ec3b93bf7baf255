#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "common/core/time.hpp"

namespace zomara {

/// Predicts how long a trip can wait for a device, which takes one request at a time.
class TripQueueMonitor {
 public:
  /// The order allows 100 ms, and the breakers' own times differ by 30 ms.
  static constexpr Duration max_delay = 70ms;
  /// A device or host that is busy for less than this is not slow.
  static constexpr Duration min_slow_time = 2s;

  explicit TripQueueMonitor(int trip_coil_count) : trip_coil_count_(trip_coil_count) {}

  void add_response_time(GridTime now, Duration response_time) {
    std::shift_left(response_times_.begin(), response_times_.end(), 1);
    response_times_.back() = response_time;
    auto times = response_times_;
    std::ranges::sort(times);
    // The last trip waits for a poll, and for the trips of all the other breakers.
    const bool is_slow = trip_coil_count_ * times[times.size() / 2] > max_delay;
    slow_since_ = is_slow ? std::optional(slow_since_.value_or(now)) : std::nullopt;
  }

  /// Whether the median of the recent response times has given more than `max_delay` for
  /// `min_slow_time`.
  bool is_too_slow(GridTime now) const { return now - slow_since_.value_or(now) >= min_slow_time; }

 private:
  int trip_coil_count_;
  std::array<Duration, 15> response_times_{};  ///< Oldest first.
  std::optional<GridTime> slow_since_;
};

}  // namespace zomara

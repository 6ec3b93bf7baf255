#pragma once

#include <algorithm>
#include <array>

#include "common/core/time.hpp"

namespace zomara {

/// Predicts how long a trip can wait for a device, which takes one request at a time.
class TripQueueMonitor {
 public:
  /// The order allows 100 ms, and the breakers' own times differ by 30 ms.
  static constexpr Duration max_delay = 70ms;

  explicit TripQueueMonitor(int trip_coil_count) : trip_coil_count_(trip_coil_count) {}

  void add_response_time(Duration response_time) {
    std::shift_left(response_times_.begin(), response_times_.end(), 1);
    response_times_.back() = response_time;
  }

  /// Returns the median of the recent response times, which ignores a brief stall.
  Duration get_response_time() const {
    auto times = response_times_;
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

  /// Returns the wait of the last trip, behind a poll and the trips of all the other breakers.
  Duration get_delay() const { return trip_coil_count_ * get_response_time(); }

 private:
  int trip_coil_count_;
  std::array<Duration, 15> response_times_{};  ///< Oldest first.
};

}  // namespace zomara

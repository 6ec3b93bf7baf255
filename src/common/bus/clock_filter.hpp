#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "common/bus/frame.hpp"

namespace zomara {

/// Estimates the sample clock's offset from the local clock as NTP's clock filter does: of the
/// recent exchanges, the one with the shortest round trip has the smallest error bound.
class ClockFilter {
 public:
  static constexpr std::size_t window_size = 16;
  static constexpr Duration max_round_trip = 1s;

  explicit ClockFilter(BootId boot_id) : boot_id_(boot_id) {}

  /// `grid_time` is the host's sample clock, if it has one.
  ClockExchange make_request(MonotonicTime now, std::optional<GridTime> grid_time) const {
    return {boot_id_, to_nanoseconds(now), grid_time ? to_nanoseconds(*grid_time) : 0};
  }

  /// Returns the best offset, or nothing if `response` does not answer a recent request.
  std::optional<Duration> add_response(MonotonicTime now, const ClockExchange& response) {
    const MonotonicTime request_time = to_monotonic_time(response.request_monotonic_ns);
    if (response.boot_id != boot_id_ || request_time > now || request_time < now - max_round_trip ||
        response.grid_ns <= 0) {
      return std::nullopt;
    }
    // Further responses to one request are replays, and would displace the true measurements.
    if (request_time > last_answered_time_) {
      last_answered_time_ = request_time;
      const Duration round_trip = now - request_time;
      add_measurement(round_trip,
                      Duration(response.grid_ns - to_nanoseconds(now - round_trip / 2)));
    }
    return std::ranges::min_element(measurements_, {}, &Measurement::round_trip)->offset;
  }

 private:
  void add_measurement(Duration round_trip, Duration offset) {
    // A disjoint error interval is from before a step, as when a virtual machine was frozen.
    std::erase_if(measurements_, [&](const Measurement& older) {
      return std::chrono::abs(older.offset - offset) > (older.round_trip + round_trip) / 2;
    });
    if (measurements_.size() == window_size) {
      measurements_.pop_front();
    }
    measurements_.push_back({round_trip, offset});
  }

  struct Measurement {
    Duration round_trip;
    Duration offset;
  };

  BootId boot_id_;
  MonotonicTime last_answered_time_ = MonotonicTime::min();
  std::deque<Measurement> measurements_;
};

}  // namespace zomara

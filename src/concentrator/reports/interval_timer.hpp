#pragma once

#include <cstdint>
#include <utility>

#include "common/core/time.hpp"

namespace zomara {

/// Fires once in each interval of the sample clock, so all concentrators agree on the phase.
class IntervalTimer {
 public:
  explicit IntervalTimer(Duration period) : period_(period) {}

  /// Returns true for the first call in each interval.
  bool poll_expiry(GridTime now) {
    const std::int64_t index = now.time_since_epoch() / period_;
    return std::exchange(interval_index_, index) != index;
  }

  std::int64_t get_interval_index() const { return interval_index_; }

 private:
  Duration period_;
  std::int64_t interval_index_ = -1;
};

}  // namespace zomara

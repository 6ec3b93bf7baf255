#pragma once

#include "common/core/time.hpp"

namespace zomara {

/// Expires at each multiple of `period` on the sample clock, so its phase against the samples is
/// fixed. Periods that pass unobserved are skipped.
class PeriodicTimer {
 public:
  explicit PeriodicTimer(Duration period) : period_(period) {}

  /// Returns true once in each period.
  bool consume_expiry(Now now) {
    if (now.monotonic < deadline_) {
      return false;
    }
    deadline_ = now.monotonic + period_ - now.grid.time_since_epoch() % period_;
    return true;
  }

  MonotonicTime get_deadline() const { return deadline_; }

 private:
  Duration period_;
  MonotonicTime deadline_;
};

}  // namespace zomara

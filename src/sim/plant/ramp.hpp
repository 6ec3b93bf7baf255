#pragma once

#include <algorithm>
#include <utility>

#include "common/core/time.hpp"

namespace zomara {

/// A linear change of `total_mw`, handed out in increments.
class Ramp {
 public:
  Ramp(GridTime start_time, double duration_s, double total_mw)
      : start_time_(start_time), duration_s_(duration_s), total_mw_(total_mw) {}

  /// Returns the change since the previous call.
  double take_increment_mw(GridTime time) {
    const double elapsed_s = to_seconds(time - start_time_);
    const double progress = elapsed_s >= duration_s_ ? 1 : elapsed_s / duration_s_;
    return total_mw_ * (progress - std::exchange(progress_, progress));
  }

  bool is_finished() const { return progress_ == 1; }

 private:
  GridTime start_time_;
  double duration_s_;
  double total_mw_;
  double progress_ = 0;
};

}  // namespace zomara

#pragma once

#include <optional>

#include "common/core/time.hpp"

namespace zomara {

/// Detects that the relay's process was stopped. The fleet has by then made up for the relay, so
/// acting on the samples and notices that queued meanwhile would add a late cut.
class PauseDetector {
 public:
  /// A shorter stall is scheduling delay, and its samples are still processed.
  static constexpr Duration min_pause = 260ms;
  /// The time allowed for emptying the input queues.
  static constexpr Duration drain_time = 40ms;

  /// Call it for each input. Returns true for the first one after a pause.
  bool detect_pause(Now now) {
    const bool has_paused = last_input_time_ && now.monotonic - *last_input_time_ > min_pause;
    if (has_paused || !last_input_time_) {
      wake_time_ = now;
    }
    last_input_time_ = now.monotonic;
    return has_paused;
  }

  /// True for a sample that was queued before the relay started or woke.
  bool is_stale(GridTime sample_time) const { return sample_time < wake_time_.grid - drain_time; }

  bool is_draining(Now now) const { return now.monotonic < wake_time_.monotonic + drain_time; }

 private:
  std::optional<MonotonicTime> last_input_time_;
  Now wake_time_;
};

}  // namespace zomara

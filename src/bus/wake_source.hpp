#pragma once

#include <thread>

#include "bus/wake_queue.hpp"

namespace zomara {

/// The source's end of a `WakeQueue`. It starts each round, and its watchdog thread wakes another
/// window whenever the round stalls: the woken relays may be dead, stopped or without a core.
class WakeSource {
 public:
  static constexpr Duration stall_timeout = 2ms;

  /// `queue` must outlive this object.
  explicit WakeSource(WakeQueue& queue);

  /// Never blocks. It may be called again for the same sample, if more of its readings arrive.
  void wake_relays(GridTime sample_time);

 private:
  void run_watchdog(const std::stop_token& stop);

  WakeQueue& queue_;
  GridTime sample_time_;
  Futex round_futex_;
  std::jthread watchdog_thread_;
};

}  // namespace zomara

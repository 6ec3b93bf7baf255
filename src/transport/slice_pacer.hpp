#pragma once

#include <deque>

#include "core/time.hpp"
#include "protocol/outbox.hpp"

namespace zomara {

/// Spreads a leader's table slices over time. The table of a large fleet is thousands of datagrams,
/// and in one burst they would delay notices in the network and in each concentrator.
class SlicePacer {
 public:
  /// The whole table of 460 relays and 3 concentrators is one batch.
  static constexpr std::int64_t batch_size = 128;
  static constexpr Duration batch_interval = 1500us;
  /// The interval shrinks so that no slice waits longer.
  static constexpr Duration max_delay = 100ms;

  /// Takes the slices out of `outbox`, and appends those that are due, in their order.
  void pace_slices(MonotonicTime now, Outbox& outbox);

  MonotonicTime get_next_release_time() const {
    return queue_.empty() ? MonotonicTime::max() : queue_.front().release_time;
  }

 private:
  struct QueuedSlice {
    MonotonicTime release_time;
    OutgoingMessage slice;
  };

  std::deque<QueuedSlice> queue_;
};

}  // namespace zomara

#pragma once

#include <deque>

#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

/// Removes the messages with `body` from `outbox`, and returns them in their order.
Outbox extract_messages(Outbox& outbox, wire::Message::BodyCase body);

/// Spreads the messages of one kind over time. The table or the summary of a large fleet is
/// hundreds to thousands of datagrams. In one burst they would delay rounds, and overflow a
/// transmit queue.
class BurstPacer {
 public:
  /// With 460 relays and 3 concentrators, a whole table or summary is one batch.
  static constexpr std::size_t batch_size = 128;
  static constexpr Duration batch_interval = 1500us;
  /// Messages beyond this many are released at once.
  static constexpr std::size_t max_queued_count = 32'768;

  explicit BurstPacer(wire::Message::BodyCase paced_body) : paced_body_(paced_body) {}

  /// Takes the paced messages out of `outbox`, and appends those that are due, in their order.
  void pace_messages(MonotonicTime now, Outbox& outbox);

  MonotonicTime get_next_release_time() const {
    return queue_.empty() ? MonotonicTime::max() : next_batch_time_;
  }

 private:
  wire::Message::BodyCase paced_body_;
  std::deque<OutgoingMessage> queue_;
  MonotonicTime next_batch_time_;
};

}  // namespace zomara

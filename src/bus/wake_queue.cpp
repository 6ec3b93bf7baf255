#include "bus/wake_queue.hpp"

#include <bit>

namespace zomara {

/// It names the sample, so a relay that ends a class late cannot end it for the next round.
struct WakeQueue::Position {
  std::uint32_t wake_bit;
  std::uint32_t class_index;
};

void WakeQueue::start_round(GridTime sample_time) {
  for (Futex& futex : futexes_) {
    futex.increment_count();
  }
  const Position position{get_wake_bit(sample_time), 0};
  const auto previous =
      std::bit_cast<Position>(position_.exchange(std::bit_cast<std::uint64_t>(position)));
  // The window of an unfinished urgent class is still running, but may have lost some relays.
  wake_relays(position, core_count_ * (previous.class_index == 0 ? 1 : window_size_per_core));
  get_futex(WakeClass::deferred)
      .wake_sleepers(Futex::all_sleepers, get_wake_bit(sample_time - max_deferred_wait));
}

void WakeQueue::wake_all_relays() {
  for (Futex& futex : futexes_) {
    futex.wake_waiters();
  }
}

void WakeQueue::propagate_wake(WakeClass wake_class) {
  if (const Position position = get_position(); position.class_index == to_index(wake_class)) {
    ++progress_count_;
    wake_relays(position, 1);
  }
}

void WakeQueue::wake_window() { wake_relays(get_position(), core_count_ * window_size_per_core); }

bool WakeQueue::is_round_complete() const { return get_position().class_index >= futexes_.size(); }

void WakeQueue::wake_relays(Position position, int count) {
  while (position.class_index < futexes_.size() &&
         futexes_[position.class_index].wake_sleepers(count, position.wake_bit) < count) {
    auto expected = std::bit_cast<std::uint64_t>(position);
    ++position.class_index;
    if (!position_.compare_exchange_strong(expected, std::bit_cast<std::uint64_t>(position))) {
      return;
    }
    count = core_count_ * window_size_per_core;
  }
}

WakeQueue::Position WakeQueue::get_position() const {
  return std::bit_cast<Position>(position_.load());
}

}  // namespace zomara

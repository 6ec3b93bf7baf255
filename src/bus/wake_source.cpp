#include "bus/wake_source.hpp"

#include <functional>
#include <utility>

#include "core/core_count.hpp"
#include "transport/scheduling.hpp"

namespace zomara {

WakeSource::WakeSource(WakeQueue& queue) : queue_(queue) {
  queue_.set_core_count(static_cast<int>(get_available_core_count()));
  watchdog_thread_ = std::jthread(std::bind_front(&WakeSource::run_watchdog, this));
}

void WakeSource::wake_relays(GridTime sample_time) {
  if (std::exchange(sample_time_, sample_time) == sample_time) {
    queue_.wake_all_relays();
    return;
  }
  queue_.start_round(sample_time);
  round_futex_.wake_waiters();
}

void WakeSource::run_watchdog(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::process_bus);
  const std::stop_callback interrupt_wait(stop, [this] { round_futex_.wake_waiters(); });
  for (std::uint32_t round_count = 0; !stop.stop_requested();) {
    round_futex_.wait_for_change(round_count);
    round_count = round_futex_.get_count();
    while (!stop.stop_requested() && !queue_.is_round_complete()) {
      const std::uint32_t progress_count = queue_.get_progress_count();
      std::this_thread::sleep_for(stall_timeout);
      if (queue_.get_progress_count() == progress_count) {
        queue_.wake_window();
      }
    }
  }
}

}  // namespace zomara

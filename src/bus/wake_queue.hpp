#pragma once

#include <array>
#include <atomic>

#include "bus/futex.hpp"
#include "core/ids.hpp"

namespace zomara {

/// Relays are woken for a sample in this order.
enum class WakeClass : std::uint8_t { urgent, deferred };

/// Samples rotate over the bits of the futex mask, so a relay can choose which ones wake it.
constexpr std::uint32_t get_wake_bit(GridTime sample_time) {
  return 1U << (sample_time.time_since_epoch() / sample_period & 31);
}

/// One run queue for all of a host's relays, in shared memory. The source wakes a window of a few
/// relays for each core, and each relay wakes the next when it has finished. The kernel's queues,
/// which are per core and have no strict priorities without privileges, therefore stay short
/// (journal/wake-queue.md). `WakeSource` replaces the wake-ups that failed relays do not propagate.
class WakeQueue {
 public:
  /// Enough that a core rarely idles between two relays.
  static constexpr int window_size_per_core = 4;
  /// A deferred relay is woken this long after its sample, even if urgent ones are still waiting.
  static constexpr Duration max_deferred_wait = 5 * sample_period;

  Futex& get_futex(WakeClass wake_class) { return futexes_.at(to_index(wake_class)); }

  void set_core_count(int core_count) { core_count_ = core_count; }

  /// Starts to wake the relays whose mask has the bit of `sample_time`.
  void start_round(GridTime sample_time);

  /// Wakes every relay at once, whatever its mask.
  void wake_all_relays();

  /// A relay that the queue woke calls it once, after its work. Its next mask must omit the bit of
  /// the newest sample that it has seen, or the round would never end.
  void propagate_wake(WakeClass wake_class);

  /// Wakes one more window of relays, from the first class that has any waiting.
  void wake_window();

  bool is_round_complete() const;

  /// Changes whenever a relay of the class that is being woken finishes.
  std::uint32_t get_progress_count() const { return progress_count_; }

 private:
  struct Position;

  /// Continues with a window of the next class if fewer than `count` relays were waiting.
  void wake_relays(Position position, int count);
  Position get_position() const;

  alignas(cache_line_size) std::array<Futex, 2> futexes_;  ///< By `WakeClass`.
  std::atomic<std::uint64_t> position_;
  std::atomic<std::uint32_t> progress_count_;
  std::atomic<int> core_count_;
};

}  // namespace zomara

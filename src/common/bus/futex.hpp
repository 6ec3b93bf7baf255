#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <optional>

#include "common/core/time.hpp"

namespace zomara {

inline constexpr std::size_t cache_line_size = 64;

/// An event count in shared memory. A waiter calls `get_count`, checks its condition, and then
/// calls `wait_for_change`. It holds no lock, so a dead or stopped process blocks nobody.
class Futex {
 public:
  /// A wake-up reaches only the sleepers whose mask shares a bit with its own.
  static constexpr std::uint32_t full_mask = ~0U;
  static constexpr int all_sleepers = std::numeric_limits<int>::max();

  std::uint32_t get_count() const { return count_; }

  /// Returns at once if the count differs from `count`. It may also return for no reason.
  void wait_for_change(std::uint32_t count, std::optional<Duration> timeout = std::nullopt,
                       std::uint32_t mask = full_mask) const;

  /// Ends waits that are starting or that a signal interrupted, but wakes no sleeping waiter.
  void increment_count() { ++count_; }

  /// Does not change the count.
  void wake_sleepers(int max_count = all_sleepers, std::uint32_t mask = full_mask);

  void wake_waiters() {
    increment_count();
    wake_sleepers();
  }

 private:
  std::atomic<std::uint32_t> count_;
};

}  // namespace zomara

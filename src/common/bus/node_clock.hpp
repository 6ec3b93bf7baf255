#pragma once

#include <algorithm>

#include "common/bus/clock.hpp"

namespace zomara {

/// The time for node logic that ages tables and leases. Its monotonic time also counts what the
/// host's own monotonic clock misses: a suspend, and a frozen virtual machine, which shows as a
/// forward step of the sample clock. It is therefore no deadline for a wait. Not thread-safe.
class NodeClock {
 public:
  /// `clock` must be synchronized, and outlive this object.
  explicit NodeClock(const HostClock& clock) : clock_(clock) {}

  Now get_now() {
    const MonotonicTime boot_time = get_boot_time();
    const GridTime grid_time = clock_.get_grid_time(boot_time);
    const Duration offset = grid_time.time_since_epoch() - boot_time.time_since_epoch();
    reference_offset_ = std::min(reference_offset_, offset);
    if (offset - reference_offset_ > max_correction) {
      missed_time_ += offset - reference_offset_;
      reference_offset_ = offset;
    }
    return {boot_time + missed_time_, grid_time};
  }

 private:
  /// A bridge's corrections of the sample clock are smaller than this, and do not accumulate.
  static constexpr Duration max_correction = 100ms;

  const HostClock& clock_;
  Duration reference_offset_ = Duration::max();
  Duration missed_time_{};
};

}  // namespace zomara

#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "common/core/time.hpp"

namespace zomara {

struct BusLayout;

/// The time since the host booted. Unlike the monotonic clock, it counts a suspend.
MonotonicTime get_boot_time();

/// Gives any process of a host both clocks. It is thread-safe and makes no system call. The sample
/// clock runs on from `get_boot_time` while the plant or the bridge is down.
class HostClock {
 public:
  explicit HostClock(const std::filesystem::path& runtime_directory);

  /// False until the plant or the bridge has first set the sample clock on this host.
  bool is_synchronized() const;

  /// `grid` never decreases. It has no meaning unless `is_synchronized()`.
  Now get_now() const;

  GridTime get_grid_time(MonotonicTime boot_time) const;

 private:
  std::shared_ptr<const BusLayout> layout_;
  mutable std::atomic<std::int64_t> newest_grid_ns_ = 0;
};

}  // namespace zomara

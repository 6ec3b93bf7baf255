#pragma once

#include <atomic>
#include <cstdint>

namespace zomara {

/// The layout of a shared file that holds one monotonic time, or 0 before the first write.
struct SharedTime {
  static constexpr std::uint64_t current_version = 1;

  std::atomic<std::uint64_t> version;
  std::atomic<std::int64_t> time_ns;
};

}  // namespace zomara

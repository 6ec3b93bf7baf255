#pragma once

#include <chrono>
#include <cmath>
#include <cstdint>

namespace zomara {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

/// A node's own clock. Values from different nodes or boots are not comparable.
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// The sample clock, which the process bus gives to every host. It counts from the Unix epoch,
/// never steps backward, and does not follow any host's wall clock.
struct GridClock {};
using GridTime = std::chrono::time_point<GridClock, Duration>;

/// Both clocks at one instant. Node logic receives this with every input and reads no clock.
struct Now {
  MonotonicTime monotonic;
  GridTime grid;
};

/// Samples are taken at multiples of this period on the sample clock.
inline constexpr Duration sample_period = 20ms;

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration from_seconds(double seconds) { return Duration(std::llround(seconds * 1e9)); }

/// Messages and stored records carry times as nanoseconds, in fields named `*_ns`.
template <typename Clock>
constexpr std::int64_t to_nanoseconds(std::chrono::time_point<Clock, Duration> time) {
  return time.time_since_epoch().count();
}

constexpr GridTime to_grid_time(std::int64_t nanoseconds) {
  return GridTime(Duration(nanoseconds));
}

constexpr MonotonicTime to_monotonic_time(std::int64_t nanoseconds) {
  return MonotonicTime(Duration(nanoseconds));
}

}  // namespace zomara

#include "common/bus/clock.hpp"

#include <algorithm>

#include "common/bus/layout.hpp"

namespace zomara {

HostClock::HostClock(const std::filesystem::path& runtime_directory)
    : layout_(map_bus_layout(runtime_directory)) {}

bool HostClock::is_synchronized() const { return layout_->clock_offset_ns != 0; }

Now HostClock::get_now() const {
  const MonotonicTime monotonic = std::chrono::steady_clock::now();
  const std::int64_t grid_ns = to_nanoseconds(monotonic) + layout_->clock_offset_ns;
  // A bridge corrects the offset in both directions.
  std::int64_t newest_ns = newest_grid_ns_;
  while (newest_ns < grid_ns && !newest_grid_ns_.compare_exchange_weak(newest_ns, grid_ns)) {
  }
  return {monotonic, to_grid_time(std::max(grid_ns, newest_ns))};
}

}  // namespace zomara

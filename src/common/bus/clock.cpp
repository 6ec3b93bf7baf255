#include "common/bus/clock.hpp"

#include <algorithm>
#include <ctime>

#include "common/bus/layout.hpp"

namespace zomara {

MonotonicTime get_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return MonotonicTime(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

HostClock::HostClock(const std::filesystem::path& runtime_directory)
    : layout_(map_bus_layout(runtime_directory)) {}

bool HostClock::is_synchronized() const { return layout_->clock_offset_ns != 0; }

Now HostClock::get_now() const {
  return {std::chrono::steady_clock::now(), get_grid_time(get_boot_time())};
}

GridTime HostClock::get_grid_time(MonotonicTime boot_time) const {
  // The publisher writes the offset first, so a new limit is never read with an old offset.
  const std::int64_t limit_ns = layout_->clock_limit_ns;
  const std::int64_t running_ns = to_nanoseconds(boot_time) + layout_->clock_offset_ns;
  // A sample's time comes from its source, so it holds even if every local clock has stopped.
  const std::int64_t grid_ns = std::max<std::int64_t>(
      limit_ns == 0 ? running_ns : std::min(running_ns, limit_ns), layout_->newest_sample_ns);
  // A bridge corrects the offset in both directions.
  return to_grid_time(std::max(grid_ns, store_maximum(newest_grid_ns_, grid_ns)));
}

}  // namespace zomara

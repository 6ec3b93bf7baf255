#include "devices/daemon/utc_clock.hpp"

#include <algorithm>

#include "common/bus/layout.hpp"

namespace zomara {
namespace {

constexpr int slew_divisor = 1000;

/// Returns UTC less `get_boot_time`. A preemption between two readings can only raise the
/// difference, so the lowest of three is the best.
Duration measure_utc_offset() {
  Duration offset = Duration::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Duration boot_time = get_boot_time().time_since_epoch();
    offset =
        std::min<Duration>(offset, std::chrono::system_clock::now().time_since_epoch() - boot_time);
  }
  return offset;
}

}  // namespace

UtcClock::UtcClock(const std::filesystem::path& runtime_directory)
    : layout_(map_bus_layout(runtime_directory)), clock_(runtime_directory) {
  if (!clock_.is_synchronized()) {
    layout_->clock_offset_ns = measure_utc_offset().count();
  }
}

StreamTime UtcClock::get_stream_time() const {
  const GridTime now = get_now().grid;
  return {now, now.time_since_epoch() + get_error()};
}

Duration UtcClock::get_error() const {
  return measure_utc_offset() - Duration(layout_->clock_offset_ns.load());
}

void UtcClock::slew_clock(Duration elapsed) {
  const Duration limit = elapsed / slew_divisor;
  layout_->clock_offset_ns += std::clamp(get_error(), -limit, limit).count();
}

}  // namespace zomara

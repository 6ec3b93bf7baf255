#include "devices/daemon/utc_clock.hpp"

#include <algorithm>
#include <utility>

#include "common/bus/layout.hpp"

namespace zomara {
namespace {

/// A rate of 1/1000 is for drift and leap seconds. One of 1/50 changes a measured RoCoF by 4%.
constexpr int slow_slew_divisor = 1000;
constexpr int fast_slew_divisor = 50;
constexpr Duration max_drift_error = 5ms;
constexpr Duration max_leap_error = 1100ms;
/// A standby or a paused gateway corrects no more than this interval at once.
constexpr Duration max_slew_interval = 100ms;
/// It outlasts a stream's reconnection and an election of the leader.
constexpr Duration clock_reset_delay = 10s;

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

Duration compute_clock_correction(Duration error, Duration utc, Duration elapsed) {
  if (std::chrono::abs(error) > max_slewed_error) {
    return {};
  }
  const Duration time_of_day = (utc + max_leap_error) % std::chrono::days(1);
  const bool may_follow_leap = time_of_day < slow_slew_divisor * max_leap_error;
  const bool is_slow =
      std::chrono::abs(error) <= (may_follow_leap ? max_leap_error : max_drift_error);
  const Duration limit = elapsed / (is_slow ? slow_slew_divisor : fast_slew_divisor);
  return std::clamp(error, -limit, limit);
}

bool ClockResetTimer::add_observation(MonotonicTime now, Duration error, bool must_keep_clock) {
  const bool is_wrong = std::chrono::abs(error) > max_slewed_error && !must_keep_clock;
  error_start_ = is_wrong ? std::optional(error_start_.value_or(now)) : std::nullopt;
  return now - error_start_.value_or(now) >= clock_reset_delay;
}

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

void UtcClock::slew_clock() {
  const MonotonicTime now = get_now().monotonic;
  const Duration elapsed = std::min(now - std::exchange(slew_time_, now), max_slew_interval);
  layout_->clock_offset_ns +=
      compute_clock_correction(get_error(), get_stream_time().utc, elapsed).count();
}

}  // namespace zomara

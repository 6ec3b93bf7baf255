#pragma once

#include <memory>
#include <optional>

#include "common/bus/clock.hpp"
#include "devices/streams/stream_session.hpp"

namespace zomara {

/// Returns the correction of a sample clock that is `error` behind `utc`, for an interval of
/// `elapsed`. It depends on nothing else, so hosts whose UTC steps together stay together.
Duration compute_clock_correction(Duration error, Duration utc, Duration elapsed);

/// Decides when to restart a host that started with a wrong UTC, which has since been corrected.
class ClockResetTimer {
 public:
  /// `error` is UTC less the sample clock. `must_keep_clock` is true if the fleet and a PMU have
  /// agreed with the sample clock, a PMU does now, or frequency is abnormal. Returns true if a
  /// reset is due.
  bool add_observation(MonotonicTime now, Duration error, bool must_keep_clock);

 private:
  std::optional<MonotonicTime> error_start_;
};

/// Derives the host's sample clock from its UTC, which PTP or NTP must keep close to the PMUs'. A
/// step of UTC, such as a leap second, is absorbed gradually, up to `max_slewed_error`.
class UtcClock {
 public:
  /// Sets the sample clock, unless an earlier process on this host has.
  explicit UtcClock(const std::filesystem::path& runtime_directory);

  Now get_now() const { return clock_.get_now(); }
  StreamTime get_stream_time() const;

  /// Returns UTC less the sample clock.
  Duration get_error() const;

  /// Applies `compute_clock_correction` for the time since the previous call.
  void slew_clock();

 private:
  std::shared_ptr<BusLayout> layout_;
  HostClock clock_;
  MonotonicTime slew_time_;
};

}  // namespace zomara

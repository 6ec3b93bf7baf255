#pragma once

#include <memory>

#include "common/bus/clock.hpp"
#include "devices/streams/stream_session.hpp"

namespace zomara {

/// Derives the host's sample clock from its UTC, which PTP or NTP must keep close to the PMUs'. A
/// step of UTC, such as a leap second, is absorbed gradually.
class UtcClock {
 public:
  /// Sets the sample clock, unless an earlier process on this host has.
  explicit UtcClock(const std::filesystem::path& runtime_directory);

  Now get_now() const { return clock_.get_now(); }
  StreamTime get_stream_time() const;

  /// Returns UTC less the sample clock.
  Duration get_error() const;

  /// Corrects the sample clock by at most 0.1% of `elapsed`.
  void slew_clock(Duration elapsed);

 private:
  std::shared_ptr<BusLayout> layout_;
  HostClock clock_;
};

}  // namespace zomara

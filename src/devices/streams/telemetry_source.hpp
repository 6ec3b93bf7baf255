#pragma once

#include <functional>
#include <optional>

#include "devices/points/device_fault.hpp"
#include "devices/streams/measurement.hpp"

namespace zomara {

/// One device's measurements, whatever its protocol. It runs on the gateway's event loop, never
/// blocks, and passes each sample to the `SampleHandler` that it was constructed with.
class TelemetrySource {
 public:
  using SampleHandler = std::function<void(const StreamSample&)>;

  virtual ~TelemetrySource() = default;

  /// Call it periodically. It opens the first connection, and replaces one that has failed.
  virtual void maintain_connection() = 0;

  /// Returns the feeders that have had no valid, timely measurement for `device_timeout`, if any.
  virtual std::optional<DeviceFault> find_fault(GridTime now) const = 0;

  /// Whether a recent time stamp agrees with the sample clock, or frequency is abnormal.
  virtual bool forbids_clock_reset(GridTime now) const = 0;
  /// Whether any time stamp has agreed with the sample clock.
  virtual bool has_confirmed_clock() const = 0;
};

}  // namespace zomara

#pragma once

#include <optional>
#include <string_view>

#include "common/core/process_bus.hpp"
#include "devices/breakers/breaker_reading.hpp"
#include "devices/points/device_fault.hpp"

// The boundary between the gateway and a breaker protocol. A driver only moves readings and writes.
// Every interlock, and the timing of every pulse, is behind `BreakerPort`.

namespace zomara {

struct BreakerWiring {
  std::uint32_t counter_id = 1;  ///< It is not 0, and changes with the operation counter's source.
  bool has_outputs = false;      ///< A breaker without them is never written.
  /// Every opening by a crew or a protection sets `BreakerReading::is_close_blocked`, or disables
  /// the close output.
  bool is_close_supervised = false;
};

/// Sets or resets the trip or the close output of a breaker.
struct OutputWrite {
  FeederId feeder{};
  BreakerOperation operation = BreakerOperation::open;
  bool is_on = false;
  GridTime expiry = GridTime::max();  ///< A driver must not send the write after this time.
};

enum class WriteResponse : std::uint8_t {
  acknowledged,  ///< The device executed it. A protocol without responses reports this on sending.
  refused,       ///< It was not executed, and a repeat may be.
  unsupported,   ///< The device never executes such a write.
  failed,        ///< It may have been executed.
};

/// The gateway as one driver sees it. It is thread-safe, and no call waits for I/O.
class BreakerPort {
 public:
  virtual ~BreakerPort() = default;

  virtual GridTime get_time() const = 0;

  /// Declares a breaker before its first reading.
  virtual void add_breaker(FeederId feeder, const BreakerWiring& wiring) = 0;

  /// `reading` held at some instant from `request_time` to `response_time`, and is absent if the
  /// inputs were invalid. A driver that receives events also repeats the newest reading in each
  /// `sample_period`, for as long as its protocol guarantees that no event was lost.
  virtual void add_reading(FeederId feeder, const std::optional<BreakerReading>& reading,
                           GridTime request_time, GridTime response_time) = 0;
  /// The device has answered a request, so it is reachable although its readings may be delayed.
  virtual void add_response() = 0;
  virtual bool is_reachable(FeederId feeder, GridTime now) const = 0;

  /// Returns the most urgent write that the interlocks permit now. Send it at once. Call it
  /// after `notify_command`, and after each reading.
  virtual std::optional<OutputWrite> begin_pulse() = 0;
  /// Whether the output is due to be reset at `time`.
  virtual bool is_pulse_complete(FeederId feeder, BreakerOperation operation,
                                 GridTime time) const = 0;
  /// Reports the result of `write`, unless the device gave no response. `detail` is for the log.
  virtual void finish_write(const OutputWrite& write, WriteResponse response,
                            std::string_view detail) = 0;
  /// Whether a driver that is stopping should first try to reset an output.
  virtual bool has_recent_pulse() const = 0;
};

/// Connects the breakers of one device to their `BreakerPort`, from its construction on.
class BreakerDriver {
 public:
  virtual ~BreakerDriver() = default;

  /// `BreakerPort::begin_pulse` may have a write. It is called on any thread, and must not block.
  virtual void notify_command() = 0;

  virtual std::optional<DeviceFault> find_fault(GridTime now) const = 0;
};

}  // namespace zomara

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "common/core/grid.hpp"
#include "devices/breakers/contact_debouncer.hpp"
#include "devices/breakers/pulse_controller.hpp"
#include "devices/daemon/breaker_bank.hpp"

namespace zomara {

struct QueuedCommand {
  BreakerCommand command;
  GridTime sample_time;  ///< Of the relay's newest sample.
};

/// The breakers of one device, and its driver.
class BreakerGroup : public BreakerPort {
 public:
  using DriverFactory = std::function<std::unique_ptr<BreakerDriver>(BreakerPort&)>;

  /// `grid` and `bank` must outlive this object. `read_clock` is called on any thread.
  BreakerGroup(const Grid& grid, std::function<GridTime()> read_clock, BreakerBank& bank,
               const DriverFactory& make_driver);

  /// Replaces the feeder's queued command.
  void queue_command(const QueuedCommand& queued);
  std::optional<DeviceFault> find_fault(GridTime now) const { return driver_->find_fault(now); }

  GridTime get_time() const final { return read_clock_(); }
  void add_breaker(FeederId feeder, const BreakerWiring& wiring) final;
  void add_reading(FeederId feeder, const std::optional<BreakerReading>& reading,
                   GridTime request_time, GridTime response_time) final;
  void add_response() final;
  bool is_reachable(FeederId feeder, GridTime now) const final;
  std::optional<OutputWrite> begin_pulse() final;
  bool is_pulse_complete(FeederId feeder, BreakerOperation operation, GridTime time) const final;
  void finish_write(const OutputWrite& write, WriteResponse response,
                    std::string_view detail) final;
  bool has_recent_pulse() const final;

 private:
  struct Breaker {
    bool has_outputs = false;
    PulseController pulses;
    ContactDebouncer debouncer;
    bool has_invalid_reading = false;
    GridTime queued_sample_time;  ///< See `QueuedCommand`.
    // These two describe the newest pulse, for the log.
    GridTime sample_time;
    GridTime write_time;
  };

  const Grid& grid_;
  std::function<GridTime()> read_clock_;
  BreakerBank& bank_;
  mutable std::mutex mutex_;  ///< Lock it before the bank's.
  std::map<FeederId, Breaker> breakers_;
  std::unique_ptr<BreakerDriver> driver_;  ///< It is last, because it uses the others.
};

}  // namespace zomara

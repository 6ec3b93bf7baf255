#pragma once

#include "devices/breakers/contact_debouncer.hpp"
#include "devices/breakers/trip_queue_monitor.hpp"
#include "devices/daemon/breaker_bank.hpp"
#include "devices/daemon/modbus_connection.hpp"
#include "devices/daemon/utc_clock.hpp"

namespace zomara {

struct QueuedCommand {
  BreakerCommand command;
  GridTime sample_time;  ///< Of the relay's newest sample.
};

/// Polls and operates the breakers of one Modbus device on its own thread, so that a device that
/// fails delays no other. A command waits for the request in flight and for earlier commands.
class BreakerDevice {
 public:
  /// Every row of `rows` names the same device. The other arguments must outlive this object.
  BreakerDevice(std::vector<FeederPoints> rows, const Grid& grid, const UtcClock& clock,
                BreakerBank& bank);

  /// Replaces the feeder's queued command.
  void queue_command(const QueuedCommand& queued);

  std::optional<DeviceFault> find_fault(GridTime now) const;

 private:
  /// A coil that may be on.
  struct Pulse {
    FeederId feeder{};
    BreakerOperation operation = BreakerOperation::open;
    GridTime end_time;
    bool is_acknowledged = false;
  };

  /// Ends the pulses that the bank's records show, which a previous gateway began.
  void inherit_pulses();
  void run_until_stopped(const std::stop_token& stop);
  void serve_connection(const std::stop_token& stop, ModbusConnection& connection);
  void poll_breakers(ModbusConnection& connection);
  void send_commands(ModbusConnection& connection);
  void send_command(ModbusConnection& connection, const QueuedCommand& queued);
  /// Returns the device's exception, or an empty string.
  std::string write_coil(ModbusConnection& connection, std::uint16_t coil, bool value);
  void end_pulses(ModbusConnection& connection, GridTime time);
  void set_fault_cause(std::string cause);
  /// Keeps reachable the breakers whose newest reading was valid.
  void record_response();
  void record_response_time(Duration response_time);

  std::vector<FeederPoints> rows_;
  const Grid& grid_;
  const UtcClock& clock_;
  BreakerBank& bank_;
  std::vector<PollBlock> blocks_;
  std::map<FeederId, ContactDebouncer> debouncers_;
  std::map<FeederId, bool> has_invalid_reading_;
  std::map<std::uint16_t, Pulse> pulses_;  ///< By coil.

  mutable std::mutex mutex_;
  std::condition_variable command_condition_;
  std::map<FeederId, QueuedCommand> commands_;
  std::string fault_cause_;
  TripQueueMonitor queue_monitor_;
  std::jthread thread_;
};

}  // namespace zomara

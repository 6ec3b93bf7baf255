#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "devices/breakers/trip_queue_monitor.hpp"
#include "devices/modbus/modbus_connection.hpp"

namespace zomara {

/// Polls and operates the breakers of one Modbus device on its own thread, so that a device that
/// fails delays no other. A command waits for the request in flight and for earlier commands.
class ModbusDriver : public BreakerDriver {
 public:
  using Connector = std::function<std::unique_ptr<ModbusConnection>(const DeviceAddress&)>;

  /// Every row of `rows` names the same device. `port` must outlive this object.
  ModbusDriver(std::vector<FeederPoints> rows, BreakerPort& port, Connector connect_device);

  void notify_command() override;
  std::optional<DeviceFault> find_fault(GridTime now) const override;

 private:
  void run_until_stopped(const std::stop_token& stop);
  void serve_connection(const std::stop_token& stop, ModbusConnection& connection);
  void poll_breakers(ModbusConnection& connection);
  void begin_pulses(ModbusConnection& connection);
  /// Resets the coils whose pulses were complete at `time`.
  void end_pulses(ModbusConnection& connection, GridTime time);
  void write_output(ModbusConnection& connection, const OutputWrite& write);
  void set_fault_cause(std::string cause);
  void record_response_time(Duration response_time);

  std::vector<FeederPoints> rows_;
  BreakerPort& port_;
  Connector connect_device_;
  std::vector<PollBlock> blocks_;

  mutable std::mutex mutex_;
  std::condition_variable command_condition_;
  bool has_notification_ = false;
  std::string fault_cause_;
  TripQueueMonitor queue_monitor_;
  std::jthread thread_;
};

}  // namespace zomara

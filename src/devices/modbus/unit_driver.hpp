#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "common/core/unit_command.hpp"
#include "common/core/unit_sample.hpp"
#include "devices/modbus/modbus_connection.hpp"
#include "devices/points/device_fault.hpp"
#include "devices/points/unit_points.hpp"

namespace zomara {

/// Writes one unit's offset and trip over Modbus, and reads its state of charge, on its own thread.
/// Every function is thread-safe.
class UnitDriver {
 public:
  using Connector = std::function<std::unique_ptr<ModbusConnection>(const DeviceAddress&)>;

  /// The offset is written at least this often, so a watchdog in the device can clear it.
  static constexpr Duration refresh_period = 500ms;

  UnitDriver(Unit unit, double nominal_hz, ControlPoints points, std::function<GridTime()> get_time,
             Connector connect_device);

  void add_command(const UnitCommand& command);

  /// Takes the unit's frequency and status from `sample`, and adds the state of its control.
  void complete_sample(UnitSample& sample);

  std::optional<DeviceFault> find_fault() const;

 private:
  void run_until_stopped(const std::stop_token& stop);
  void serve_connection(const std::stop_token& stop, ModbusConnection& connection);
  void inherit_offset(ModbusConnection& connection);
  void read_charge(ModbusConnection& connection);

  Unit unit_;
  ControlPoints points_;
  std::function<GridTime()> get_time_;
  Connector connect_device_;
  bool has_inherited_offset_ = false;

  mutable std::mutex mutex_;
  std::condition_variable command_condition_;
  UnitCommandLatch latch_;
  bool has_new_command_ = false;
  double frequency_hz_ = NAN;
  double energy_mwh_ = NAN;
  GridTime success_time_;  ///< Of the newest refresh in which every request succeeded.
  std::string fault_cause_;
  std::jthread thread_;
};

}  // namespace zomara

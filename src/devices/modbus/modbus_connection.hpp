#pragma once

#include <memory>
#include <stdexcept>

#include "devices/breakers/breaker_driver.hpp"
#include "devices/modbus/poll_plan.hpp"

namespace zomara {

/// The connection has failed and must be replaced.
struct ModbusError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct CoilResponse {
  WriteResponse response = WriteResponse::acknowledged;
  std::string exception;  ///< Empty if the write is acknowledged.
};

/// One blocking connection. Each call takes at most about `response_timeout`, and throws
/// `ModbusError` unless the device responds.
class ModbusConnection {
 public:
  virtual ~ModbusConnection() = default;

  /// Sets `block.values`, or `block.error` if the device responds with an exception.
  virtual void read_block(PollBlock& block) = 0;
  virtual CoilResponse write_coil(std::uint16_t address, bool value) = 0;
  /// Returns the device's exception, or an empty string.
  virtual std::string write_register(std::uint16_t address, std::uint16_t value) = 0;
};

/// Connects over Modbus TCP, or throws `ModbusError`.
std::unique_ptr<ModbusConnection> connect_modbus_device(const DeviceAddress& device);

}  // namespace zomara

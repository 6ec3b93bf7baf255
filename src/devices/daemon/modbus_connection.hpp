#pragma once

#include <memory>
#include <stdexcept>

#include "devices/breakers/poll_plan.hpp"

struct _modbus;  // NOLINT(bugprone-reserved-identifier,readability-identifier-naming): libmodbus's
                 // type.

namespace zomara {

/// The connection has failed and must be replaced.
struct ModbusError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Whether `exception` says that the device never executes such a request.
bool is_permanent_refusal(const std::string& exception);
/// Whether `exception` says that the device did not execute the request.
bool is_refusal(const std::string& exception);

/// One blocking Modbus TCP connection. Each call takes at most about 200 ms, and throws
/// `ModbusError` unless the device responds.
class ModbusConnection {
 public:
  explicit ModbusConnection(const DeviceAddress& device);

  /// Sets `block.values`, or `block.error` if the device responds with an exception.
  void read_block(PollBlock& block);

  /// Returns the device's exception, or an empty string.
  std::string write_coil(std::uint16_t address, bool value);

 private:
  std::unique_ptr<_modbus, void (*)(_modbus*)> context_;
};

}  // namespace zomara

#include "devices/modbus/modbus_connection.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>

#include <fmt/core.h>
#include <modbus.h>

#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

void destroy_context(modbus_t* context) {
  modbus_close(context);
  modbus_free(context);
}

/// Returns the exception response behind a libmodbus `result`, or an empty string for a success.
std::string check_result(int result) {
  if (result >= 0) {
    return {};
  }
  if (errno >= EMBXILFUN && errno <= EMBXGTAR) {
    return modbus_strerror(errno);
  }
  // libmodbus reports a connection attempt that timed out as EINPROGRESS.
  throw ModbusError(modbus_strerror(errno == EINPROGRESS ? ETIMEDOUT : errno));
}

WriteResponse classify_exception(int error_number) {
  if (error_number == EMBXILFUN || error_number == EMBXILADD || error_number == EMBXILVAL) {
    return WriteResponse::unsupported;
  }
  return error_number == EMBXSBUSY ? WriteResponse::refused : WriteResponse::failed;
}

class TcpConnection : public ModbusConnection {
 public:
  explicit TcpConnection(const DeviceAddress& device);

  void read_block(PollBlock& block) override;
  CoilResponse write_coil(std::uint16_t address, bool value) override;
  std::string write_register(std::uint16_t address, std::uint16_t value) override {
    return check_result(modbus_write_register(context_.get(), address, value));
  }

 private:
  std::unique_ptr<modbus_t, void (*)(modbus_t*)> context_;
};

TcpConnection::TcpConnection(const DeviceAddress& device)
    : context_(modbus_new_tcp(device.address.c_str(), device.port), destroy_context) {
  check_result(modbus_set_slave(context_.get(), device.id));
  check_result(modbus_set_response_timeout(context_.get(), 0, response_timeout / 1us));
  // Without a byte timeout, the response timeout covers the whole response.
  check_result(modbus_set_byte_timeout(context_.get(), 0, 0));
  check_result(modbus_connect(context_.get()));
  // A reset discards unsent bytes, so the kernel cannot deliver a command after the connection is
  // closed or the process is killed.
  const linger option{.l_onoff = 1, .l_linger = 0};
  check_result(::setsockopt(modbus_get_socket(context_.get()), SOL_SOCKET, SO_LINGER, &option,
                            sizeof option));
}

void TcpConnection::read_block(PollBlock& block) {
  const int count = static_cast<int>(block.values.size());
  if (block.table >= ModbusTable::holding) {
    const auto read_registers =
        block.table == ModbusTable::holding ? modbus_read_registers : modbus_read_input_registers;
    block.error = check_result(
        read_registers(context_.get(), block.first_address, count, block.values.data()));
  } else {
    const auto read_bits =
        block.table == ModbusTable::coil ? modbus_read_bits : modbus_read_input_bits;
    std::vector<std::uint8_t> bits(count);
    block.error = check_result(read_bits(context_.get(), block.first_address, count, bits.data()));
    std::ranges::copy(bits, block.values.begin());
  }
  if (!block.error.empty()) {
    block.error +=
        fmt::format(" (addresses {} to {})", block.first_address, block.first_address + count - 1);
  }
}

CoilResponse TcpConnection::write_coil(std::uint16_t address, bool value) {
  const int result = modbus_write_bit(context_.get(), address, value ? 1 : 0);
  return {result >= 0 ? WriteResponse::acknowledged : classify_exception(errno),
          check_result(result)};
}

}  // namespace

std::unique_ptr<ModbusConnection> connect_modbus_device(const DeviceAddress& device) {
  return std::make_unique<TcpConnection>(device);
}

}  // namespace zomara

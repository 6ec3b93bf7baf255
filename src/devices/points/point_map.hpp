#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"

namespace zomara {

/// The name of the point map in a host's grid directory.
inline constexpr std::string_view point_map_file_name = "points.csv";

struct DeviceAddress {
  std::string scheme;   ///< "tcp", "udp" or "modbus".
  std::string address;  ///< IPv4, dotted.
  std::uint16_t port = 0;
  std::uint16_t id = 0;          ///< A stream's IDCODE, or a Modbus unit id.
  std::uint16_t local_port = 0;  ///< Where UDP data arrives. With 0, it follows the commands.
  std::string group;             ///< The multicast address of that data, if it has one.

  /// Whether the PMU may ignore commands, and send its configuration only once a minute.
  bool may_be_spontaneous() const { return scheme == "udp" && local_port != 0; }
  /// Whether data arrives on another socket than the one that sends the commands.
  bool has_data_socket() const { return !group.empty() || (scheme == "tcp" && local_port != 0); }

  auto operator<=>(const DeviceAddress&) const = default;  // NOLINT(modernize-use-nullptr)
};

/// Returns "SCHEME://ADDRESS:PORT/ID".
std::string to_string(const DeviceAddress& device);

/// Where a stream carries one feeder's measurements.
struct MeasurementPoints {
  std::string station;  ///< Empty if the stream has only one.
  std::string voltage_channel;
  double nominal_kv = 0;     ///< Line to line.
  std::string load_channel;  ///< A current phasor, or an analog value in MW.
  double load_scale = 1;
};

enum class ModbusTable : std::uint8_t { coil, discrete, holding, input };

/// A bit, or some bits of a register.
struct ModbusPoint {
  ModbusTable table = ModbusTable::coil;
  std::uint16_t address = 0;
  std::uint16_t mask = 0xffff;

  auto operator<=>(const ModbusPoint&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct BreakerPoints {
  ModbusPoint closed;               ///< The 52a contact.
  std::optional<ModbusPoint> open;  ///< The 52b contact.
  std::optional<ModbusPoint> counter;
  std::optional<std::uint16_t> trip_coil;
  std::optional<std::uint16_t> close_coil;
  std::optional<ModbusPoint> remote;   ///< It is on while the breaker is under remote control.
  std::optional<ModbusPoint> lockout;  ///< It is on from a protection's trip until its reset.
  /// Each of those two is mapped, or is declared to interrupt the close circuit.
  bool is_close_supervised = false;

  std::vector<ModbusPoint> list_inputs() const;
};

/// One row of the point map.
struct FeederPoints {
  FeederId feeder{};
  DeviceAddress stream;
  MeasurementPoints measurement;
  DeviceAddress breaker_device;
  BreakerPoints breaker;
};

/// Parses the file of docs/commissioning.md. Throws `InputError` with the file, line and cause.
std::vector<FeederPoints> parse_point_map(std::string_view text, const std::string& file_name,
                                          const Grid& grid);

}  // namespace zomara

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
  std::string scheme;   ///< "tcp", "udp", "modbus", or "goose" with no other field.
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

/// A data object or attribute of IEC 61850.
struct GoosePoint {
  std::string reference;  ///< Such as "BAY1CTRL/XCBR1.Pos".
  bool is_inverted = false;
  std::string origin;  ///< "FILE line N: COLUMN", for errors.
};

/// The inputs and outputs of one breaker, in some protocol's addresses.
template <typename Input, typename Output>
struct BreakerSignals {
  Input closed;               ///< The 52a contact.
  std::optional<Input> open;  ///< The 52b contact.
  std::optional<Input> counter;
  std::optional<Output> trip_coil;
  std::optional<Output> close_coil;
  std::optional<Input> remote;   ///< It is on while the breaker is under remote control.
  std::optional<Input> lockout;  ///< It is on from a protection's trip until its reset.
  /// Each of those two is mapped, or is declared to interrupt the close circuit.
  bool is_close_supervised = false;

  std::vector<Input> list_inputs() const {
    std::vector<Input> inputs = {closed};
    for (const auto& input : {open, counter, remote, lockout}) {
      if (input) {
        inputs.push_back(*input);
      }
    }
    return inputs;
  }
};

using BreakerPoints = BreakerSignals<ModbusPoint, std::uint16_t>;
using GooseBreakerPoints = BreakerSignals<GoosePoint, GoosePoint>;

/// One row of the point map.
struct FeederPoints {
  FeederId feeder{};
  DeviceAddress stream;
  MeasurementPoints measurement;
  DeviceAddress breaker_device;
  BreakerPoints breaker;
  std::optional<GooseBreakerPoints> goose_breaker;  ///< It replaces `breaker`.
};

/// Parses the file of docs/commissioning.md. Throws `InputError` with the file, line and cause.
std::vector<FeederPoints> parse_point_map(std::string_view text, const std::string& file_name,
                                          const Grid& grid);

}  // namespace zomara

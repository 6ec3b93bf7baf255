#pragma once

#include "devices/points/point_map.hpp"

namespace zomara {

/// The name of the units' point map in a host's grid directory. It is absent if there is none.
inline constexpr std::string_view unit_point_map_file_name = "unit_points.csv";

/// The Modbus points through which a unit with `armed_for` takes commands.
struct ControlPoints {
  DeviceAddress device;
  /// A signed holding register, whose value the unit adds to its setpoint.
  std::uint16_t offset_register = 0;
  double offset_scale = 0;  ///< MW for each count.
  std::optional<ModbusPoint> charge_point;
  double charge_scale = 0;  ///< Percent of `energy_mwh` for each count.
  std::optional<std::uint16_t> trip_coil;
};

/// Where a stream carries what one unit's meter reports. It has either two phasors or two analogs.
struct UnitPoints {
  UnitId unit{};
  std::string unit_name;
  DeviceAddress stream;
  std::string station;  ///< Empty if the stream has only one.
  std::string voltage_channel;
  std::string current_channel;
  std::string mw_channel;
  std::string mvar_channel;
  double power_scale = 1;
  std::string status_channel;       ///< A digital input that is 1 while the breaker is closed.
  bool is_status_inverted = false;  ///< It is 0 instead.
  std::optional<GoosePoint> status_point;  ///< It replaces those two.
  std::optional<ControlPoints> control;

  bool has_phasors() const { return !voltage_channel.empty(); }
};

/// Parses the file of docs/commissioning.md. Throws `InputError` with the file, line and cause.
std::vector<UnitPoints> parse_unit_point_map(std::string_view text, const std::string& file_name,
                                             const Grid& grid);

}  // namespace zomara

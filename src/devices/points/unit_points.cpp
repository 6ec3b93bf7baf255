#include "devices/points/unit_points.hpp"

#include <limits>
#include <map>

#include <fmt/core.h>

#include "devices/points/point_cells.hpp"

namespace zomara {
namespace {

std::optional<ControlPoints> read_control_points(const CsvRow& row, const Unit& unit) {
  if (unit.control == UnitControl::none) {
    if (row.has_value("control_device")) {
      row.throw_error(fmt::format("control_device needs armed_for for {} in units.csv", unit.name));
    }
    return std::nullopt;
  }
  const auto require_column = [&](std::string_view column) {
    if (!row.has_value(column)) {
      row.throw_error(fmt::format("{} is needed, because {} has armed_for = {}", column, unit.name,
                                  unit_control_names.at(to_index(unit.control))));
    }
    return column;
  };
  ControlPoints points{.device = read_address(row, require_column("control_device"), true),
                       .offset_register = static_cast<std::uint16_t>(
                           row.get_integer(require_column("offset_register"), {0, 65535})),
                       .offset_scale = row.find_number("offset_scale", {1e-6, 1e3}).value_or(0.01),
                       .charge_scale = row.find_number("charge_scale", {1e-6, 100}).value_or(0.1)};
  if (const double span_mw = unit.max_mw - unit.get_min_mw();
      span_mw > points.offset_scale * std::numeric_limits<std::int16_t>::max()) {
    row.throw_error(fmt::format("offset_scale {} is too small for {} MW in a signed register",
                                points.offset_scale, span_mw));
  }
  if (unit.control == UnitControl::trip) {
    points.trip_coil = row.get_integer(require_column("trip_coil"), {0, 65535});
  } else if (unit.control == UnitControl::relief) {
    points.charge_point = read_point(row, require_column("charge_point"), "");
    if (points.charge_point->table < ModbusTable::holding || points.charge_point->mask != 0xffff) {
      row.throw_error(fmt::format("charge_point must be a whole register, got \"{}\"",
                                  row.get_text("charge_point")));
    }
  }
  return points;
}

UnitPoints read_unit_points(const CsvRow& row, const Grid& grid) {
  const std::optional<UnitId> unit = find_by_name<UnitId>(grid.units, row.get_text("unit"));
  if (!unit) {
    row.throw_error(fmt::format("unknown unit \"{}\"", row.get_text("unit")));
  }
  const auto read_optional_name = [&](std::string_view column) {
    return row.has_value(column) ? read_pmu_name(row, column) : "";
  };
  UnitPoints points{
      .unit = *unit,
      .unit_name = grid[*unit].name,
      .stream = read_address(row, "stream", false),
      .station = read_optional_name("station"),
      .voltage_channel = read_optional_name("voltage_channel"),
      .current_channel = read_optional_name("current_channel"),
      .mw_channel = read_optional_name("mw_channel"),
      .mvar_channel = read_optional_name("mvar_channel"),
      .power_scale = row.find_number("power_scale", {-1e9, 1e9}).value_or(1),
      .status_channel = read_optional_name("status_channel"),
      .is_status_inverted = row.has_value("status_inverted") && row.get_boolean("status_inverted")};
  if (row.has_value("status_point") == row.has_value("status_channel")) {
    row.throw_error("status_channel or status_point is needed, but not both");
  }
  if (row.has_value("status_point")) {
    points.status_point = read_goose_point(row, "status_point");
    points.status_point->is_inverted ^= points.is_status_inverted;
  }
  const bool has_phasors = points.has_phasors();
  if (points.current_channel.empty() == has_phasors || points.mw_channel.empty() != has_phasors ||
      points.mvar_channel.empty() != has_phasors) {
    row.throw_error(
        "expected either voltage_channel and current_channel, or mw_channel and mvar_channel");
  }
  if (points.power_scale == 0) {
    row.throw_error("power_scale must not be 0");
  }
  points.control = read_control_points(row, grid[*unit]);
  return points;
}

/// Names what `points` must not share. A copied row would report one trip as two.
std::vector<std::string> list_exclusive_resources(const UnitPoints& points) {
  std::vector<std::string> names = {"unit " + points.unit_name};
  for (const std::string* channel : {&points.current_channel, &points.mw_channel,
                                     &points.mvar_channel, &points.status_channel}) {
    if (!channel->empty()) {
      names.push_back(
          to_lower_case(fmt::format(R"({} "{}" of station "{}" of {})",
                                    channel == &points.status_channel ? "input" : "channel",
                                    *channel, points.station, to_string(points.stream))));
    }
  }
  if (const auto& control = points.control) {
    const std::string device = to_string(control->device);
    names.push_back(fmt::format("holding:{} of {}", control->offset_register, device));
    if (control->trip_coil) {
      names.push_back(fmt::format("coil:{} of {}", *control->trip_coil, device));
    }
  }
  return names;
}

}  // namespace

std::vector<UnitPoints> parse_unit_point_map(std::string_view text, const std::string& file_name,
                                             const Grid& grid) {
  std::vector<UnitPoints> rows;
  std::map<std::string, std::size_t> resource_lines;
  for (const CsvRow& row : parse_csv(
           text, file_name, {"unit", "stream"},
           {"station", "voltage_channel", "current_channel", "mw_channel", "mvar_channel",
            "power_scale", "status_channel", "status_inverted", "status_point", "control_device",
            "offset_register", "offset_scale", "charge_point", "charge_scale", "trip_coil"})) {
    claim_resources(row, list_exclusive_resources(rows.emplace_back(read_unit_points(row, grid))),
                    resource_lines);
  }
  return rows;
}

}  // namespace zomara

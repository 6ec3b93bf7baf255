#include "devices/points/unit_points.hpp"

#include <map>

#include <fmt/core.h>

#include "devices/points/point_cells.hpp"

namespace zomara {
namespace {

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
  return names;
}

}  // namespace

std::vector<UnitPoints> parse_unit_point_map(std::string_view text, const std::string& file_name,
                                             const Grid& grid) {
  std::vector<UnitPoints> rows;
  std::map<std::string, std::size_t> resource_lines;
  for (const CsvRow& row :
       parse_csv(text, file_name, {"unit", "stream"},
                 {"station", "voltage_channel", "current_channel", "mw_channel", "mvar_channel",
                  "power_scale", "status_channel", "status_inverted", "status_point"})) {
    claim_resources(row, list_exclusive_resources(rows.emplace_back(read_unit_points(row, grid))),
                    resource_lines);
  }
  return rows;
}

}  // namespace zomara

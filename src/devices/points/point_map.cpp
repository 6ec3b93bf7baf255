#include "devices/points/point_map.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "common/core/error.hpp"
#include "common/core/feeder_names.hpp"
#include "devices/points/point_cells.hpp"

namespace zomara {
namespace {

MeasurementPoints read_measurement_points(const CsvRow& row) {
  MeasurementPoints points{
      .station = row.has_value("station") ? read_pmu_name(row, "station") : "",
      .voltage_channel = read_pmu_name(row, "voltage_channel"),
      .nominal_kv = row.get_number("nominal_kv", {0.05, 1500}),
      .load_channel = read_pmu_name(row, "load_channel"),
      .load_scale = row.has_value("load_scale") ? row.get_number("load_scale", {-1e9, 1e9}) : 1};
  if (points.load_scale == 0) {
    row.throw_error("load_scale must not be 0");
  }
  return points;
}

/// `read_input` takes a column and the `other_values` of `read_point`, and `read_output` a column.
template <typename Points>
Points read_breaker_points(const CsvRow& row, bool is_sheddable, const auto& read_input,
                           const auto& read_output) {
  Points points{.closed = read_input("closed_point", "")};
  for (const auto& [column, input] :
       {std::pair{"open_point", &points.open}, {"counter_point", &points.counter}}) {
    if (row.has_value(column)) {
      *input = read_input(column, "");
    }
  }
  for (const auto& [column, input] :
       {std::pair{"remote_point", &points.remote}, {"lockout_point", &points.lockout}}) {
    // An interlocked contact interrupts the close circuit itself.
    if (row.has_value(column) && !equals_ignoring_case(row.get_text(column), "interlocked")) {
      *input = read_input(column, "interlocked, ");
    }
  }
  points.is_close_supervised = row.has_value("remote_point") && row.has_value("lockout_point");
  if (is_sheddable) {
    points.trip_coil = read_output("trip_coil");
    points.close_coil = read_output("close_coil");
  }
  return points;
}

void read_breaker(const CsvRow& row, bool is_sheddable, FeederPoints& points) {
  if (equals_ignoring_case(row.get_text("breaker_device"), "goose")) {
    const auto read_reference = [&](std::string_view column, std::string_view other_values = {}) {
      return read_goose_point(row, column, other_values);
    };
    points.breaker_device.scheme = "goose";
    points.goose_breaker =
        read_breaker_points<GooseBreakerPoints>(row, is_sheddable, read_reference, read_reference);
    return;
  }
  points.breaker_device = read_address(row, "breaker_device", true);
  points.breaker = read_breaker_points<BreakerPoints>(
      row, is_sheddable, std::bind_front(read_point, std::cref(row)), [&](std::string_view column) {
        return row.get_integer(column, {0, 65535});
      });
  if (const auto& counter = points.breaker.counter;
      counter && (counter->table < ModbusTable::holding || counter->mask != 0xffff)) {
    row.throw_error(fmt::format("counter_point must be a whole register, got \"{}\"",
                                row.get_text("counter_point")));
  }
}

/// Names what `points` must not share. A copied row would otherwise operate another feeder's
/// breaker.
std::vector<std::string> list_exclusive_resources(const CsvRow& row, const FeederPoints& points,
                                                  const Grid& grid) {
  const MeasurementPoints& measurement = points.measurement;
  std::vector<std::string> names = {
      "feeder " + grid[points.feeder].name,
      to_lower_case(fmt::format(R"(channel "{}" of station "{}" of {})", measurement.load_channel,
                                measurement.station, to_string(points.stream)))};
  // A GOOSE reference is unique only within its SCD file, whose import checks it.
  if (points.goose_breaker) {
    return names;
  }
  // Units 0 and 255 both address the TCP server itself.
  DeviceAddress device = points.breaker_device;
  device.id = device.id == 0 ? 255 : device.id;
  const auto add_point = [&](const ModbusPoint& point) {
    const bool is_register = point.table >= ModbusTable::holding;
    for (int bit = 0; bit < (is_register ? 16 : 1); ++bit) {
      if ((point.mask >> bit & 1) != 0) {
        names.push_back(fmt::format("{}:{}{} of {}", table_names[to_index(point.table)],
                                    point.address, is_register ? fmt::format(":{}", bit) : "",
                                    to_string(device)));
      }
    }
  };
  // One selector or lockout relay can serve a whole bus.
  BreakerPoints exclusive_points = points.breaker;
  exclusive_points.remote = exclusive_points.lockout = std::nullopt;
  std::ranges::for_each(exclusive_points.list_inputs(), add_point);
  // An unsheddable feeder's coils are never written, so no other row may name them either.
  for (const std::string_view column : {"trip_coil", "close_coil"}) {
    if (row.has_value(column)) {
      add_point(
          {ModbusTable::coil, static_cast<std::uint16_t>(row.get_integer(column, {0, 65535}))});
    }
  }
  return names;
}

FeederId read_feeder(const CsvRow& row, const FeederNames& names) {
  const std::string& name = row.get_text("feeder");
  try {
    return names.get_feeder(name);
  } catch (const InputError& error) {
    row.throw_error(error.what());
  }
}

}  // namespace

std::string to_string(const DeviceAddress& device) {
  return fmt::format("{}://{}:{}/{}", device.scheme, device.address, device.port, device.id);
}

std::vector<FeederPoints> parse_point_map(std::string_view text, const std::string& file_name,
                                          const Grid& grid) {
  const FeederNames names(grid);
  std::vector<FeederPoints> rows;
  std::map<std::string, std::size_t> resource_lines;
  for (const CsvRow& row :
       parse_csv(text, file_name,
                 {"feeder", "stream", "voltage_channel", "nominal_kv", "load_channel",
                  "breaker_device", "closed_point", "trip_coil", "close_coil"},
                 {"station", "load_scale", "open_point", "counter_point", "remote_point",
                  "lockout_point"})) {
    const FeederId feeder = read_feeder(row, names);
    if (grid[feeder].is_retired) {
      continue;
    }
    rows.push_back({feeder, read_address(row, "stream", false), read_measurement_points(row)});
    read_breaker(row, grid[feeder].is_sheddable, rows.back());
    claim_resources(row, list_exclusive_resources(row, rows.back(), grid), resource_lines);
  }
  for (const Feeder& feeder : grid.feeders) {
    if (!feeder.is_retired && !resource_lines.contains("feeder " + feeder.name)) {
      throw InputError("{}: feeder {} has no row", file_name, feeder.name);
    }
  }
  return rows;
}

}  // namespace zomara

#include <algorithm>

#include "common/core/error.hpp"
#include "coordinator/api/handlers.hpp"
#include "coordinator/api/request_body.hpp"
#include "coordinator/tables/line_status.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara::api {
namespace {

/// Above any overload, and far below a value in kW.
constexpr double max_output_per_rating = 2;

void take_measured_time(RequestBody& body, GridTime now, wire::UnitTelemetry& telemetry) {
  const std::optional<GridTime> stated_time = body.take_time("measured_s");
  const GridTime time = stated_time.value_or(now);
  if (time < now - max_telemetry_age || time > now + max_clock_skew) {
    throw InputError("measured_s must be within the {} s before {:.3f}, got {:.3f}",
                     max_telemetry_age / 1s, to_seconds(now.time_since_epoch()),
                     to_seconds(time.time_since_epoch()));
  }
  telemetry.set_measured_ns(to_nanoseconds(time));
  telemetry.set_is_undated(!stated_time);
}

/// Sets the fields of the unit that `entry` names, and returns its index.
int read_unit(const Grid& grid, RequestBody& entry, wire::UnitTelemetry& telemetry) {
  const std::string name = *entry.take_text(entry.require_key("unit"), 256);
  const std::optional<int> index = find_by_name<int>(grid.units, name);
  if (!index) {
    throw InputError("unknown unit \"{}\"", name);
  }
  const double output_mw = *entry.take_number(entry.require_key("output_mw"));
  const Unit& unit = grid.units[*index];
  const double limit_mw = max_output_per_rating * std::max(unit.max_mw, unit.rating_mva);
  if (std::abs(output_mw) > limit_mw) {
    throw InputError("output_mw of {} must be from {:g} to {:g}, got {}", name, -limit_mw, limit_mw,
                     output_mw);
  }
  telemetry.set_is_online(*index, *entry.take_boolean(entry.require_key("is_online")));
  telemetry.set_output_mw(*index, static_cast<float>(output_mw));
  entry.reject_unknown_keys();
  return *index;
}

/// One unit may draw its auxiliary load, but together they generate. Batteries may charge.
void check_output_sign(const Grid& grid, const wire::UnitTelemetry& telemetry) {
  constexpr double max_auxiliary_share = 0.05;
  double output_mw = 0;
  double capacity_mw = 0;
  for (int index = 0; index < telemetry.output_mw_size(); ++index) {
    if (telemetry.is_online(index) && grid.units[index].kind != UnitKind::battery) {
      output_mw += telemetry.output_mw(index);
      capacity_mw += grid.units[index].max_mw;
    }
  }
  if (output_mw < -max_auxiliary_share * capacity_mw) {
    throw InputError("output_mw must be positive for generation, got a total of {:g} MW",
                     output_mw);
  }
}

void take_units(const Grid& grid, RequestBody& body, wire::UnitTelemetry& telemetry) {
  telemetry.mutable_is_online()->Resize(static_cast<int>(grid.units.size()), false);
  telemetry.mutable_output_mw()->Resize(static_cast<int>(grid.units.size()), 0);
  std::vector<int> entry_counts(grid.units.size());
  for (RequestBody& entry : body.take_objects(body.require_key("units"))) {
    ++entry_counts[read_unit(grid, entry, telemetry)];
  }
  for (std::size_t index = 0; index < entry_counts.size(); ++index) {
    if (entry_counts[index] != 1) {
      throw InputError("units must list every unit once, got {} entries for {}",
                       entry_counts[index], grid.units[index].name);
    }
  }
  check_output_sign(grid, telemetry);
}

}  // namespace

wire::UnitTelemetry parse_telemetry(const ApiRequest& request) {
  RequestBody body(request, true);
  wire::UnitTelemetry telemetry;
  take_measured_time(body, request.now.grid, telemetry);
  const std::optional<LineIndexes> open_lines = body.take_lines("open_lines", request.grid);
  if (open_lines) {
    telemetry.mutable_open_lines()->Assign(open_lines->begin(), open_lines->end());
  }
  if (!open_lines || body.has_key("units")) {
    take_units(request.grid, body, telemetry);
  }
  body.reject_unknown_keys();
  return telemetry;
}

HttpResponse list_lines(const ApiRequest& request) {
  const Grid& grid = request.grid;
  const stored::Settings& settings = request.get_synchronized_state().settings;
  const LineIndexes marked_lines = find_lines(grid, settings.marked_lines());
  const LineIndexes open_lines = find_lines(grid, settings.open_lines());
  const auto encode_line = [&](std::uint32_t index) -> Json {
    const Line& line = grid.lines[index];
    return {{"line", line.name},
            {"from_substation", grid[line.from_bus].name},
            {"to_substation", grid[line.to_bus].name},
            {"is_marked", std::ranges::binary_search(marked_lines, index)},
            {"is_open", std::ranges::binary_search(open_lines, index)}};
  };
  return make_json_response(
      {{"items", encode_array(list_out_of_service_lines(grid, settings), encode_line)}});
}

}  // namespace zomara::api

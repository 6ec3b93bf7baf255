#pragma once

#include <numeric>

#include "common/protocol/telemetry.pb.h"
#include "common/protocol/unit_levels.hpp"
#include "model/signatures/unit_states.hpp"

namespace zomara {

/// All that a concentrator reads of a response model. It takes no training.
inline wire::GridModel make_nameplate_model(const Grid& grid,
                                            const std::vector<float>& bus_load_mw) {
  wire::GridModel model;
  model.set_id(1);
  model.mutable_bus_load_mw()->Add(bus_load_mw.begin(), bus_load_mw.end());
  for (const Unit& unit : grid.units) {
    wire::ModelUnit& entry = *model.add_units();
    entry.set_kinetic_energy_mw_s(static_cast<float>(unit.get_kinetic_energy_mw_s()));
    entry.set_max_mw(static_cast<float>(unit.max_mw));
    entry.set_droop_pu(static_cast<float>(unit.droop_pu));
    entry.set_primary_response_mw(static_cast<float>(unit.primary_response_mw));
    entry.set_servo_time_s(static_cast<float>(unit.servo_time_s));
    entry.set_turbine_time_s(static_cast<float>(unit.turbine_time_s));
  }
  for (const std::uint32_t unit : list_tabled_units(grid)) {
    model.add_tabled_units(unit);
  }
  return model;
}

/// What the leader sends with each table of a grid that has more units than a header.
inline wire::UnitLevels make_unit_levels(const Grid& grid, const wire::UnitTelemetry& telemetry,
                                         GridTime now) {
  wire::UnitLevels levels;
  levels.set_planned_ns(to_nanoseconds(now));
  for (int unit = 0; unit < telemetry.is_online_size(); ++unit) {
    levels.add_levels(encode_unit_level(
        telemetry.is_online(unit) ? std::optional(telemetry.output_mw(unit)) : std::nullopt,
        grid.units[unit].max_mw));
  }
  return levels;
}

/// The header of a table with one order, planned at `now`.
inline wire::TableHeader make_telemetry_header(const Grid& grid,
                                               const wire::UnitTelemetry& telemetry, GridTime now,
                                               const std::vector<float>& bus_load_mw) {
  wire::TableHeader header;
  for (const std::uint32_t unit : list_tabled_units(grid)) {
    header.set_online_units(header.online_units() |
                            std::uint64_t{telemetry.is_online(static_cast<int>(unit))}
                                << header.unit_output_mw_size());
    header.add_unit_output_mw(telemetry.output_mw(static_cast<int>(unit)));
  }
  header.set_planned_ns(to_nanoseconds(now));
  header.set_telemetry_ns(telemetry.measured_ns());
  header.set_load_mw(std::reduce(bus_load_mw.begin(), bus_load_mw.end()));
  header.set_feeder_count(grid.feeders.size());
  header.add_orders()->set_order_id(1);
  return header;
}

}  // namespace zomara

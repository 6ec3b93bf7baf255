#include "common/input/unit_row.hpp"

#include <algorithm>

#include <fmt/core.h>

namespace zomara {
namespace {

MachineData parse_machine(const CsvRow& row, std::string_view type) {
  MachineData machine;
  if (type == "hydro" || type == "diesel") {
    machine = {
        .d_axis = {1.05, 0.35, 5, 0.03}, .q_axis = {0.7, 0.7, 0.4, 0.05}, .leakage_pu = 0.15};
  }
  for (const auto& [name, value, range] : bind_machine_columns(machine)) {
    *value = row.find_number(name, range).value_or(*value);
  }
  machine.exciter_gain = row.find_number("exciter_gain", exciter_gain_range);
  for (const auto& [name, axis] :
       {std::pair("xd", machine.d_axis), std::pair("xq", machine.q_axis)}) {
    if (machine.leakage_pu >= machine.subtransient_pu ||
        machine.subtransient_pu > axis.transient_pu || axis.transient_pu > axis.synchronous_pu) {
      row.throw_error(
          fmt::format("expected x_leakage_pu < x_subtransient_pu <= {0}_transient_pu <= {0}_pu, "
                      "got {1}, {2}, {3} and {4}",
                      name, machine.leakage_pu, machine.subtransient_pu, axis.transient_pu,
                      axis.synchronous_pu));
    }
  }
  return machine;
}

UnitKind to_unit_kind(std::string_view type) {
  if (type == "solar" || type == "wind") {
    return UnitKind::inverter;
  }
  if (type == "synchronous_condenser" || type == "condenser") {
    return UnitKind::condenser;
  }
  return type == "battery" ? UnitKind::battery : UnitKind::generator;
}

void parse_governor(const CsvRow& row, Unit& unit) {
  const auto get_number = [&](std::string_view column, NumberRange range, double default_value) {
    if (unit.kind == UnitKind::generator) {
      return row.get_number(column, range);
    }
    // Exports from other tools write 0 in a column that does not apply to the unit.
    return row.find_number(column).value_or(0) == 0 ? default_value : row.get_number(column, range);
  };
  unit.droop_pu = get_number("droop_pu", droop_range, 0.05);
  unit.servo_time_s = get_number("servo_time_s", {0.01, 100}, 0.05);
  unit.turbine_time_s = get_number("turbine_time_s", {0.01, 100}, 0.1);
  if (unit.kind == UnitKind::generator || row.has_value("primary_response_mw")) {
    unit.primary_response_mw =
        row.get_number("primary_response_mw", {0, unit.max_mw - unit.get_min_mw()});
  } else if (unit.kind == UnitKind::battery) {
    unit.primary_response_mw = unit.max_mw;
  }
}

void parse_control(const CsvRow& row, Unit& unit) {
  if (unit.kind == UnitKind::battery) {
    unit.energy_mwh = row.find_number("energy_mwh", {0, 1e6}).value_or(0);
  }
  if (!row.has_value("armed_for")) {
    return;
  }
  const std::string& text = row.get_text("armed_for");
  const auto* name = std::ranges::find(unit_control_names, to_lower_case(text));
  if (name == unit_control_names.end()) {
    row.throw_error(
        fmt::format("armed_for must be none, relief, runback or trip, got \"{}\"", text));
  }
  unit.control = to_id<UnitControl>(name - unit_control_names.begin());
  if (unit.control == UnitControl::relief && unit.energy_mwh == 0) {
    row.throw_error("armed_for = relief needs type = battery and an energy_mwh above 0");
  }
  // Feeders wait for a battery. At 2 Hz/s, this lag costs half of the allowed fall of frequency.
  constexpr double max_relief_lag_s = 0.3;
  if (const double lag_s = unit.servo_time_s + unit.turbine_time_s;
      unit.control == UnitControl::relief && lag_s > max_relief_lag_s + 1e-9) {
    row.throw_error(fmt::format(
        "armed_for = relief needs servo_time_s + turbine_time_s of at most {} s, got {:g}",
        max_relief_lag_s, lag_s));
  }
  if (unit.control != UnitControl::none && unit.kind == UnitKind::condenser) {
    row.throw_error(fmt::format("a condenser has no output, so armed_for cannot be {}", *name));
  }
}

}  // namespace

std::vector<MachineColumn> bind_machine_columns(MachineData& machine) {
  constexpr NumberRange reactance{0.01, 10};
  constexpr NumberRange time{0.01, 100};
  return {{"xd_pu", &machine.d_axis.synchronous_pu, reactance},
          {"xq_pu", &machine.q_axis.synchronous_pu, reactance},
          {"xd_transient_pu", &machine.d_axis.transient_pu, reactance},
          {"xq_transient_pu", &machine.q_axis.transient_pu, reactance},
          {"x_subtransient_pu", &machine.subtransient_pu, reactance},
          {"x_leakage_pu", &machine.leakage_pu, {0, 10}},
          {"x_transformer_pu", &machine.transformer_pu, {0, 1}},
          {"td0_transient_s", &machine.d_axis.transient_time_s, {0.5, 100}},
          {"tq0_transient_s", &machine.q_axis.transient_time_s, time},
          {"td0_subtransient_s", &machine.d_axis.subtransient_time_s, time},
          {"tq0_subtransient_s", &machine.q_axis.subtransient_time_s, time},
          {"exciter_lead_s", &machine.exciter_lead_s, {0, 100}},
          {"exciter_lag_s", &machine.exciter_lag_s, time},
          {"exciter_time_s", &machine.exciter_time_s, time},
          {"field_min_pu", &machine.field_min_pu, {-20, 1}},
          {"field_max_pu", &machine.field_max_pu, {1, 20}}};
}

std::vector<std::string_view> list_optional_unit_columns() {
  std::vector<std::string_view> columns = {"inertia_h_s",    "damping_pu",
                                           "droop_pu",       "servo_time_s",
                                           "turbine_time_s", "primary_response_mw",
                                           "exciter_gain",   "synchronizing_mw_per_rad",
                                           "energy_mwh",     "armed_for"};
  MachineData machine;
  for (const MachineColumn& column : bind_machine_columns(machine)) {
    columns.push_back(column.name);
  }
  return columns;
}

Unit parse_unit_row(const CsvRow& row) {
  Unit unit{.type = to_lower_case(row.get_text("type"))};
  unit.kind = to_unit_kind(unit.type);
  unit.max_mw = unit.kind == UnitKind::condenser ? 0 : row.get_number("max_mw", {0.001, 1e5});
  unit.rating_mva = row.get_number("rating_mva", {0.001, 1e6});
  unit.synchronizing_mw_per_rad =
      row.find_number("synchronizing_mw_per_rad").value_or(unit.rating_mva);
  if (unit.is_synchronous()) {
    unit.inertia_h_s = row.get_number("inertia_h_s", inertia_range);
    unit.damping_pu = row.get_number("damping_pu", damping_range);
    unit.machine = parse_machine(row, unit.type);
  }
  parse_governor(row, unit);
  parse_control(row, unit);
  return unit;
}

std::vector<std::pair<std::string_view, double>> list_unit_numbers(Unit unit) {
  std::vector<std::pair<std::string_view, double>> numbers = {
      {"max_mw", unit.max_mw},
      {"rating_mva", unit.rating_mva},
      {"inertia_h_s", unit.inertia_h_s},
      {"synchronizing_mw_per_rad", unit.synchronizing_mw_per_rad},
      {"damping_pu", unit.damping_pu},
      {"droop_pu", unit.droop_pu},
      {"servo_time_s", unit.servo_time_s},
      {"turbine_time_s", unit.turbine_time_s},
      {"primary_response_mw", unit.primary_response_mw}};
  if (unit.is_synchronous()) {
    for (const MachineColumn& column : bind_machine_columns(unit.machine)) {
      numbers.emplace_back(column.name, *column.value);
    }
    if (unit.machine.exciter_gain) {
      numbers.emplace_back("exciter_gain", *unit.machine.exciter_gain);
    }
  }
  return numbers;
}

}  // namespace zomara

#include <array>
#include <cmath>
#include <set>
#include <utility>

#include "common/core/error.hpp"
#include "common/core/grid.hpp"
#include "common/input/unit_row.hpp"
#include "ops/import/grid_tables.hpp"
#include "ops/import/unit_dynamics.hpp"

namespace zomara {
namespace {

constexpr double rated_power_factor = 0.85;
constexpr double balance_tolerance = 0.05;
/// Cases write this, or more, for a limit that they do not model.
constexpr double placeholder_limit = 9999;
/// A governor whose limit exceeds this multiple of the rating does not model one.
constexpr double max_valve_ratio = 2;

struct UnitType {
  std::string_view name;
  std::string_view labels;  ///< Its `gentype` codes and `genfuel` names, between spaces.
  double inertia_h_s = 0;   ///< 0 for an inverter.
  double damping_pu = 0;
  double servo_time_s = 0;
  double turbine_time_s = 0;
  double primary_response_share = 0;
};

/// Typical values, as in the built-in grid. The first type is the default.
constexpr std::array<UnitType, 12> unit_types = {{
    {"steam", " st coal oil rfo ", 3.4, 3, 0.3, 8, 0.08},
    {"nuclear", " nb nh np nuclear ", 4, 3, 0.3, 8, 0},
    {"combined_cycle", " ca cc cs ct ", 3.8, 5, 0.5, 6, 0.08},
    {"gas_turbine", " gt je ce ng jetfuel ", 3.2, 4, 0.4, 2.5, 0.15},
    {"diesel", " ic dfo ", 1.8, 2.7, 0.3, 1.5, 0.2},
    {"hydro", " hy ps ha hb hk hydro hydrops ", 2.8, 3, 0.8, 7, 0.2},
    {"geothermal", " bt geothermal ", 3, 4, 0.5, 8, 0},
    {"biomass", " biomass wood refuse ", 2.8, 3, 0.5, 8, 0.05},
    {"synchronous_condenser", " sc syncgen ", 1.5, 2},
    {"solar", " pv solar "},
    {"wind", " wt ws w1 w2 w3 w4 wind "},
    {"battery", " ba es fw ess ", 0, 0, 0, 0, 1},
}};

const UnitType& get_unit_type(std::string_view name) {
  const auto* match = std::ranges::find(unit_types, name, &UnitType::name);
  if (match == unit_types.end()) {
    std::array<std::string_view, unit_types.size()> names;
    std::ranges::transform(unit_types, names.begin(), &UnitType::name);
    throw InputError("--unit-type: expected one of {}, got \"{}\"", fmt::join(names, ", "), name);
  }
  return *match;
}

struct ImportedUnit : CaseGenerator {
  const UnitType* unit_type = nullptr;

  double get_min_mw() const { return unit_type->name == "battery" ? -max_mw : 0; }
  bool is_dispatchable() const { return is_in_service && unit_type->turbine_time_s > 0; }
};

const UnitType* find_labelled_type(const CaseGenerator& unit) {
  // `gentype` takes precedence, except that these fuels are more specific than "ST".
  const bool has_steam_fuel = unit.fuel == "nuclear" || unit.fuel == "geothermal";
  for (const std::string& label : {has_steam_fuel ? unit.fuel : unit.type, unit.fuel}) {
    for (const UnitType& type : unit_types) {
      if (type.labels.find(" " + label + " ") != std::string_view::npos) {
        return &type;
      }
    }
  }
  return nullptr;
}

const UnitType& select_unit_type(const PowerFlowCase& source, const ImportedUnit& unit,
                                 ImportNotes& notes) {
  const UnitType* type = find_labelled_type(unit);
  const bool is_inverter = type != nullptr && type->inertia_h_s == 0;
  if (unit.max_mw <= 0 && unit.output_mw <= 0 && !is_inverter) {
    notes.add_note(
        fmt::format("Generators with a {} of 0 are synchronous condensers", source.max_mw_field),
        unit.name);
    return get_unit_type("synchronous_condenser");
  }
  if (type != nullptr) {
    return *type;
  }
  notes.add_note("Generators with no known type or fuel are steam units; see --unit-type",
                 unit.name);
  return unit_types.front();
}

/// Only a battery can have a negative output. The slack generator's may be that of an unsolved
/// case.
void convert_pumping_load(PowerFlowCase& source, ImportedUnit& unit, ImportNotes& notes) {
  CaseBus& bus = source.buses[unit.bus];
  if (unit.is_in_service && unit.output_mw < 0 && unit.output_mw >= unit.min_mw &&
      unit.unit_type->name != "battery" && !bus.is_reference) {
    bus.load_mw -= std::exchange(unit.output_mw, 0);
    unit.can_raise_output = false;
    notes.add_note("A negative PG is part of its bus's load, and the unit has no primary response",
                   unit.name);
  }
}

void apply_output_limits(const PowerFlowCase& source, ImportedUnit& unit, ImportNotes& notes) {
  const double case_output_mw = unit.is_in_service ? unit.output_mw : 0;
  const std::optional<CaseGovernor> governor =
      unit.dynamics ? unit.dynamics->governor : std::nullopt;
  const double valve_mw = governor ? std::max(governor->max_pu * unit.base_mva, 0.0) : 0;
  if (unit.unit_type->name == "synchronous_condenser") {
    unit.max_mw = 0;
  } else if (valve_mw > 0 && std::max(valve_mw, unit.output_mw) < unit.max_mw &&
             valve_mw <= max_valve_ratio * unit.base_mva) {
    notes.add_note("max_mw is the governor's limit, and at least PG", unit.name);
    unit.max_mw = std::max(valve_mw, unit.output_mw);
  } else if (unit.max_mw >= placeholder_limit || unit.max_mw <= 0) {
    notes.add_note(fmt::format("{} is not given, so max_mw is 1.2 times PG, and at least 1",
                               source.max_mw_field),
                   unit.name);
    unit.max_mw = std::max(1.2 * std::abs(unit.output_mw), 1.0);
  }
  unit.output_mw = std::clamp(case_output_mw, unit.get_min_mw(), unit.max_mw);
  if (unit.output_mw != case_output_mw) {
    notes.add_note("PG is outside the unit's range, and is limited to it", unit.name);
  }
}

double compute_demand_mw(const PowerFlowCase& source) {
  constexpr double typical_loss_share = 0.02;
  double demand_mw = 0;
  for (const CaseBus& bus : source.buses) {
    demand_mw += (1 + typical_loss_share) * bus.load_mw;
  }
  return demand_mw;
}

/// A power flow case may leave both PG and PMAX of its slack generator at 0.
void assign_slack_output(const PowerFlowCase& source, std::vector<ImportedUnit>& units,
                         ImportNotes& notes) {
  double output_mw = 0;
  double capacity_mw = 0;
  for (const ImportedUnit& unit : units) {
    output_mw += unit.is_in_service ? unit.output_mw : 0;
    capacity_mw += unit.is_in_service ? std::max(unit.max_mw, unit.output_mw) : 0;
  }
  const auto slack = std::ranges::find_if(units, [&](const ImportedUnit& unit) {
    return source.buses[unit.bus].is_reference && unit.is_in_service && unit.max_mw == 0 &&
           unit.output_mw == 0;
  });
  const double demand_mw = compute_demand_mw(source);
  if (slack != units.end() && capacity_mw < (1 - balance_tolerance) * demand_mw) {
    slack->output_mw = demand_mw - output_mw;
    notes.add_note("PG of the slack generator is the remaining load", slack->name);
  }
}

/// Feeder loads scale to generation, so an unsolved case would change them.
void balance_dispatch(const PowerFlowCase& source, std::vector<ImportedUnit>& units,
                      ImportNotes& notes) {
  const double demand_mw = compute_demand_mw(source);
  double shortfall_mw = demand_mw;
  for (const ImportedUnit& unit : units) {
    shortfall_mw -= unit.output_mw;
  }
  const auto get_margin_mw = [&](const ImportedUnit& unit) {
    return unit.is_dispatchable() ? (shortfall_mw > 0 ? unit.max_mw : 0) - unit.output_mw : 0;
  };
  double margin_mw = 0;
  for (const ImportedUnit& unit : units) {
    margin_mw += get_margin_mw(unit);
  }
  if (std::abs(shortfall_mw) > balance_tolerance * demand_mw) {
    const double share = margin_mw == 0 ? 0 : std::min(shortfall_mw / margin_mw, 1.0);
    for (ImportedUnit& unit : units) {
      unit.output_mw += share * get_margin_mw(unit);
    }
    notes.add_note(fmt::format(
        "PG sums to {:.1f} MW for {:.1f} MW of load and losses, so the units share a change of "
        "{:+.1f} MW",
        demand_mw - shortfall_mw, demand_mw, share * margin_mw));
  }
}

double select_rating_mva(const PowerFlowCase& source, const ImportedUnit& unit,
                         ImportNotes& notes) {
  if (unit.max_mw == 0) {
    const bool has_limit = unit.max_mvar > 0 && unit.max_mvar < placeholder_limit;
    notes.add_note(has_limit ? "rating_mva is the Mvar limit" : "rating_mva is baseMVA", unit.name);
    return has_limit ? unit.max_mvar : source.base_mva;
  }
  if (unit.base_mva != source.base_mva && unit.base_mva >= unit.max_mw &&
      unit.base_mva <= 2 * unit.max_mw) {
    return unit.base_mva;
  }
  notes.add_note(
      fmt::format("MBASE is not a rating, so rating_mva is max_mw / {}", rated_power_factor),
      unit.name);
  return unit.max_mw / rated_power_factor;
}

/// A bus with no load and one neighbour is behind the unit's step-up transformer.
bool is_terminal_bus(const PowerFlowCase& source, std::size_t bus) {
  std::set<std::size_t> neighbours;
  for (const CaseBranch& branch : source.branches) {
    if (branch.from_bus == bus || branch.to_bus == bus) {
      neighbours.insert(branch.from_bus == bus ? branch.to_bus : branch.from_bus);
    }
  }
  return neighbours.size() == 1 && source.buses[bus].load_mw == 0;
}

std::vector<ImportedUnit> list_units(PowerFlowCase& source, const ImportOptions& options,
                                     ImportNotes& notes) {
  std::vector<ImportedUnit> units;
  units.reserve(source.generators.size());
  for (const CaseGenerator& generator : source.generators) {
    units.push_back({generator});
  }
  assign_slack_output(source, units, notes);
  for (const auto& [name, type] : options.unit_types) {
    const auto index = find_by_name<std::size_t>(units, name);
    if (!index) {
      throw InputError("--unit-type: no unit is named \"{}\"; the first is {}", name,
                       units.empty() ? "missing" : units.front().name);
    }
    units[*index].unit_type = &get_unit_type(to_lower_case(type));
  }
  for (ImportedUnit& unit : units) {
    if (unit.unit_type == nullptr) {
      unit.unit_type = &select_unit_type(source, unit, notes);
    }
    convert_pumping_load(source, unit, notes);
    apply_output_limits(source, unit, notes);
  }
  balance_dispatch(source, units, notes);
  return units;
}

Unit make_typical_unit(const PowerFlowCase& source, const ImportedUnit& imported,
                       ImportNotes& notes) {
  const UnitType& type = *imported.unit_type;
  return {.name = imported.name,
          .type = std::string(type.name),
          .max_mw = imported.max_mw,
          .rating_mva = select_rating_mva(source, imported, notes),
          .inertia_h_s = type.inertia_h_s,
          .damping_pu = type.damping_pu,
          .droop_pu = 0.05,
          .servo_time_s = type.servo_time_s,
          .turbine_time_s = type.turbine_time_s,
          .primary_response_mw = type.primary_response_share * imported.max_mw};
}

/// Returns the cells of `bind_machine_columns` and exciter_gain, and sets the case's dynamics.
std::string format_machine_cells(const PowerFlowCase& source, const ImportedUnit& imported,
                                 Unit& unit, ImportNotes& notes) {
  const bool is_machine = imported.unit_type->inertia_h_s > 0;
  const bool has_dynamics = is_machine && imported.dynamics;
  if (has_dynamics) {
    apply_case_dynamics(*imported.dynamics, imported.base_mva, unit, notes);
  } else {
    notes.add_note("Inertia, damping, governor, machine and exciter data are typical of the type",
                   unit.name);
  }
  std::string text;
  for (const MachineColumn& column : bind_machine_columns(unit.machine)) {
    text += ',';
    if (has_dynamics) {
      text += fmt::format("{:.6g}", *column.value);
    } else if (is_machine && column.value == &unit.machine.transformer_pu &&
               is_terminal_bus(source, imported.bus)) {
      notes.add_note("x_transformer_pu is 0 where the bus has no load and one neighbour",
                     unit.name);
      text += '0';
    }
  }
  const std::optional<double>& gain = unit.machine.exciter_gain;
  return text + (gain ? fmt::format(",{:.6g}", *gain) : ",");
}

}  // namespace

UnitTables format_units(PowerFlowCase& source, const ImportOptions& options, ImportNotes& notes) {
  notes.add_note("Voltage setpoints and Mvar limits are replaced by the plant's own schedule");
  UnitTables tables{
      "unit,substation,type,max_mw,rating_mva,inertia_h_s,damping_pu,droop_pu,servo_time_s,"
      "turbine_time_s,primary_response_mw",
      "dispatch,unit,output_mw,online\n"};
  MachineData machine;
  for (const MachineColumn& column : bind_machine_columns(machine)) {
    tables.units += fmt::format(",{}", column.name);
  }
  tables.units += ",exciter_gain\n";
  for (const ImportedUnit& imported : list_units(source, options, notes)) {
    Unit unit = make_typical_unit(source, imported, notes);
    const std::string machine_cells = format_machine_cells(source, imported, unit, notes);
    if (!imported.can_raise_output) {
      unit.primary_response_mw = 0;
    }
    tables.units += fmt::format(
        "{},{},{},{:.3f},{:.3f},{:.5g},{:.5g},{:.3g},{:.3g},{:.3g},{:.3f}{}\n", unit.name,
        source.buses[imported.bus].get_name(), unit.type, unit.max_mw, unit.rating_mva,
        unit.inertia_h_s, unit.damping_pu, unit.droop_pu, unit.servo_time_s, unit.turbine_time_s,
        unit.primary_response_mw, machine_cells);
    tables.dispatch +=
        fmt::format("peak,{},{:.3f},{}\n", unit.name, imported.output_mw, imported.is_in_service);
  }
  return tables;
}

}  // namespace zomara

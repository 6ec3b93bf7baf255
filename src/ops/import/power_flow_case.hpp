#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"

// What an import takes from a case, whatever its format.
namespace zomara {

struct CaseBus {
  long number = 0;
  bool is_isolated = false;
  double load_mw = 0;  ///< Includes the shunt conductance.
  double load_mvar = 0;
  double shunt_mvar = 0;  ///< Positive for a capacitor.
  bool is_reference = false;
  std::string label;  ///< The case's own name, which need not be unique.

  std::string get_name() const { return "B" + std::to_string(number); }
};

struct CaseGovernor {
  double gain_pu = 0;  ///< Power on the generator's base for a speed error of 1.
  double max_pu = 0;
  double servo_time_s = 0;
  double turbine_time_s = 0;
  bool has_unknown_model = false;  ///< The other members are then unset.
};

/// In per unit of `CaseGenerator::base_mva`.
struct CaseDynamics {
  double inertia_h_s = 0;
  double damping_pu = 0;
  bool has_stabilizer = false;
  MachineData machine;
  std::optional<CaseGovernor> governor;
  /// The inertia and damping are then unset, and the reactances typical and on the unit's rating.
  bool has_unknown_machine = false;
};

struct CaseGenerator {
  std::string name;
  std::size_t bus = 0;  ///< An index in `PowerFlowCase::buses`, as in a branch.
  double output_mw = 0;
  double max_mvar = 0;  ///< The larger magnitude of its two limits.
  double base_mva = 0;
  bool is_in_service = true;
  double max_mw = 0;
  double min_mw = 0;
  std::string type;  ///< A code of MATPOWER's `gentype`, in lower case, or empty.
  std::string fuel;  ///< A name of its `genfuel`, likewise.
  double source_reactance_pu = 0;
  double transformer_pu = 0;  ///< Of a step-up transformer that is no branch.
  std::optional<CaseDynamics> dynamics;
  bool can_raise_output = true;  ///< Otherwise it has no primary response, whatever its governor.
};

/// Impedances are on a 100 MVA base.
struct CaseBranch {
  std::string name;
  std::size_t from_bus = 0;
  std::size_t to_bus = 0;
  double resistance_pu = 0;
  double reactance_pu = 0;
  double charging_pu = 0;
  bool has_off_nominal_tap = false;  ///< A ratio other than 1, or a phase shift.
  bool is_in_service = true;
};

struct PowerFlowCase {
  std::string file_name;
  double base_mva = 0;
  std::optional<double> nominal_hz;
  std::string_view max_mw_field;  ///< The format's name for a generator's `max_mw`.
  std::vector<CaseBus> buses;
  std::vector<CaseGenerator> generators;
  std::vector<CaseBranch> branches;
};

}  // namespace zomara

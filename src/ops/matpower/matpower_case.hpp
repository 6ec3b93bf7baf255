#pragma once

#include <string>
#include <string_view>
#include <vector>

// The columns of MATPOWER's case format, version 2, that an import uses.
namespace zomara {

struct MatpowerBus {
  long number = 0;
  bool is_isolated = false;
  double load_mw = 0;  ///< Includes the shunt conductance.
  double load_mvar = 0;
  double shunt_mvar = 0;  ///< Positive for a capacitor.
  bool is_reference = false;
};

struct MatpowerGenerator {
  std::size_t row_number = 0;
  std::size_t bus = 0;  ///< An index in `MatpowerCase::buses`, as in a branch.
  double output_mw = 0;
  double max_mvar = 0;  ///< The larger magnitude of its two limits.
  double base_mva = 0;
  bool is_in_service = true;
  double max_mw = 0;
  double min_mw = 0;
  std::string type;  ///< From `gentype`, in lower case, or empty.
  std::string fuel;  ///< From `genfuel`, likewise.
};

/// Impedances are on a 100 MVA base.
struct MatpowerBranch {
  std::size_t row_number = 0;
  std::size_t from_bus = 0;
  std::size_t to_bus = 0;
  double resistance_pu = 0;
  double reactance_pu = 0;
  double charging_pu = 0;
  bool has_off_nominal_tap = false;  ///< A ratio other than 1, or a phase shift.
  bool is_in_service = true;
};

struct MatpowerCase {
  std::string file_name;
  double base_mva = 0;
  std::vector<MatpowerBus> buses;
  std::vector<MatpowerGenerator> generators;
  std::vector<MatpowerBranch> branches;
  std::size_t dc_line_count = 0;
};

/// Parses the text of a .m file whose data are literals. Throws `InputError`.
MatpowerCase parse_matpower_case(std::string_view text, const std::string& file_name);

}  // namespace zomara

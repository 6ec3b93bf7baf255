#pragma once

#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"

namespace zomara {

inline constexpr NumberRange inertia_range{0.1, 100};
inline constexpr NumberRange damping_range{0, 100};
inline constexpr NumberRange droop_range{0.005, 1};
inline constexpr NumberRange exciter_gain_range{1, 1000};

struct MachineColumn {
  std::string_view name;
  double* value;
  NumberRange range;
};

/// The columns of units.csv for the members of `machine`, except for its exciter's gain.
std::vector<MachineColumn> bind_machine_columns(MachineData& machine);

/// The columns of units.csv that at least one kind of unit may omit.
std::vector<std::string_view> list_optional_unit_columns();

/// Reads a row of units.csv, except for its name and substation. Throws `InputError`.
Unit parse_unit_row(const CsvRow& row);

/// The numeric columns of the unit's row, with defaults for those that the file omits.
std::vector<std::pair<std::string_view, double>> list_unit_numbers(Unit unit);

}  // namespace zomara

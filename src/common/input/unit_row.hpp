#pragma once

#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"

namespace zomara {

/// The columns of units.csv that at least one kind of unit may omit.
std::vector<std::string_view> list_optional_unit_columns();

/// Reads a row of units.csv, except for its name and substation. Throws `InputError`.
Unit parse_unit_row(const CsvRow& row);

/// The numeric columns of the unit's row, with defaults for those that the file omits.
std::vector<std::pair<std::string_view, double>> list_unit_numbers(Unit unit);

}  // namespace zomara

#pragma once

#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"

namespace zomara {

/// The columns of units.csv that at least one kind of unit may omit.
std::vector<std::string_view> list_optional_unit_columns();

/// Reads a row of units.csv, except for its name and substation. Throws `InputError`.
Unit parse_unit_row(const CsvRow& row);

}  // namespace zomara

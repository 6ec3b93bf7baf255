#pragma once

#include "common/core/grid.hpp"
#include "common/input/csv_table.hpp"

namespace zomara {

/// The required columns of feeders.csv.
std::vector<std::string_view> list_feeder_columns();

/// Reads a row of feeders.csv, except for its substation. Throws `InputError`.
Feeder parse_feeder_row(const CsvRow& row);

}  // namespace zomara

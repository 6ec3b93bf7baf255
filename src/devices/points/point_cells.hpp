#pragma once

#include <array>
#include <map>

#include "common/input/csv_table.hpp"
#include "devices/points/point_map.hpp"

// What the point maps of feeders and units share. Each function throws `InputError` for `row`.

namespace zomara {

/// Indexed by `ModbusTable`.
inline constexpr std::array<std::string_view, 4> table_names = {"coil", "discrete", "holding",
                                                                "input"};

DeviceAddress read_address(const CsvRow& row, std::string_view column, bool is_modbus);

/// `other_values` begins the list of valid values in an error.
GoosePoint read_goose_point(const CsvRow& row, std::string_view column,
                            std::string_view other_values = {});

/// `other_values` begins the list of valid values in an error.
ModbusPoint read_point(const CsvRow& row, std::string_view column, std::string_view other_values);

/// Reads the name of a station or a channel.
std::string read_pmu_name(const CsvRow& row, std::string_view column);

/// Records the line of `row` for each of `names`, which no earlier row may have used.
void claim_resources(const CsvRow& row, const std::vector<std::string>& names,
                     std::map<std::string, std::size_t>& resource_lines);

}  // namespace zomara

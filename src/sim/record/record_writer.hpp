#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "common/core/grid.hpp"
#include "sim/record/run_record.hpp"

namespace zomara {

inline constexpr std::string_view scenario_file_name = "scenario.toml";

/// Returns the header of the record's CSV file `file_name`.
std::vector<std::string_view> list_record_columns(std::string_view file_name);

/// Creates `directory` with scenario.toml and empty record files, so a bad path fails early.
/// Throws `InputError` if writing the record would replace a file that is not from an earlier
/// record, such as the feeders.csv of a grid. `scenario_path` is the source of `scenario_text`, if
/// any.
void prepare_record_directory(const std::filesystem::path& directory,
                              std::string_view scenario_text,
                              const std::filesystem::path& scenario_path = {});

/// Replaces the record's files in a prepared `directory` and leaves every other file alone.
void write_record(const std::filesystem::path& directory, const RunRecord& record,
                  const Grid& grid);

}  // namespace zomara

#pragma once

#include <filesystem>

#include "common/core/grid.hpp"
#include "sim/record/run_record.hpp"

namespace zomara {

/// The inverse of `write_record`. Rows may be in any order, so another tool can append faults.
/// Throws `InputError` with the file, line and cause, also if the record is not of `grid`.
RunRecord read_record(const std::filesystem::path& directory, const Grid& grid);

}  // namespace zomara

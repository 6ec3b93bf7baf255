#pragma once

#include <filesystem>

#include "common/core/grid.hpp"

namespace zomara {

inline constexpr double max_feeder_mw = 1000;

/// Reads and checks the five CSV files in `directory`, or the built-in grid if it is empty. A
/// `relay_count` other than 0 splits the feeders into that many. Throws `InputError`.
Grid load_grid(const std::filesystem::path& directory = {}, std::size_t relay_count = 0);

/// Copies the five CSV files of `directory`, or of the built-in grid if it is empty.
void copy_grid_files(const std::filesystem::path& directory,
                     const std::filesystem::path& output_directory);

/// Compares the bytes of the five CSV files. An empty path is the built-in grid.
bool have_equal_grid_files(const std::filesystem::path& left, const std::filesystem::path& right);

}  // namespace zomara

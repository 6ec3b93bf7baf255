#pragma once

#include <filesystem>
#include <string>

#include "common/core/options.hpp"
#include "common/input/toml_table.hpp"

namespace zomara {

/// The default options, with the frequency limits scaled to `nominal_hz`.
SystemOptions make_default_options(double nominal_hz);

/// The value of `unit_meters` and `backup_trip` in a file that omits them.
enum class WiringDefault : std::uint8_t { off, on };

/// Reads the key `scheme` and the table `[system]` of a file's top-level table. A frequency limit
/// that the file omits scales with `nominal_hz`.
SystemOptions read_system_options(const TomlTable& root, WiringDefault wiring = WiringDefault::on);

/// Returns `nominal_hz` of the file deployment.toml in `grid_directory`, or the default if there is
/// none. A grid's CSV files state no frequency.
double read_grid_nominal_hz(const std::filesystem::path& grid_directory);

/// Returns the TOML text of `scheme`, then `[system]` with the options that are not the default.
/// It must follow the file's other top-level keys.
std::string format_system_options(const SystemOptions& options,
                                  WiringDefault wiring = WiringDefault::on);

}  // namespace zomara

#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace zomara {

struct ImportOptions {
  double feeder_mw = 2;  ///< The mean size, where a substation's limit on feeders allows it.
  std::map<std::string, std::string> unit_types;  ///< By unit name; overrides the case's labels.
};

/// Converts a MATPOWER case to the five grid files in `output_directory`, which must be absent or
/// empty. Returns the list of what was defaulted, which is also written there as defaults.txt.
/// Throws `InputError`, and then leaves no file.
std::string import_matpower(const std::filesystem::path& case_path,
                            const std::filesystem::path& output_directory,
                            const ImportOptions& options = {});

}  // namespace zomara

#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace zomara {

struct ImportOptions {
  double feeder_mw = 2;  ///< The mean size, where a substation's limit on feeders allows it.
  std::map<std::string, std::string> unit_types;  ///< By unit name; overrides the case's labels.
  std::filesystem::path feeder_path;  ///< The utility's own feeders, in place of synthetic ones.
};

struct ImportResult {
  std::string notes;   ///< What was defaulted or approximated, as written to defaults.txt.
  double load_mw = 0;  ///< Of the case's main island.
};

// These convert a case to the five grid files in `output_directory`, which must be absent or empty.
// They throw `InputError`, and then leave no file.

ImportResult import_matpower(const std::filesystem::path& case_path,
                             const std::filesystem::path& output_directory,
                             const ImportOptions& options = {});

/// With an empty `dyr_path`, all dynamics are typical.
ImportResult import_psse(const std::filesystem::path& raw_path,
                         const std::filesystem::path& dyr_path,
                         const std::filesystem::path& output_directory,
                         const ImportOptions& options = {});

}  // namespace zomara

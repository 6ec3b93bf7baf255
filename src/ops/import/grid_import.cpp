#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/import/grid_tables.hpp"
#include "ops/import/matpower_case.hpp"
#include "ops/import/psse_dyr.hpp"
#include "ops/import/psse_raw.hpp"

namespace zomara {
namespace {

std::map<std::string, std::string> format_files(PowerFlowCase& source, const ImportOptions& options,
                                                ImportNotes& notes) {
  std::map<std::string, std::string> files;
  if (source.nominal_hz) {
    files["deployment.toml"] =
        fmt::format("grid = \".\"\n\n[system]\nnominal_hz = {}\n", *source.nominal_hz);
  } else {
    notes.add_note("The case has no nominal frequency. Set nominal_hz in [system] unless it is 50");
  }
  const UnitTables unit_tables = format_units(source, options, notes);
  files["units.csv"] = unit_tables.units;
  files["dispatch.csv"] = unit_tables.dispatch;
  files["lines.csv"] = format_lines(source, notes);
  files["substations.csv"] = format_substations(source, notes);
  files["feeders.csv"] = options.feeder_path.empty()
                             ? format_feeders(source, options.feeder_mw, notes)
                             : format_listed_feeders(source, options.feeder_path, notes);
  files["defaults.txt"] = notes.format_notes();
  return files;
}

ImportResult write_grid(PowerFlowCase source, const std::filesystem::path& output_directory,
                        const ImportOptions& options, ImportNotes& notes) {
  if (exists(output_directory) && !is_empty(output_directory)) {
    throw InputError("{}: the output directory must be empty", output_directory.string());
  }
  merge_series_capacitors(source, notes);
  const std::map<std::string, std::string> files = format_files(source, options, notes);
  create_directories(output_directory);
  try {
    for (const auto& [name, text] : files) {
      write_file(output_directory / name, text);
    }
    load_grid(output_directory);
  } catch (const InputError& error) {
    for (const auto& [name, text] : files) {
      remove(output_directory / name);
    }
    throw InputError("{}: cannot import the case: {}", source.file_name, error.what());
  }
  ImportResult result{notes.format_notes()};
  for (const CaseBus& bus : source.buses) {
    result.load_mw += bus.load_mw;
  }
  return result;
}

}  // namespace

ImportResult import_matpower(const std::filesystem::path& case_path,
                             const std::filesystem::path& output_directory,
                             const ImportOptions& options) {
  ImportNotes notes;
  PowerFlowCase source = parse_matpower_case(read_file(case_path), case_path.string(), notes);
  keep_main_island(source, notes);
  return write_grid(std::move(source), output_directory, options, notes);
}

ImportResult import_psse(const std::filesystem::path& raw_path,
                         const std::filesystem::path& dyr_path,
                         const std::filesystem::path& output_directory,
                         const ImportOptions& options) {
  ImportNotes notes;
  PowerFlowCase source = parse_psse_raw(read_file(raw_path), raw_path.string(), notes);
  // A case over the limits is refused before its governors are fitted, which takes seconds.
  keep_main_island(source, notes);
  if (!dyr_path.empty()) {
    apply_psse_dyr(read_file(dyr_path), dyr_path.string(), source, notes);
  }
  return write_grid(std::move(source), output_directory, options, notes);
}

}  // namespace zomara

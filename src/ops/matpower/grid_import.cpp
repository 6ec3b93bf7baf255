#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "ops/matpower/grid_tables.hpp"

namespace zomara {
namespace {

void convert_dispatchable_loads(MatpowerCase& source, ImportNotes& notes) {
  std::erase_if(source.generators, [&](const MatpowerGenerator& generator) {
    const bool is_load = generator.min_mw < 0 && generator.max_mw <= 0;
    if (is_load) {
      source.buses[generator.bus].load_mw -= generator.is_in_service ? generator.output_mw : 0;
      notes.add_note("Dispatchable loads are part of their bus's load",
                     fmt::format("G{}", generator.row_number));
    }
    return is_load;
  });
}

}  // namespace

std::string import_matpower(const std::filesystem::path& case_path,
                            const std::filesystem::path& output_directory,
                            const ImportOptions& options) {
  if (exists(output_directory) && !is_empty(output_directory)) {
    throw InputError("{}: the output directory must be empty", output_directory.string());
  }
  MatpowerCase source = parse_matpower_case(read_file(case_path), case_path.string());
  ImportNotes notes;
  notes.add_note("The case has no nominal frequency. Set nominal_hz in [system] unless it is 50");
  convert_dispatchable_loads(source, notes);
  keep_main_island(source, notes);
  const UnitTables unit_tables = format_units(source, options, notes);
  const std::map<std::string, std::string> files = {
      {"units.csv", unit_tables.units},
      {"dispatch.csv", unit_tables.dispatch},
      {"lines.csv", format_lines(source, notes)},
      {"substations.csv", format_substations(source, notes)},
      {"feeders.csv", format_feeders(source, options.feeder_mw, notes)},
      {"defaults.txt", notes.format_notes()}};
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
  return notes.format_notes();
}

}  // namespace zomara

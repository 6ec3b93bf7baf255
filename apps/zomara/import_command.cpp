#include <fmt/core.h>

#include "command.hpp"
#include "common/core/error.hpp"
#include "common/input/grid_files.hpp"
#include "model/ac/system.hpp"
#include "ops/import/grid_import.hpp"

namespace zomara {
namespace {

constexpr double max_load_mismatch = 0.1;

struct ImportArguments {
  std::string case_path;
  std::string dyr_path;
  bool is_psse = false;
  std::string output_directory;
  std::vector<std::string> type_assignments;
  ImportOptions options;
};

int import_case(ImportArguments arguments) {
  for (const std::string& text : arguments.type_assignments) {
    const std::size_t separator = text.find('=');
    if (separator == std::string::npos) {
      throw InputError("--unit-type: expected UNIT=TYPE, got \"{}\"", text);
    }
    arguments.options.unit_types[text.substr(0, separator)] = text.substr(separator + 1);
  }
  const ImportResult result =
      arguments.is_psse
          ? import_psse(arguments.case_path, arguments.dyr_path, arguments.output_directory,
                        arguments.options)
          : import_matpower(arguments.case_path, arguments.output_directory, arguments.options);
  const Grid grid = load_grid(arguments.output_directory);
  fmt::print("Wrote {} substations, {} lines, {} units and {} feeders to {}\nDefaulted:\n{}",
             grid.buses.size(), grid.lines.size(), grid.units.size(), grid.feeders.size(),
             arguments.output_directory, result.notes);
  try {
    // The power flow does not depend on the nominal frequency.
    const AcSystem system(make_typical_ac_parameters(grid, 50),
                          make_operating_point(grid, grid.dispatches.front()));
    double peak_mw = 0;
    for (const Feeder& feeder : grid.feeders) {
      peak_mw += feeder.peak_mw;
    }
    const double load_share = system.get_load_scale() * peak_mw / result.load_mw;
    fmt::print("The power flow balances at {:.1f}% of the case's load.\n", 100 * load_share);
    if (std::abs(load_share - 1) > max_load_mismatch) {
      fmt::print(stderr, "The files need editing: dispatch.csv does not match the case's load.\n");
      return exit_failure;
    }
    return exit_success;
  } catch (const PowerFlowError& error) {
    fmt::print(stderr, "The files need editing: {}\n", error.what());
    return exit_failure;
  }
}

void add_common_options(CLI::App& command, const std::shared_ptr<ImportArguments>& arguments,
                        std::string_view unit_type_example, int& exit_code) {
  command.add_option("-o,--output", arguments->output_directory, "A new or empty directory")
      ->required();
  CLI::Option* feeders = command.add_option("--feeders", arguments->options.feeder_path,
                                            "Your own feeders.csv, whose substation is a bus's "
                                            "number or name; default: synthetic feeders");
  command
      .add_option("--feeder-mw", arguments->options.feeder_mw,
                  "The mean size of a synthetic feeder")
      ->check(CLI::Range(0.01, 500.0))
      ->excludes(feeders)
      ->capture_default_str();
  command
      .add_option("--unit-type", arguments->type_assignments,
                  fmt::format("Such as {}", unit_type_example))
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("UNIT=TYPE");
  command.footer(
      "Exits 1 if the imported grid's power flow has no solution within 10% of the load, and 2 for "
      "a bad file.");
  command.callback([arguments, &exit_code] { exit_code = import_case(*arguments); });
}

void install_matpower_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App* command = app.add_subcommand(
      "import-matpower", "Convert a MATPOWER case to grid files, and list what was defaulted");
  command->add_option("case", arguments->case_path, "A .m file in case format 2")->required();
  add_common_options(*command, arguments, "G3=wind,G4=hydro, where G3 is row 3 of mpc.gen",
                     exit_code);
}

void install_psse_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<ImportArguments>(ImportArguments{.is_psse = true});
  CLI::App* command = app.add_subcommand(
      "import-psse", "Convert a PSS/E case to grid files, and list what was approximated");
  command->add_option("raw", arguments->case_path, "A RAW file of version 32 to 35")->required();
  command->add_option("dyr", arguments->dyr_path, "Its DYR file; default: typical dynamics");
  add_common_options(*command, arguments, "G101-1=wind, for machine 1 at bus 101", exit_code);
}

const CommandRegistration matpower_registration("import-matpower", install_matpower_command);
const CommandRegistration psse_registration("import-psse", install_psse_command);

}  // namespace
}  // namespace zomara

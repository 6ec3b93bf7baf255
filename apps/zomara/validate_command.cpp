#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "command.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "coordinator/node/coverage.hpp"
#include "model/ac/system.hpp"

namespace zomara {
namespace {

struct ValidateArguments {
  std::string grid_directory;
  std::string settings_path;
  bool prints_json = false;
};

/// The same facts as text and as JSON.
struct GridReport {
  std::string text;
  nlohmann::ordered_json document;
};

GridReport summarize_grid(const Grid& grid) {
  double peak_mw = 0;
  double sheddable_mw = 0;
  std::int64_t customer_count = 0;
  for (const Feeder& feeder : grid.feeders) {
    peak_mw += feeder.peak_mw;
    sheddable_mw += feeder.is_sheddable ? std::max(0.0, feeder.peak_mw) : 0;
    customer_count += feeder.customer_count;
  }
  return {fmt::format("{} substations, {} lines, {} units, {} feeders, {} customers\n"
                      "Peak load {:.1f} MW, of which {:.1f} MW is sheddable\n\n",
                      grid.buses.size(), grid.lines.size(), grid.units.size(), grid.feeders.size(),
                      customer_count, peak_mw, sheddable_mw),
          {{"substation_count", grid.buses.size()},
           {"line_count", grid.lines.size()},
           {"unit_count", grid.units.size()},
           {"feeder_count", grid.feeders.size()},
           {"customer_count", customer_count},
           {"peak_mw", peak_mw},
           {"sheddable_mw", sheddable_mw}}};
}

void add_coverage_row(const std::string& dispatch_name, const std::string& unit_name,
                      const UnitCoverage& row, GridReport& report) {
  report.text += fmt::format("{:<10} {:<10} {:8.1f}  {:8.1f}  {:7}  {:9}  {:8.2f}  {}\n",
                             dispatch_name, unit_name, row.output_mw, row.shed_mw, row.feeder_count,
                             row.customer_count, row.nadir_hz, row.is_covered ? "yes" : "NO");
  report.document["coverage"].push_back({{"dispatch", dispatch_name},
                                         {"unit", unit_name},
                                         {"output_mw", row.output_mw},
                                         {"shed_mw", row.shed_mw},
                                         {"feeder_count", row.feeder_count},
                                         {"customer_count", row.customer_count},
                                         {"nadir_hz", row.nadir_hz},
                                         {"covered", row.is_covered}});
}

void check_steady_states(const Grid& grid, double nominal_hz) {
  const AcParameters parameters = make_typical_ac_parameters(grid, nominal_hz);
  for (const Dispatch& dispatch : grid.dispatches) {
    try {
      const AcSystem system(parameters, make_operating_point(grid, dispatch));
    } catch (const PowerFlowError& error) {
      throw InputError("dispatch.csv: dispatch \"{}\": {}", dispatch.name, error.what());
    }
  }
}

int validate_grid(const ValidateArguments& arguments) {
  const Grid grid = load_grid(arguments.grid_directory);
  const SystemOptions options =
      arguments.settings_path.empty()
          ? make_default_options(read_grid_nominal_hz(arguments.grid_directory))
          : read_system_options(TomlTable::load(arguments.settings_path));
  check_steady_states(grid, options.nominal_hz);
  GridReport report = summarize_grid(grid);
  report.text +=
      "dispatch   unit        loss MW   shed MW  feeders  customers  nadir Hz  covered\n";
  std::size_t uncovered_count = 0;
  for (const Dispatch& dispatch : grid.dispatches) {
    for (const UnitCoverage& row : compute_coverage(grid, options, dispatch)) {
      uncovered_count += row.is_covered ? 0 : 1;
      add_coverage_row(dispatch.name, grid[row.unit].name, row, report);
    }
  }
  report.text +=
      fmt::format("\nThe files are valid. Unit trips that are not covered: {}", uncovered_count);
  fmt::print("{}\n", arguments.prints_json ? report.document.dump(2) : report.text);
  return uncovered_count == 0 ? exit_success : exit_failure;
}

void install_validate_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<ValidateArguments>();
  CLI::App* command = app.add_subcommand(
      "validate", "Check a grid's CSV files and report what each unit's trip would shed");
  command->add_option("directory", arguments->grid_directory,
                      "The directory of the five CSV files; default: the built-in grid");
  command->add_option("--settings", arguments->settings_path,
                      "A deployment or scenario file whose [system] gives the frequency limits");
  command->add_flag("--json", arguments->prints_json, "Print JSON");
  command->footer("Exits 0 if every trip is covered, 1 if one is not, and 2 for a bad file.");
  command->callback([arguments, &exit_code] { exit_code = validate_grid(*arguments); });
}

const CommandRegistration registration("validate", install_validate_command);

}  // namespace
}  // namespace zomara

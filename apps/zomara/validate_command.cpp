#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "command.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "ops/assessment/assessment.hpp"

namespace zomara {
namespace {

struct ValidateArguments {
  std::string grid_directory;
  std::string settings_path;
  std::string output_path;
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

/// Returns the JSON fields that all kinds of contingency have.
nlohmann::ordered_json add_text_row(const Grid& grid, const std::string& dispatch_name,
                                    const Coverage& row, GridReport& report) {
  const PlannedCut& cut = row.cut;
  const double nadir_hz = row.nadir_hz.value_or(NAN);
  const double peak_hz = row.outcome ? row.outcome->peak_hz : NAN;
  report.text +=
      fmt::format("{:<10} {:<16} {:8.1f}  {:8.1f}  {:7}  {:9}  {:8.2f}  {:7.2f}  {}\n",
                  dispatch_name, describe_contingency(grid, row.contingency), cut.deficit_mw,
                  cut.shed_mw, cut.rank_indexes.size(), cut.customer_count, nadir_hz, peak_hz,
                  row.is_covered() ? "yes" : "NO: " + row.describe_failure());
  return {{"dispatch", dispatch_name},
          {"shed_mw", cut.shed_mw},
          {"feeder_count", cut.rank_indexes.size()},
          {"customer_count", cut.customer_count},
          {"nadir_hz", nadir_hz},
          {"peak_hz", peak_hz},
          {"covered", row.is_covered()}};
}

void add_assessment(const Grid& grid, const Assessment& assessment, GridReport& report) {
  report.text +=
      "dispatch   loss of           loss MW   shed MW  feeders  customers  nadir Hz  peak Hz  "
      "covered\n";
  report.document["coverage"] = report.document["contingencies"] = nlohmann::ordered_json::array();
  for (const DispatchAssessment& dispatch : assessment.dispatches) {
    for (const UnitCoverage& row : dispatch.units) {
      nlohmann::ordered_json entry = add_text_row(grid, dispatch.name, row, report);
      entry.update({{"unit", grid[row.unit].name}, {"output_mw", row.output_mw}});
      report.document["coverage"].push_back(std::move(entry));
    }
    for (const Coverage& row : dispatch.stations_and_lines) {
      nlohmann::ordered_json entry = add_text_row(grid, dispatch.name, row, report);
      entry.update({{"name", describe_contingency(grid, row.contingency)},
                    {"deficit_mw", row.cut.deficit_mw}});
      report.document["contingencies"].push_back(std::move(entry));
    }
  }
  report.text += fmt::format(
      "\nWhole stations and splitting lines that are not covered: {}\n"
      "The files are valid. Unit trips that are not covered: {}",
      assessment.uncovered_other_count, assessment.uncovered_unit_count);
}

int validate_grid(const ValidateArguments& arguments) {
  const Grid grid = load_grid(arguments.grid_directory);
  const SystemOptions options =
      arguments.settings_path.empty()
          ? make_default_options(read_grid_nominal_hz(arguments.grid_directory))
          : read_system_options(TomlTable::load(arguments.settings_path));
  const Assessment assessment = assess_grid(grid, options);
  if (arguments.output_path.empty()) {
    GridReport report = summarize_grid(grid);
    add_assessment(grid, assessment, report);
    fmt::print("{}\n", arguments.prints_json ? report.document.dump(2) : report.text);
  } else {
    const std::string name =
        arguments.grid_directory.empty() ? "the built-in grid" : arguments.grid_directory;
    write_file(arguments.output_path, format_assessment(grid, options, name, assessment));
    fmt::print("Wrote {}. Unit trips that are not covered: {}\n", arguments.output_path,
               assessment.uncovered_unit_count);
  }
  return assessment.uncovered_unit_count == 0 ? exit_success : exit_failure;
}

std::shared_ptr<ValidateArguments> add_common_options(CLI::App& command, int& exit_code) {
  auto arguments = std::make_shared<ValidateArguments>();
  command.add_option("directory", arguments->grid_directory,
                     "The directory of the five CSV files; default: the built-in grid");
  command.add_option("--settings", arguments->settings_path,
                     "A deployment or scenario file whose [system] gives the frequency limits");
  command.footer("Exits 0 if every unit's trip is covered, 1 if one is not, and 2 for a bad file.");
  command.callback([arguments, &exit_code] { exit_code = validate_grid(*arguments); });
  return arguments;
}

void install_validate_command(CLI::App& app, int& exit_code) {
  CLI::App& validate = *app.add_subcommand(
      "validate", "Check a grid's CSV files, and simulate the loss of each unit and station");
  validate.add_flag("--json", add_common_options(validate, exit_code)->prints_json, "Print JSON");
  CLI::App& assess = *app.add_subcommand(
      "assess", "Write a printable report of the stages and of each simulated contingency");
  assess
      .add_option("--output", add_common_options(assess, exit_code)->output_path,
                  "The HTML file to write")
      ->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; })
      ->required();
}

const CommandRegistration registration("validate", install_validate_command);

}  // namespace
}  // namespace zomara

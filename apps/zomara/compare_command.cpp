#include <numbers>
#include <optional>

#include "command.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "sim/simulator/comparison.hpp"
#include "simulator_option.hpp"

namespace zomara {
namespace {

struct CompareArguments {
  std::filesystem::path simulator;
  std::string grid_directory;
  std::optional<double> nominal_hz;
  bool has_network_events = false;
};

std::string format_difference(const TraceDifference& difference) {
  return fmt::format("{:8.2f} {:8.2f} {:11.5f} {:8.2f}", 1000 * difference.coi_hz,
                     1000 * difference.frequency_hz, difference.voltage_pu,
                     difference.angle_rad * 180 / std::numbers::pi);
}

void print_trips(const std::filesystem::path& simulator, const Grid& grid, double nominal_hz) {
  fmt::print(
      "                                  Nadir, Hz       Largest difference\n"
      "dispatch   unit        loss MW  built-in simulator  COI mHz  bus mHz  voltage pu  "
      "degrees\n");
  for (const Dispatch& dispatch : grid.dispatches) {
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      if (dispatch.output_mw[unit] > 0) {
        const auto [built_in_nadir_hz, external_nadir_hz, difference] =
            compare_trip(simulator, grid, dispatch, nominal_hz, to_id<UnitId>(unit));
        fmt::print("{:<10} {:<10} {:8.1f} {:9.3f} {:9.3f} {}\n", dispatch.name,
                   grid.units[unit].name, dispatch.output_mw[unit], built_in_nadir_hz,
                   external_nadir_hz, format_difference(difference));
      }
    }
  }
}

void print_network_cases(const std::filesystem::path& simulator, const Grid& grid,
                         double nominal_hz) {
  const Dispatch& dispatch = grid.dispatches.front();
  fmt::print("{:<34}  COI mHz  bus mHz  voltage pu  degrees\n", "event at " + dispatch.name);
  for (const NetworkCase& item : list_network_cases(grid, dispatch)) {
    fmt::print("{:<34} {}\n", item.name,
               format_difference(
                   compare_network_case(simulator, grid, dispatch, nominal_hz, item).difference));
  }
}

void print_comparisons(const CompareArguments& arguments) {
  const Grid grid = load_grid(arguments.grid_directory);
  const double nominal_hz =
      arguments.nominal_hz ? *arguments.nominal_hz : read_grid_nominal_hz(arguments.grid_directory);
  (arguments.has_network_events ? print_network_cases : print_trips)(arguments.simulator, grid,
                                                                     nominal_hz);
}

void install_compare_command(CLI::App& app, int& /*exit_code*/) {
  const auto arguments = std::make_shared<CompareArguments>();
  CLI::App* command = app.add_subcommand(
      "compare-plant", "Trip each unit in the built-in plant and in a simulator, with no relays");
  add_simulator_option(*command, arguments->simulator)->required();
  command->add_option("--grid", arguments->grid_directory,
                      "Directory of grid files; default: the built-in grid");
  command
      ->add_option("--nominal-hz", arguments->nominal_hz,
                   "Nominal frequency; default: that of the grid's deployment.toml, or 50")
      ->check(CLI::Range(40.0, 70.0));
  command->add_flag("--network-events", arguments->has_network_events,
                    "Compare short circuits, line trips and splits instead");
  command->callback([arguments] { print_comparisons(*arguments); });
}

const CommandRegistration registration("compare-plant", install_compare_command);

}  // namespace
}  // namespace zomara

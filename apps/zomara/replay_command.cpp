#include <memory>

#include <fmt/core.h>

#include "command.hpp"
#include "common/input/grid_files.hpp"
#include "ops/replay/relay_replay.hpp"
#include "ops/replay/trace_estimate.hpp"

namespace zomara {
namespace {

void add_recording_option(CLI::App& command, std::string& path) {
  command
      .add_option("FILE", path,
                  "CSV with time_s, frequency_hz and voltage_pu at 50 samples a second")
      ->required();
}

void install_replay_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand(
      "replay", "Run the rank 1 relay of the built-in grid over a recorded disturbance");
  const auto path = std::make_shared<std::string>();
  add_recording_option(*command, *path);
  command->callback([path] {
    const Recording recording = load_recording(*path);
    if (const auto time_s = RelayReplay(load_grid(), "peak").find_opening_time_s(recording)) {
      fmt::print("opened=true time_s={:.2f}\n", *time_s);
    } else {
      fmt::print("opened=false\n");
    }
  });
}

struct EstimateArguments {
  std::string recording_path;
  std::string units_path;
  SystemOptions options;
};

void print_estimates(EstimateArguments arguments) {
  const double scale = arguments.options.nominal_hz / SystemOptions().nominal_hz;
  arguments.options.steady_minimum_hz *= scale;
  arguments.options.steady_maximum_hz *= scale;
  const auto estimates = estimate_trace(load_recording(arguments.recording_path),
                                        load_unit_list(arguments.units_path), arguments.options);
  fmt::print("time_s,lower_mw,median_mw,upper_mw,cut_mw\n");
  for (const TraceEstimate& row : estimates) {
    fmt::print("{:.2f},{:.1f},{:.1f},{:.1f},{:.1f}\n", row.time_s, row.lower_mw, row.median_mw,
               row.upper_mw, row.cut_mw);
  }
}

void install_estimate_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command = app.add_subcommand(
      "estimate", "Print the deficit that one relay would estimate from a recording of any grid");
  const auto arguments = std::make_shared<EstimateArguments>();
  add_recording_option(*command, arguments->recording_path);
  command
      ->add_option("--units", arguments->units_path,
                   "CSV with unit, output_mw and kinetic_energy_mw_s")
      ->required();
  command->add_option("--nominal-hz", arguments->options.nominal_hz, "Nominal frequency")
      ->check(CLI::Range(10.0, 400.0))
      ->capture_default_str();
  command
      ->add_option("--step-reference-mw", arguments->options.step_reference_mw,
                   "The loss that lowers voltage by up to 0.03 pu")
      ->check(CLI::Range(0.1, 1e6))
      ->capture_default_str();
  command->callback([arguments] { print_estimates(*arguments); });
}

const CommandRegistration replay_registration("replay", install_replay_command);
const CommandRegistration estimate_registration("estimate", install_estimate_command);

}  // namespace
}  // namespace zomara

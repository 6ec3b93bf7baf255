#include <memory>

#include <fmt/core.h>

#include "command.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "ops/replay/relay_replay.hpp"

namespace zomara {
namespace {

void add_recording_option(CLI::App& command, std::string& path) {
  command
      .add_option("FILE", path,
                  "A COMTRADE record (.cff, .cfg or .dat), or CSV with time, frequency and voltage")
      ->required();
}

struct ReplayArguments {
  std::string recording_path;
  std::string grid_directory;
  RecordingOptions recording;
  ReplaySettings settings;
};

void replay_recording(ReplayArguments arguments) {
  arguments.recording.report_assumption = [](const std::string& text) {
    fmt::print(stderr, "{}\n", text);
  };
  arguments.settings.options = make_default_options(arguments.recording.nominal_hz);
  const Recording recording = load_recording(arguments.recording_path, arguments.recording);
  const RelayReplay replay(load_grid(arguments.grid_directory), arguments.settings);
  if (const auto time_s = replay.find_opening_time_s(recording)) {
    fmt::print("opened=true time_s={:.2f}\n", *time_s);
  } else {
    fmt::print("opened=false\n");
  }
}

void install_replay_command(CLI::App& app, int& /*exit_code*/) {
  CLI::App* command =
      app.add_subcommand("replay", "Run one relay, with no network, over a recorded disturbance");
  const auto arguments = std::make_shared<ReplayArguments>();
  RecordingOptions& recording = arguments->recording;
  add_recording_option(*command, arguments->recording_path);
  command->add_option("--nominal-hz", recording.nominal_hz, "Nominal frequency")
      ->check(CLI::Range(40.0, 70.0))
      ->capture_default_str();
  command->add_option("--grid", arguments->grid_directory,
                      "The directory of the grid's CSV files; default: the built-in grid");
  command->add_option("--dispatch", arguments->settings.dispatch_name,
                      "A name in dispatch.csv; default: peak, or else the first");
  command->add_option("--feeder", arguments->settings.feeder_name,
                      "The relay's feeder, at its own rank; default: the first to be shed");
  command
      ->add_option("--nominal-kv", recording.nominal_kv,
                   "The voltage channel's RMS value at 1 pu; default: its first energized value")
      ->check(CLI::Range(0.001, 2000.0));
  command->add_option("--frequency-channel", recording.channels.frequency,
                      "A channel or column name; default: the first frequency");
  command->add_option("--voltage-channel", recording.channels.voltage,
                      "A channel or column name; default: the first voltage");
  command->callback([arguments] { replay_recording(*arguments); });
}

const CommandRegistration replay_registration("replay", install_replay_command);

}  // namespace
}  // namespace zomara

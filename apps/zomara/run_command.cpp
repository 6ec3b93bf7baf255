#include <fmt/core.h>

#include "command.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/run_report/run_report.hpp"
#include "sim/testbed/real_runner.hpp"
#include "sim/verdict/verdict.hpp"
#include "simulator_option.hpp"

namespace zomara {
namespace {

struct RunArguments {
  std::string scenario_path;
  std::string output_directory;
  std::string host_directory;
  std::filesystem::path simulator;
};

/// Prints a line for each phase, and one for each second of the scenario.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(const Scenario& scenario) : scenario_(scenario) {}

  void operator()(const RunProgress& progress, double time_s, const RunRecord& record) {
    const bool is_new_phase = std::exchange(phase_, progress.phase) != progress.phase;
    if (is_new_phase && phase_ == RunPhase::arming) {
      fmt::print(stderr, "Arming {} relay processes\n", scenario_.grid->feeders.size());
    } else if (is_new_phase && phase_ == RunPhase::exporting) {
      fmt::print(stderr, "Healing every fault and waiting for a complete log\n");
    } else if (phase_ == RunPhase::running && time_s > 0 && record.frequency.size() > row_count_) {
      row_count_ = record.frequency.size();
      int open_count = 0;
      for (const BreakerRow& row : record.breakers) {
        open_count += row.operation == BreakerOperation::open ? 1 : -1;
      }
      fmt::print(stderr, "{:5.0f} of {} s  {:.3f} Hz  {} breakers open\n", time_s,
                 scenario_.duration_s, record.frequency.back().coi_hz, open_count);
    }
  }

 private:
  const Scenario& scenario_;
  std::optional<RunPhase> phase_;
  std::size_t row_count_ = 0;
};

int run_in_real_time(const RunArguments& arguments) {
  const Scenario scenario = load_scenario(arguments.scenario_path);
  const std::filesystem::path output_directory = arguments.output_directory;
  prepare_record_directory(output_directory, scenario.text, arguments.scenario_path);
  const RealRun run = run_scenario(scenario,
                                   Testbed(scenario, arguments.host_directory,
                                           output_directory / "nodes.log", arguments.simulator),
                                   ProgressPrinter(scenario));
  write_real_run(output_directory, run, *scenario.grid);
  for (const std::string& warning : run.warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  const Verdict verdict = judge_run(scenario, run.record);
  write_run_report(output_directory, scenario, run.record, verdict);
  fmt::print("Armed {:.1f} s after the start\n{}", run.arming_s, format_verdict(verdict));
  return verdict.is_passed() ? exit_success : exit_failure;
}

void install_run_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App* command =
      app.add_subcommand("run", "Run a scenario with real processes, sockets, disks and time");
  command->add_option("scenario", arguments->scenario_path, "The scenario file")->required();
  command->add_option("-o,--output", arguments->output_directory, "The directory for the record")
      ->required();
  command->add_option("--testbed", arguments->host_directory,
                      "Use a testbed deployment instead of this machine alone: the directory of "
                      "the plant's host");
  add_simulator_option(*command, arguments->simulator)->excludes("--testbed");
  command->callback([arguments, &exit_code] { exit_code = run_in_real_time(*arguments); });
}

const CommandRegistration registration("run", install_run_command);

}  // namespace
}  // namespace zomara

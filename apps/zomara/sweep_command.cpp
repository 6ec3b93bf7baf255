#include <unistd.h>

#include <chrono>
#include <fstream>

#include <fmt/format.h>

#include "command.hpp"
#include "common/core/error.hpp"
#include "draw_options.hpp"
#include "sim/sweep/statistics.hpp"
#include "sim/sweep/sweep.hpp"
#include "simulator_option.hpp"

namespace zomara {
namespace {

struct SweepArguments {
  SystemUnderTest system;
  SweepSettings settings;
  std::string result_path;
  std::vector<std::string> merged_paths;
  bool prints_json = false;
  bool prints_scenario = false;
};

/// Rewrites one line on a terminal, and otherwise prints a line every 10 s.
class ProgressPrinter {
 public:
  void print_progress(const SweepStatistics& statistics, std::size_t total_count) {
    const double elapsed_s = to_seconds(std::chrono::steady_clock::now() - start_time_);
    const bool is_last = statistics.get_scenario_count() == total_count;
    if (is_last || elapsed_s - printed_s_ >= (is_terminal_ ? 0.2 : 10)) {
      printed_s_ = elapsed_s;
      fmt::print(stderr, "{} of {} scenarios, {} broken, {:.1f} s{}",
                 statistics.get_scenario_count(), total_count, statistics.get_broken_count(),
                 elapsed_s, is_terminal_ && !is_last ? '\r' : '\n');
    }
  }

 private:
  bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  double printed_s_ = 0;
};

SweepStatistics sweep_scenarios(const SweepArguments& arguments) {
  const Scenario base = make_base_scenario(arguments.system);
  std::ofstream result_file(arguments.result_path);
  const auto append_result_line = [&](const std::string& line) {
    if (!arguments.result_path.empty() && !(result_file << line << std::flush)) {
      throw InputError("cannot write --results {}", arguments.result_path);
    }
  };
  append_result_line("");
  SweepStatistics statistics;
  ProgressPrinter progress;
  run_sweep(base, arguments.settings, [&](const Scenario& scenario, const ScenarioResult& result) {
    append_result_line(format_result_line(result));
    save_failure(arguments.settings.output_directory, scenario, result);
    statistics.add_result(result);
    progress.print_progress(statistics, arguments.settings.count);
  });
  if (statistics.get_broken_count() > 0) {
    fmt::print(stderr, "Each failure is saved as a scenario file under {}\n",
               arguments.settings.output_directory);
  }
  return statistics;
}

SweepStatistics merge_results(const std::vector<std::string>& paths) {
  SweepStatistics statistics;
  for (const std::string& path : paths) {
    for (ScenarioResult& result : load_results(path)) {
      statistics.add_result(std::move(result));
    }
  }
  return statistics;
}

int run_sweep_command(const SweepArguments& arguments) {
  const SweepSettings& settings = arguments.settings;
  if (arguments.prints_scenario) {
    const Scenario base = make_base_scenario(arguments.system);
    fmt::print("{}", generate_scenario(settings.profile, base, settings.first_seed).text);
    return exit_success;
  }
  const SweepStatistics statistics = arguments.merged_paths.empty()
                                         ? sweep_scenarios(arguments)
                                         : merge_results(arguments.merged_paths);
  fmt::print("{}", arguments.prints_json ? statistics.format_json() : statistics.format_text());
  return statistics.get_broken_count() == 0 ? exit_success : exit_failure;
}

void install_sweep_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<SweepArguments>();
  CLI::App* command = app.add_subcommand(
      "sweep", "Study seeded random scenarios on all cores and report broken promises");
  add_draw_options(*command, arguments->system, arguments->settings);
  add_simulator_option(*command, arguments->settings.simulator);
  command
      ->add_option("--jobs", arguments->settings.job_count, "Threads; default: one for each core")
      ->check(CLI::Range(1, 1024));
  command
      ->add_option("-o,--output", arguments->settings.output_directory,
                   "Directory for the scenario files of failures, by kind")
      ->capture_default_str();
  CLI::Option* results = command->add_option(
      "--results", arguments->result_path, "Write one line of JSON for each scenario to this file");
  command
      ->add_option("--merge", arguments->merged_paths,
                   "Run nothing, and summarize these --results files")
      ->excludes(results);
  command
      ->add_option("--checker", arguments->settings.checker_program,
                   "A program that judges each run record too; another exit status is a failure")
      ->check(CLI::ExistingFile);
  command->add_flag("--json", arguments->prints_json, "Print the summary as JSON");
  command->add_flag("--print-scenario", arguments->prints_scenario,
                    "Run nothing, and print the scenario file of --seed");
  command->callback([arguments, &exit_code] { exit_code = run_sweep_command(*arguments); });
}

const CommandRegistration registration("sweep", install_sweep_command);

}  // namespace
}  // namespace zomara

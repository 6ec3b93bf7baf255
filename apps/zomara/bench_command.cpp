#include <random>

#include "command.hpp"
#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "draw_options.hpp"
#include "sim/bench/bench.hpp"
#include "sim/sweep/statistics.hpp"

namespace zomara {
namespace {

struct BenchArguments {
  SystemUnderTest system;
  SweepSettings draws{.profile = Profile::relief, .first_seed = std::random_device()(), .count = 5};
  BenchSettings settings;
  std::size_t lost_host_count = 0;
  bool prints_json = false;
};

int run_benchmark(const BenchArguments& arguments) {
  const Scenario base = make_base_scenario(arguments.system);
  const SweepSettings& draws = arguments.draws;
  const std::filesystem::path result_path =
      arguments.settings.output_directory /
      fmt::format("{}-{}.jsonl", profile_names.at(to_index(draws.profile)), draws.first_seed);
  SweepStatistics statistics;
  std::string result_lines;
  for (std::size_t index = 0; index < draws.count; ++index) {
    Scenario scenario = generate_scenario(draws.profile, base, draws.first_seed + index);
    if (arguments.lost_host_count > 0) {
      crash_relay_hosts(scenario, arguments.settings.host_directory, arguments.lost_host_count);
    }
    const ScenarioResult result = measure_scenario(draws.profile, scenario, arguments.settings);
    write_file(result_path, result_lines += format_result_line(result));
    statistics.add_result(result);
    fmt::print(stderr, "Run {} of {}, seed {}: {}\n", index + 1, draws.count, scenario.seed,
               result.failures.empty() ? "every promise held" : result.failures.begin()->second);
  }
  fmt::print("{}", arguments.prints_json ? statistics.format_json() : statistics.format_text());
  return statistics.get_broken_count() == 0 ? exit_success : exit_failure;
}

void install_bench_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App* command = app.add_subcommand(
      "bench", "Measure relief, latency and resources with real processes on random scenarios");
  add_draw_options(*command, arguments->system, arguments->draws);
  command
      ->add_option("-o,--output", arguments->settings.output_directory,
                   "The directory for each run's record and the result file")
      ->required();
  command
      ->add_option("--consoles", arguments->settings.console_count,
                   "How many consoles poll the API during each run")
      ->check(CLI::Range(0, 200));
  command->add_option("--testbed", arguments->settings.host_directory, "As for `zomara run`");
  command
      ->add_option(
          "--lost-hosts", arguments->lost_host_count,
          "Instead of random relay faults, crash every relay of this many hosts at the loss")
      ->needs("--testbed");
  command->add_flag("--json", arguments->prints_json, "Print the summary as JSON");
  command->footer(
      "`zomara sweep --merge FILE...` summarizes the result files of several machines.");
  command->callback([arguments, &exit_code] { exit_code = run_benchmark(*arguments); });
}

const CommandRegistration registration("bench", install_bench_command);

}  // namespace
}  // namespace zomara

#include <fmt/core.h>

#include "command.hpp"
#include "draw_options.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/run_report/run_report.hpp"
#include "sim/scenario/assignments.hpp"
#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"
#include "simulator_option.hpp"

namespace zomara {
namespace {

struct StudyArguments {
  std::string scenario_path;
  std::string output_directory;
  std::filesystem::path simulator;
  std::vector<std::string> assignments;
  bool is_verbose = false;
};

int run_study_command(const StudyArguments& arguments) {
  Scenario scenario = load_scenario(arguments.scenario_path, arguments.assignments);
  use_simulator(scenario.plant, arguments.simulator);
  const bool has_output = !arguments.output_directory.empty();
  if (has_output) {
    prepare_record_directory(arguments.output_directory, scenario.text, arguments.scenario_path);
  }
  const RunRecord record = run_study(scenario, [&](const std::string& line) {
    if (arguments.is_verbose) {
      fmt::print(stderr, "{}\n", line);
    }
  });
  const Verdict verdict = judge_run(scenario, record);
  if (has_output) {
    write_record(arguments.output_directory, record, *scenario.grid);
    write_run_report(arguments.output_directory, scenario, record, verdict);
  }
  fmt::print("{}", format_verdict(verdict));
  return verdict.is_passed() ? exit_success : exit_failure;
}

void install_study_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<StudyArguments>();
  CLI::App* command = app.add_subcommand(
      "study", "Run a scenario in virtual time, repeatably, and check every promise");
  command->add_option("scenario", arguments->scenario_path, "The scenario file")->required();
  command->add_option("-o,--output", arguments->output_directory, "Directory for the run record");
  add_set_option(*command, arguments->assignments);
  add_simulator_option(*command, arguments->simulator);
  command->add_flag("-v,--verbose", arguments->is_verbose, "Print the coordinators' logs");
  command->callback([arguments, &exit_code] { exit_code = run_study_command(*arguments); });
}

const CommandRegistration registration("study", install_study_command);

}  // namespace
}  // namespace zomara

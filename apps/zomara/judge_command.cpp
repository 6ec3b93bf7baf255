#include <fmt/core.h>

#include "command.hpp"
#include "sim/record/record_reader.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

struct JudgeArguments {
  std::string record_directory;
  std::string scenario_path;
  bool lists_all_violations = false;
};

int run_judge_command(const JudgeArguments& arguments) {
  const std::filesystem::path directory = arguments.record_directory;
  const std::filesystem::path scenario_path = arguments.scenario_path;
  const Scenario scenario =
      load_scenario(scenario_path.empty() ? directory / scenario_file_name : scenario_path);
  const Verdict verdict = judge_run(scenario, read_record(directory, *scenario.grid));
  fmt::print("{}", format_verdict(verdict));
  if (arguments.lists_all_violations) {
    for (const Violation& violation : verdict.violations) {
      fmt::print("{}: {}\n", violation.kind, violation.message);
    }
  }
  return verdict.is_passed() ? exit_success : exit_failure;
}

void install_judge_command(CLI::App& app, int& exit_code) {
  const auto arguments = std::make_shared<JudgeArguments>();
  CLI::App* command = app.add_subcommand("judge", "Check every promise against a run record");
  command->add_option("record", arguments->record_directory, "The output of `run` or `study`")
      ->required();
  command->add_option("--scenario", arguments->scenario_path,
                      "The original scenario file, if it names its grid by a relative path");
  command->add_flag("--all", arguments->lists_all_violations, "List every violation");
  command->callback([arguments, &exit_code] { exit_code = run_judge_command(*arguments); });
}

const CommandRegistration registration("judge", install_judge_command);

}  // namespace
}  // namespace zomara

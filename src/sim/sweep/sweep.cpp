#include "sim/sweep/sweep.hpp"

#include <atomic>
#include <future>
#include <mutex>

#include <fmt/core.h>

#include "common/allocator/huge_pages.hpp"
#include "common/core/parallel.hpp"
#include "common/input/files.hpp"
#include "sim/simulator/external_dynamics.hpp"
#include "sim/study/model_set_cache.hpp"
#include "sim/study/study.hpp"
#include "sim/sweep/external_checker.hpp"

namespace zomara {
namespace {

ScenarioResult study_scenario(const SweepSettings& settings, const Scenario& scenario,
                              ModelSetCache& models) {
  RunRecord record;
  ScenarioResult result = describe_scenario(settings.profile, scenario);
  try {
    record = run_study(scenario, models);
    result = evaluate_run(settings.profile, scenario, record);
  } catch (const SimulatorError&) {
    throw;
  } catch (const std::exception& error) {
    result.failures["error"] = error.what();
    return result;
  }
  if (!settings.checker_program.empty()) {
    compare_with_checker(settings.checker_program, settings.output_directory, scenario, record,
                         result);
  }
  return result;
}

}  // namespace

void run_sweep(const Scenario& base, const SweepSettings& settings,
               const ResultHandler& handle_result) {
  enable_huge_pages();
  ModelSetCache models;
  std::mutex result_mutex;
  std::atomic<std::size_t> next_index = 0;
  const auto run_job = [&] {
    try {
      for (std::size_t index = next_index++; index < settings.count; index = next_index++) {
        Scenario scenario = generate_scenario(settings.profile, base, settings.first_seed + index);
        use_simulator(scenario.plant, settings.simulator);
        const ScenarioResult result = study_scenario(settings, scenario, models);
        const std::lock_guard lock(result_mutex);
        handle_result(scenario, result);
      }
    } catch (...) {
      next_index = settings.count;
      throw;
    }
  };
  const std::size_t job_count =
      settings.job_count > 0 ? settings.job_count : get_available_core_count();
  std::vector<std::future<void>> jobs(std::min(job_count, settings.count));
  for (std::future<void>& job : jobs) {
    job = std::async(std::launch::async, run_job);
  }
  for (std::future<void>& job : jobs) {
    job.get();
  }
}

void save_failure(const std::filesystem::path& directory, const Scenario& scenario,
                  const ScenarioResult& result) {
  std::map<std::string, std::string> failures = result.failures;
  if (result.comparison.is_harmful()) {
    failures["harmful"] = result.comparison.format_text();
  }
  for (const auto& [kind, message] : failures) {
    const std::filesystem::path kind_directory =
        directory / (result.is_excluded ? "excluded" : kind);
    create_directories(kind_directory);
    write_file(kind_directory / fmt::format("{}-{}.toml", result.profile, result.seed),
               fmt::format("# {}\n{}", message.substr(0, message.find('\n')), scenario.text));
  }
}

}  // namespace zomara

#pragma once

#include <functional>

#include "sim/sweep/result.hpp"

namespace zomara {

inline constexpr std::size_t max_sweep_count = 1'000'000;

struct SweepSettings {
  Profile profile = Profile::protection;
  std::uint64_t first_seed = 1;  ///< Scenario i has seed `first_seed + i`.
  std::size_t count = 200;
  std::size_t job_count = 0;  ///< 0 uses every core that the process may run on.
  std::string output_directory = "sweep-failures";
  std::string checker_program;  ///< If set, it judges each record too: see `compare_with_checker`.
  /// If it is not empty, studies and the oracle use it. Its failure stops the sweep.
  std::filesystem::path simulator;
};

using ResultHandler = std::function<void(const Scenario&, const ScenarioResult&)>;

/// Studies `settings.count` scenarios generated from `base`, and calls `handle_result` for each as
/// it ends, one call at a time. An exception in a study is a failure of kind "error". An exception
/// from `handle_result` stops the sweep and is rethrown.
void run_sweep(const Scenario& base, const SweepSettings& settings,
               const ResultHandler& handle_result);

/// Writes the scenario to `directory`/KIND/PROFILE-SEED.toml for each kind of failure. KIND is
/// "excluded" for a scenario that the oracle could not save. A harmful one is also saved under
/// "harmful".
void save_failure(const std::filesystem::path& directory, const Scenario& scenario,
                  const ScenarioResult& result);

}  // namespace zomara

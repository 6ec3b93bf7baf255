#pragma once

#include "sim/sweep/result.hpp"

namespace zomara {

struct BenchSettings {
  std::filesystem::path output_directory;
  std::filesystem::path host_directory;  ///< See `Testbed`.
  std::size_t console_count = 0;
};

/// Replaces the scenario's relay faults with a crash, at its first loss, of every relay on
/// `host_count` seeded hosts of the testbed in `host_directory`.
void crash_relay_hosts(Scenario& scenario, const std::filesystem::path& host_directory,
                       std::size_t host_count);

/// Runs `scenario` with real processes, writes its record to PROFILE-SEED in the output directory,
/// checks its promises, and adds the latency and resource measures to the result.
ScenarioResult measure_scenario(Profile profile, const Scenario& scenario,
                                const BenchSettings& settings);

}  // namespace zomara

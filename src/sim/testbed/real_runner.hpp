#pragma once

#include <functional>

#include "sim/scenario/scenario_executor.hpp"
#include "sim/testbed/testbed.hpp"

namespace zomara {

/// Sums over every host, between time 0 and the end. A node that crashed loses its CPU time.
struct ClusterUsage {
  std::map<Role, double> core_counts;
  std::map<Role, double> proportional_memory_mb;
  double sent_bytes_per_s = 0;
};

struct RealRun {
  RunRecord record;
  GridTime time_zero;
  MonotonicTime monotonic_time_zero;  ///< Lets other programs on this host date external faults.
  double arming_s = 0;  ///< From the start of the testbed until every relay held a table.
  std::vector<double> command_latencies_ms;
  ClusterUsage usage;
  /// Nodes that ended by themselves, and hosts that missed a request.
  std::vector<std::string> warnings;
};

/// Called several times a second. `time_s` is the scenario's time, once there is a time 0.
using ProgressHandler = std::function<void(const RunProgress&, double time_s, const RunRecord&)>;

/// Runs `scenario` in real time. Throws `InputError` if the cluster does not arm.
RealRun run_scenario(const Scenario& scenario, const Testbed& testbed,
                     const ProgressHandler& handle_progress);

/// Writes the record and run.json, which holds the rest of `run`, to a prepared directory.
void write_real_run(const std::filesystem::path& directory, const RealRun& run, const Grid& grid);

}  // namespace zomara

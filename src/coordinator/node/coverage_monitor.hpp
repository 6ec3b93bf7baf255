#pragma once

#include "coordinator/node/coverage.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/switching/island_map.hpp"

namespace zomara {

/// The state in the newest committed table, which must exist, with `ranking`.
CoverageInputs read_coverage_inputs(const Grid& grid, const CommittedState& state, Ranking ranking);

/// Whether a line between two of `islands` is in service in `state`, so that a simulation would
/// have it closed. That is so after a split that only the concentrators have found.
bool has_unmodelled_split(const Grid& grid, const IslandMap& islands, const CommittedState& state);

/// The newest simulation of each contingency. Immutable.
struct CoverageResults;

struct CoverageJob {
  GridTime time;
  CoverageInputs inputs;
  std::shared_ptr<const CoverageResults> previous;
};

/// Slow work, for any thread. It simulates the few contingencies that need it most.
std::shared_ptr<const CoverageResults> run_coverage_job(const Grid& grid,
                                                        const SystemOptions& options,
                                                        const CoverageJob& job);

/// Keeps the simulations up to date, one job at a time, and applies those that are current.
class CoverageMonitor {
 public:
  bool is_job_due(GridTime now) const;
  /// The job needs one `add_results`.
  CoverageJob start_job(GridTime now, CoverageInputs inputs);
  void add_results(std::shared_ptr<const CoverageResults> results);

  std::vector<UnitCoverage> list_units(const Grid& grid, const SystemOptions& options,
                                       const CoverageInputs& inputs) const;
  std::vector<Coverage> list_stations_and_lines(GridTime now, const CoverageInputs& inputs) const;

  /// The unit's newest simulation, even if it is outdated.
  const ContingencyOutcome* find_newest_outcome(UnitId unit) const;

 private:
  std::shared_ptr<const CoverageResults> results_;
  bool is_job_running_ = false;
};

}  // namespace zomara

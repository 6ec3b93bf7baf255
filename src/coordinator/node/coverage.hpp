#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "coordinator/state/table_archive.hpp"
#include "coordinator/tables/unit_tracker.hpp"
#include "model/contingency/contingency_simulation.hpp"

namespace zomara {

/// The least share of a loss that a cut must remove.
inline constexpr double min_shed_share = 0.9;

/// What the fleet would shed for a contingency.
struct PlannedCut {
  double deficit_mw = 0;  ///< Of the live islands that have one.
  double surplus_mw = 0;  ///< Of the other live islands.
  /// The armed feeders that would open, as ascending indexes of the ranking.
  std::vector<std::uint32_t> rank_indexes;
  double shed_mw = 0;
  std::vector<BatteryRelief> batteries;
  double battery_mw = 0;  ///< Their sum, which `shed_mw` omits.
  long customer_count = 0;
  long dark_customer_count = 0;  ///< In dead islands.
  bool is_short = false;  ///< In some island, no cut of whole feeders is within the tolerance.
  bool lacks_armed_load = false;  ///< In some island, armed load is under 90% of the deficit.

  std::size_t get_last_rank() const { return rank_indexes.empty() ? 0 : rank_indexes.back() + 1; }
};

enum class CoverageState : std::uint8_t {
  unknown,  ///< The cut suffices, and no current simulation confirms it.
  covered,  ///< Every simulated draw keeps the frequency limits.
  not_covered
};

struct Coverage {
  Contingency contingency;
  PlannedCut cut;
  /// Simulated. Until then a unit's trip has that of one equivalent machine, which ignores the
  /// network and is too high if anything.
  std::optional<double> nadir_hz;
  std::shared_ptr<const ContingencyOutcome> outcome;
  CoverageState state = CoverageState::unknown;

  bool is_covered() const { return state == CoverageState::covered; }
  bool is_uncovered() const { return state == CoverageState::not_covered; }
  /// Why it is not covered, as a lower-case phrase.
  std::string describe_failure() const;
};

/// The trip of one unit.
struct UnitCoverage : Coverage {
  UnitId unit{};
  double output_mw = 0;
};

/// A state of the grid and its table.
struct CoverageInputs {
  ModelInputs grid_state;
  Ranking ranking;
  double credit_mw = 0;  ///< The governor response that a cut of the whole grid relies on.
  std::vector<BatteryRelief> battery_headrooms;  ///< Of the armed ones.
  bool is_split = false;  ///< Nothing can be simulated, because `grid_state` is one network.
};

double sum_armed_mw(const Ranking& ranking);

/// Returns the headroom of each online battery that is armed for relief, if it were full.
std::vector<BatteryRelief> list_battery_headrooms(const Grid& grid, const ModelInputs& state);

double get_credit_mw(const wire::TableHeader& header);

/// From the grid files alone, with peak loads scaled to the generation of `dispatch`.
CoverageInputs make_coverage_inputs(const Grid& grid, const Dispatch& dispatch);

/// Plans the cut. The state is `not_covered` or `unknown`.
Coverage screen_contingency(const Grid& grid, const CoverageInputs& inputs, Contingency contingency,
                            const ContingencyBalance& balance);

/// The same for each online unit of `list_tabled_units`, largest output first.
std::vector<UnitCoverage> screen_units(const Grid& grid, const SystemOptions& options,
                                       const CoverageInputs& inputs);

/// The same for the 64 largest stations, and then for as many lines that split the grid.
std::vector<Coverage> screen_stations_and_lines(const Grid& grid, const CoverageInputs& inputs);

/// Slow. `coverage` was screened with `inputs`.
std::shared_ptr<const ContingencyOutcome> simulate_cut(const Grid& grid,
                                                       const SystemOptions& options,
                                                       const CoverageInputs& inputs,
                                                       const Coverage& coverage);

void apply_outcome(std::shared_ptr<const ContingencyOutcome> outcome, Coverage& coverage);

/// Slow: screens and simulates any contingency.
Coverage assess_contingency(const Grid& grid, const SystemOptions& options,
                            const CoverageInputs& inputs, const Contingency& contingency);

}  // namespace zomara

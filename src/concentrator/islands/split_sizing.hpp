#pragma once

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/islands/island_balance.hpp"

namespace zomara {

/// What one side of a split lacks. Both amounts are negative for a surplus. They differ if the
/// exchange was swinging, as it does after an earlier line has opened, or after an earlier loss.
struct IslandDeficit {
  PowerEstimate import;     ///< Just before the split or its fault, plus the trips since.
  PowerEstimate imbalance;  ///< Its load and losses, less the setpoints of its units.
  /// An upper bound of its unmetered generation.
  double supply_mw = std::numeric_limits<double>::infinity();
};

/// What a detector knows of a split.
struct SplitFinding {
  std::vector<std::uint8_t> sides;  ///< By bus: 0 or 1.
  std::size_t measured_side = 0;    ///< Its balance shows the exchange best.
  SampleIndex onset_index = 0;      ///< It applies if the exchange shows no end.
  bool is_dead = false;             ///< Side 1 has no machine, so its balance shows no end.
};

/// A grid has become two islands.
struct GridSplit {
  std::vector<std::uint8_t> sides;  ///< By bus: 0 or 1.
  SampleIndex onset_index = 0;
  SampleIndex before_index = 0;           ///< The last sample before the split and its fault.
  std::array<IslandDeficit, 2> deficits;  ///< By side.
};

/// Dates a split by the end of the exchange between its sides, and sizes it from before then.
/// `jump_count` samples hold a jump. It undoes the trips for which `estimator` has mistaken the
/// split.
GridSplit size_split(DeficitEstimator& estimator, const SplitFinding& finding, int jump_count);

}  // namespace zomara

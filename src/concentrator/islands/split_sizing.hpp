#pragma once

#include "concentrator/estimation/deficit_estimator.hpp"
#include "concentrator/islands/island_balance.hpp"

namespace zomara {

/// What one side of a split lacks. Both amounts are negative for a surplus. They differ if the
/// exchange was swinging, as it does after an earlier line has opened, or after an earlier loss.
struct IslandDeficit {
  PowerEstimate import;     ///< Just before the split, and before a fault that came with it.
  PowerEstimate imbalance;  ///< Its load and losses, less the setpoints of its units.
  /// An upper bound of its unmetered generation.
  double supply_mw = std::numeric_limits<double>::infinity();
};

/// A grid has become two islands.
struct GridSplit {
  std::vector<std::uint8_t> sides;  ///< By bus: 0 or 1.
  SampleIndex onset_index = 0;
  std::array<IslandDeficit, 2> deficits;  ///< By side.
};

/// Dates a split by the end of the exchange between its sides, and sizes it from before then.
/// The balance of `measured_side` shows that exchange. `default_onset_index` applies if the
/// exchange shows no such end. `jump_count` samples hold a jump.
GridSplit size_split(const DeficitEstimator& estimator, const IslandBalance& balance,
                     std::size_t measured_side, SampleIndex default_onset_index, int jump_count);

}  // namespace zomara

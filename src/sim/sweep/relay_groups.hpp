#pragma once

#include <string>
#include <vector>

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Which relays fail. Whole substations take the remaining probability.
struct RelayGroupDistribution {
  double random_probability = 0.4;
  double cheapest_probability = 0.2;
  double boundary_probability = 0.2;  ///< Adjacent ranks around the end of the cut.
};

/// The number of relays that may fail: 10% of the fleet.
std::size_t get_fault_budget(const Grid& grid);

/// Returns a selector for each of `substations`, in order, that still fits in the fault budget.
std::vector<std::string> select_substations(const Grid& grid,
                                            const std::vector<Substation>& substations);

/// Returns disjoint selectors that together spend the fault budget.
std::vector<std::string> draw_relay_groups(ScenarioDraft& draft, double cut_mw,
                                           const RelayGroupDistribution& distribution = {});

}  // namespace zomara

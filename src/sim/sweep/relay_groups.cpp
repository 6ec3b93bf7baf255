#include "sim/sweep/relay_groups.hpp"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

/// Approximates the rank at which a cut of `cut_mw` ends.
std::size_t estimate_boundary_rank(const Scenario& scenario, double cut_mw) {
  std::multimap<double, double> peak_mw_by_price;
  double total_peak_mw = 0;
  for (const Feeder& feeder : scenario.grid->feeders) {
    peak_mw_by_price.emplace(feeder.continuity_price, feeder.is_sheddable ? feeder.peak_mw : 0);
    total_peak_mw += feeder.peak_mw;
  }
  double remaining_mw = cut_mw * total_peak_mw / get_generation_mw(scenario);
  std::size_t rank = 0;
  for (const auto& [price, peak_mw] : peak_mw_by_price) {
    rank += remaining_mw > 0 ? 1 : 0;
    remaining_mw -= std::max(peak_mw, 0.0);
  }
  return rank;
}

/// Splits `total_count` into one to three positive counts.
std::vector<std::size_t> draw_group_sizes(ScenarioDraft& draft, std::size_t total_count) {
  const std::size_t group_count = std::min(draft.draw_count(1, 3), total_count);
  std::vector<std::size_t> sizes;
  sizes.reserve(group_count);
  for (std::size_t group = 0; group < group_count; ++group) {
    sizes.push_back((total_count + group) / group_count);
  }
  return sizes;
}

std::vector<std::string> draw_rank_groups(ScenarioDraft& draft, std::size_t first_rank,
                                          std::size_t budget) {
  std::vector<std::string> groups;
  for (const std::size_t size : draw_group_sizes(draft, budget)) {
    groups.push_back(fmt::format("rank:{}-{}", first_rank, first_rank + size - 1));
    first_rank += size;
  }
  return groups;
}

/// Adjacent ranks that include the one at which a cut of `cut_mw` ends.
std::vector<std::string> draw_boundary_groups(ScenarioDraft& draft, double cut_mw,
                                              std::size_t budget) {
  const std::size_t last_rank =
      std::clamp(estimate_boundary_rank(draft.scenario, cut_mw) + draft.draw_count(0, budget),
                 budget, draft.get_grid().feeders.size());
  return draw_rank_groups(draft, last_rank - budget + 1, budget);
}

/// Lists the feeders by name, so that several events can select the same ones.
std::vector<std::string> draw_feeder_groups(ScenarioDraft& draft, std::size_t budget) {
  std::vector<std::string> names;
  for (const Feeder& feeder : draft.get_grid().feeders) {
    names.push_back(escape_selector_name(feeder.name));
  }
  draft.random.shuffle(names);
  std::vector<std::string> groups;
  auto first = names.begin();
  for (const std::size_t size : draw_group_sizes(draft, budget)) {
    groups.push_back(fmt::format("feeder:{}", fmt::join(first, first + size, ",")));
    first += size;
  }
  return groups;
}

}  // namespace

std::vector<std::string> select_substations(const Grid& grid,
                                            const std::vector<Substation>& substations) {
  std::size_t budget = get_fault_budget(grid);
  std::vector<std::string> groups;
  for (const Substation& substation : substations) {
    if (substation.feeders.size() <= budget) {
      budget -= substation.feeders.size();
      groups.push_back("substation:" + escape_selector_name(substation.name));
    }
  }
  return groups;
}

std::size_t get_fault_budget(const Grid& grid) { return grid.feeders.size() / 10; }

std::vector<std::string> draw_relay_groups(ScenarioDraft& draft, double cut_mw,
                                           const RelayGroupDistribution& distribution) {
  const std::size_t budget = get_fault_budget(draft.get_grid());
  const double draw = draft.random.draw_uniform() - distribution.random_probability;
  if (draw < 0) {
    return draw_feeder_groups(draft, budget);
  }
  if (draw < distribution.cheapest_probability) {
    return draw_rank_groups(draft, 1, budget);
  }
  if (draw < distribution.cheapest_probability + distribution.boundary_probability) {
    return draw_boundary_groups(draft, cut_mw, budget);
  }
  std::vector<Substation> substations = draft.get_grid().substations;
  draft.random.shuffle(substations);
  return select_substations(draft.get_grid(), substations);
}

}  // namespace zomara

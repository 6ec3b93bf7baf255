#include "sim/sweep/substations_profile.hpp"

#include <algorithm>
#include <cmath>

#include "sim/sweep/fault_draws.hpp"
#include "sim/sweep/network_draws.hpp"
#include "sim/sweep/plant_draws.hpp"

namespace zomara {
namespace {

using Substations = std::vector<Substation>;

/// Adds a loss, and returns every substation in order of its distance from it.
Substations add_located_loss(ScenarioDraft& draft, double loss_s) {
  const Grid& grid = draft.get_grid();
  const double minimum_mw =
      draft.draw_choice({get_blackout_loss_mw(grid), scale_mw(grid, relief_loss_mw)});
  add_loss(draft, loss_s, {.minimum_mw = minimum_mw, .look_alike_probability = 0.2});
  draft.end_after_loss(loss_s);
  const ScenarioEvent& loss = draft.scenario.events.back();
  const Bus& site = grid[loss.type == EventType::unit_trip ? grid[loss.unit].bus : loss.substation];
  Substations substations = grid.substations;
  std::ranges::stable_sort(substations, {}, [&](const Substation& substation) {
    return std::hypot(grid[substation.bus].x_km - site.x_km, grid[substation.bus].y_km - site.y_km);
  });
  return substations;
}

/// Fails each of `substations` that still fits in the fault budget, in their order. They usually
/// fail together, as when they share a supply or a link.
void add_substation_faults(ScenarioDraft& draft, double loss_s, const Substations& substations) {
  const auto draw_fault = [&] {
    using enum EventType;
    const double offset_s =
        draft.draw_choice({0.0, draft.draw_value(-0.1, 0.2), draft.draw_value(-2, 0)});
    ScenarioEvent fault{.at_s = ScenarioDraft::round_value(loss_s + offset_s),
                        .type = draft.draw_choice({crash, pause, isolate})};
    if (draft.draw_bernoulli(0.3)) {
      fault.duration_s =
          ScenarioDraft::round_value(std::max(0.0, -offset_s) + draft.draw_value(0.02, 5));
    }
    return fault;
  };
  const bool has_common_cause = draft.draw_bernoulli(0.7);
  ScenarioEvent fault = draw_fault();
  for (const std::string& group : select_substations(draft.get_grid(), substations)) {
    fault.relays.text = group;
    draft.scenario.events.push_back(fault);
    fault = has_common_cause ? fault : draw_fault();
  }
  add_load_swings(draft, 0, 0);
  add_meter_fault(draft, loss_s);
}

void fail_own_substation(ScenarioDraft& draft, double loss_s) {
  Substations substations = add_located_loss(draft, loss_s);
  substations.resize(1);
  add_substation_faults(draft, loss_s, substations);
}

void fail_area(ScenarioDraft& draft, double loss_s) {
  add_substation_faults(draft, loss_s, add_located_loss(draft, loss_s));
}

void fail_neighbours(ScenarioDraft& draft, double loss_s) {
  Substations substations = add_located_loss(draft, loss_s);
  substations.erase(substations.begin());
  add_substation_faults(draft, loss_s, substations);
}

void fail_cheapest_substations(ScenarioDraft& draft, double loss_s) {
  const Grid& grid = draft.get_grid();
  std::vector<double> prices;
  prices.reserve(grid.feeders.size());
  for (const Feeder& feeder : grid.feeders) {
    prices.push_back(feeder.continuity_price);
  }
  std::ranges::sort(prices);
  const double lower_quartile_price = prices[prices.size() / 4];
  Substations substations = add_located_loss(draft, loss_s);
  std::ranges::stable_sort(substations, std::greater(), [&](const Substation& substation) {
    double cheap_mw = 0;
    for (const FeederId id : substation.feeders) {
      cheap_mw += grid[id].continuity_price <= lower_quartile_price ? grid[id].peak_mw : 0;
    }
    return cheap_mw;
  });
  add_substation_faults(draft, loss_s, substations);
}

void fail_random_substations(ScenarioDraft& draft, double loss_s) {
  Substations substations = add_located_loss(draft, loss_s);
  draft.random.shuffle(substations);
  add_substation_faults(draft, loss_s, substations);
}

}  // namespace

void draw_substations(ScenarioDraft& draft) {
  draw_dispatch(draft, 0);
  draw_plant_settings(draft);
  // Half of the draws lose every measurement near the loss, which is the hardest case.
  const ScenarioFamily area{"area", fail_area};
  draw_family(draft, {area,
                      area,
                      area,
                      area,
                      {"own", fail_own_substation},
                      {"neighbours", fail_neighbours},
                      {"cheapest", fail_cheapest_substations},
                      {"random", fail_random_substations}});
}

}  // namespace zomara

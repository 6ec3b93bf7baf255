#pragma once

#include <vector>

#include "sim/scenario/actions.hpp"

namespace zomara {

/// Translates the scenario's events that act on the plant. `selections` is from `select_relays`.
std::vector<SchedulePlantEvent> make_plant_schedule(
    const Scenario& scenario, const std::vector<std::vector<FeederId>>& selections,
    GridTime time_zero);

}  // namespace zomara

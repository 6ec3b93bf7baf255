#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws a short scenario whose faults, all within the budget, start and heal during the cut.
void draw_stress(ScenarioDraft& draft);

}  // namespace zomara

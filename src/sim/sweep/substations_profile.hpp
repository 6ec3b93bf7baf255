#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws a loss while whole substations crash, pause or are cut off, within the fault budget.
void draw_substations(ScenarioDraft& draft);

}  // namespace zomara

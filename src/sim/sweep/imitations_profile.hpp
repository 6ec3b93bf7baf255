#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws an event that the concentrators can mistake for another, or fail to see.
void draw_imitation(ScenarioDraft& draft);

}  // namespace zomara

#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws line openings that split the grid in two.
void draw_splits(ScenarioDraft& draft);

}  // namespace zomara

#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws one of the coincidences that the other profiles reach too rarely.
void draw_corner_case(ScenarioDraft& draft);

}  // namespace zomara

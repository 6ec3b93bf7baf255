#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws one or two conditions that spoil an input of the concentrators, with a trip, a line fault
/// or no disturbance.
void draw_faulty_inputs(ScenarioDraft& draft);

}  // namespace zomara

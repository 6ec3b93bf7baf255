#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws a short circuit or a line opening that splits nothing, with or without a trip.
void draw_short_circuits(ScenarioDraft& draft);

}  // namespace zomara

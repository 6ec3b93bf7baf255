#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws a loss that a tenth of the relays, or all of them, must size with no concentrator.
void draw_cut_off(ScenarioDraft& draft);

}  // namespace zomara

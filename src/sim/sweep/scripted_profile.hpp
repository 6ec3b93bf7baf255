#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Draws a scenario as a commissioning engineer would write it: a named dispatch, whole units,
/// settings at their limits, and round times that coincide with samples, timers and each other.
void draw_scripted(ScenarioDraft& draft);

}  // namespace zomara

#pragma once

#include "sim/sweep/scenario_draft.hpp"

namespace zomara {

/// Adds load that drops and returns, as when a line recloses. Returns the time of the return.
double add_autoreclose(ScenarioDraft& draft, double at_s);

/// Draws an ordinary grid event in which shedding for each step of power would do harm.
void draw_events(ScenarioDraft& draft);

/// The same, with the fault budget spent around the largest step.
void draw_events_with_faults(ScenarioDraft& draft);

/// Draws a size or an overlap of events that the other profiles leave out.
void draw_extreme_events(ScenarioDraft& draft);

}  // namespace zomara

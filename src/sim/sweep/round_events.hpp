#pragma once

#include "sim/sweep/scenario_draft.hpp"

// Events whose times and sizes are round numbers, for the `scripted` profile.

namespace zomara {

/// Trips a unit at its dispatched output, or loses a round number of MW. Returns the MW.
double add_round_loss(ScenarioDraft& draft, double at_s, double minimum_mw = 0);

/// When a fault starts, relative to its loss.
double draw_fault_offset_s(ScenarioDraft& draft);

/// Adds relay faults from `fault_s` and, in half of the draws, the rest of the fault budget.
void add_faults(ScenarioDraft& draft, double loss_s, double loss_mw, double fault_s);

void add_loss_with_faults(ScenarioDraft& draft, double loss_s, double fault_s);
void add_loss_with_faults(ScenarioDraft& draft, double loss_s);
void add_round_manual_shed(ScenarioDraft& draft, double at_s);
void add_round_line_fault(ScenarioDraft& draft, double at_s);

}  // namespace zomara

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

/// Trips the `count` units with the largest outputs, but at most a third of the online ones.
void add_largest_trips(ScenarioDraft& draft, double start_s, double interval_s, std::size_t count);

/// Takes a unit out of the dispatch and starts it at `at_s`. Call it after the last loss is added.
void add_unit_start(ScenarioDraft& draft, double at_s);

/// Ramps the cheapest 28% of the feeders by `factor`, within half of the headroom.
void add_cheapest_load_ramp(ScenarioDraft& draft, double at_s, double duration_s, double factor);

void add_loss_with_faults(ScenarioDraft& draft, double loss_s, double fault_s);
void add_loss_with_faults(ScenarioDraft& draft, double loss_s);
void add_round_manual_shed(ScenarioDraft& draft, double at_s);
void add_round_line_fault(ScenarioDraft& draft, double at_s);

}  // namespace zomara

#pragma once

#include "sim/sweep/scenario_draft.hpp"

// Events that affect measurements only, and must open nothing.

namespace zomara {

ScenarioEvent& add_supply_interruption(ScenarioDraft& draft, double at_s);

/// Samples of one relay, one substation or a random tenth of the fleet arrive as zeros, repeats or
/// NaN, or not at all.
void add_dropout(ScenarioDraft& draft, double at_s, double max_duration_s);

/// Adds an interruption, a dropout, a fuse failure, a forced oscillation and a line fault with a
/// delayed recovery, each at a random time of the run.
void add_measurement_disturbances(ScenarioDraft& draft);

}  // namespace zomara

#pragma once

#include "sim/verdict/verdict.hpp"

namespace zomara {

/// Runs the scenario's plant with no relays, and returns the verdict on shed and frequency. An
/// oracle that knows each loss opens that many MW, 250 ms later at most with the default breakers.
/// After a split it sheds each island's import there, and for a short circuit it sheds nothing.
/// Where load steps change the net deficit, it returns the best of several amounts between the two.
/// It uses the ranking and the faults of `record`, and cannot open a feeder whose relay is crashed
/// or paused or whose breaker is stuck.
Verdict run_oracle(const Scenario& scenario, const RunRecord& record);

/// Returns the record of the scenario's plant when no relay acts.
RunRecord run_without_shed(const Scenario& scenario, const RunRecord& record);

/// True if the machines already swung against each other before the first loss of the run.
bool has_swing_before_loss(const RunRecord& record);

/// True if the scenario's machines swing against each other with no event at all.
bool is_grid_unstable(const Scenario& scenario);

}  // namespace zomara

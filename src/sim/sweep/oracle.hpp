#pragma once

#include "sim/record/run_record.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Runs the scenario's plant with no relays. An oracle that knows each loss opens that many MW, so
/// that the last breaker is open at most 250 ms later. It uses the ranking and the faults of
/// `record`, and cannot open a feeder whose relay is crashed or paused or whose breaker is stuck.
/// Returns whether it found enough load and kept the frequency promise.
bool can_oracle_save(const Scenario& scenario, const RunRecord& record);

}  // namespace zomara

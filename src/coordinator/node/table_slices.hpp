#pragma once

#include <vector>

#include "coordinator/node/driver.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/tables/fleet_state.hpp"

namespace zomara {

/// Signs the newest table of `tables` in slices, and sends each to its two concentrators. `reports`
/// is the fleet as it was when that table was planned.
void send_table(const CoordinatorConfig& config, const CommittedState& state,
                const std::vector<FeederStatus>& reports, const ModelSet* models, Outbox& outbox);

}  // namespace zomara

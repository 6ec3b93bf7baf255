#pragma once

#include "protection/shed_policy.hpp"
#include "protection/table_latch.hpp"

namespace zomara {

/// Whether a relay that the cut has passed over, and that may lie in the promised 60%, opens now.
/// It adds to a completed cut, so ranks have separate time slots and each checks the limit.
/// `earlier_shed_mw` had been shed before the newest loss.
bool is_late_opening_due(const ShedPolicy& policy, const ArmedPosition& position,
                         double earlier_shed_mw);

}  // namespace zomara

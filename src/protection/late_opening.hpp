#pragma once

#include "protection/shed_policy.hpp"
#include "protection/table_latch.hpp"

namespace zomara {

/// Whether a relay that the cut has passed over, and that may lie in the promised 60%, opens now.
/// It adds to a completed cut, so ranks have separate time slots and each checks the limit.
/// The promise is for the first loss, whose posterior is `first_loss_mw`.
bool is_late_opening_due(const ShedPolicy& policy, const ArmedPosition& position,
                         const Mixture& first_loss_mw);

}  // namespace zomara

#pragma once

#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// A close order cannot be recalled. It stays in flight, also after its step has ended, until a
// relay or a field check has read the breaker after the order's expiry and travel time.

namespace zomara {

/// Adds the closings of the restore's step to `state`, and drops those whose result is known.
/// Returns true if `state` changed.
bool record_ordered_closings(const SwitchingContext& context, wire::SwitchingState& state);

/// True if a reading, or a field check after its order, shows that the opening `target` was undone.
bool is_found_closed(const wire::SwitchTarget& target, const SwitchingContext& context,
                     const wire::SwitchingState& state);

/// Returns the feeders that an order may have closed since their last reading, or may still close.
/// Only steps that started at or after `since` count.
std::vector<FeederId> list_unseen_closings(const SwitchingContext& context,
                                           const wire::SwitchingState& state, GridTime since = {});

}  // namespace zomara

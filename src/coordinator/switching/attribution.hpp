#pragma once

#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// Only a feeder's own relay knows why its breaker opened. These functions decide what restore and
// manual shed assume while that relay's record is in transit, unreachable or lost.

namespace zomara {

/// Relays would count a manual step as part of their cut, so none follows an automatic opening this
/// soon.
inline constexpr Duration incident_hold_time = 3s;

/// True within `incident_hold_time` of an automatic opening.
bool is_incident_in_progress(const SwitchingContext& context);

/// True if `order` may have caused an opening that has not been read, or whose cause the log lacks.
bool may_explain_opening(const wire::BreakerOrder& order, const SwitchingContext& context);

/// Returns the ordered openings that may have happened since their breakers were last read.
std::vector<wire::SwitchTarget> list_unseen_openings(const SwitchingContext& context,
                                                     const wire::SwitchingState& state);

/// Returns the time until which a manual order can have opened `feeder`, or the epoch.
GridTime find_order_deadline(const wire::SwitchingState& state, FeederId feeder);

/// Sets `last_automatic_opening`, adds it to `last_incident`, and sets `is_presumed_shed` for each
/// opening of unknown cause that happened while a manual order or an automatic cut required it.
void attribute_openings(const wire::SwitchingState& state, SwitchingContext& context);

}  // namespace zomara

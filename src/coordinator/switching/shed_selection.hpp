#pragma once

#include <set>

#include "coordinator/switching/command.hpp"
#include "coordinator/switching/context.hpp"
#include "coordinator/switching/result.hpp"
#include "coordinator/switching/switching.pb.h"

// The feeders of a manual shed that names feeders or substations.

namespace zomara {

SwitchingResult refuse_amount(double mw, double available_mw);

/// If the result is an acceptance, its `feeders` are those to open, and the open ones that another
/// program would close, cheapest first. A named feeder that cannot be opened refuses the command,
/// and one of a named substation is skipped. The load of `pending_feeders`, which an earlier
/// command opens, does not count toward `command.mw`.
SwitchingResult select_named_feeders(const ManualShedCommand& command,
                                     const std::set<FeederId>& pending_feeders,
                                     const SwitchingContext& context,
                                     const wire::SwitchingState& state);

}  // namespace zomara

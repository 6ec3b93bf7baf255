#pragma once

#include <string_view>
#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// Whose intent wins. An opening may be undone only by a command that covers it and was issued after
// it, or by the program that still owns it. A shed that names a feeder becomes its owner.

namespace zomara {

/// True if a command that was issued at `issue_time` may undo the last opening of `feeder`.
inline bool may_undo_opening(const SwitchingFeeder& feeder, GridTime issue_time) {
  return feeder.opening_time <= issue_time;
}

/// True if an accepted or waiting restore request covers the opening of `entry`, and may undo it.
/// An opening's time is final only once it is logged, and nothing closes before that.
bool is_closing_requested(const wire::ScopeEntry& entry, const SwitchingContext& context,
                          const wire::SwitchingState& state);

/// Returns why a command of `issue_time` may not let `plan` switch: "trip", "split" or nothing.
/// Only events since the plan began to switch count.
std::string_view find_later_disturbance(const wire::OutagePlan& plan, GridTime issue_time,
                                        const SwitchingContext& context);

/// True if the rotating outage owns the opening of `feeder`, the running restore may undo it, or a
/// close order for it may be in flight.
bool is_due_to_close(FeederId feeder, const SwitchingContext& context,
                     const wire::SwitchingState& state);

/// Transfers the rotating outage's openings of `feeders`, and its orders to open them, to the
/// program `owner_id`. Returns the targets of those orders.
std::vector<wire::SwitchTarget> transfer_openings(const std::vector<FeederId>& feeders,
                                                  std::uint64_t owner_id, GridTime now,
                                                  wire::SwitchingState& state);

}  // namespace zomara

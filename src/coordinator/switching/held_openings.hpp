#pragma once

#include <set>
#include <vector>

#include <algorithm>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// Which openings belong to the rotating outage. It closes no others.

namespace zomara {

/// Returns null unless `plan` has opened `feeder` and has not seen it closed.
const wire::HeldOpening* find_held_opening(const wire::OutagePlan& plan, FeederId feeder);

/// True if the rotating outage is running, and `breaker` shows one of its openings.
bool is_held(FeederId feeder, const BreakerState& breaker, const wire::SwitchingState& state);

/// True if, of `orders`, only those of `program` can have caused that opening of `feeder`.
template <typename Orders>
bool is_ordered_only_by(const wire::SwitchingProgram& program, FeederId feeder,
                        std::uint32_t operation_count, const Orders& orders) {
  bool is_ordered = false;
  for (const wire::BreakerOrder& order : orders) {
    if (!order.is_close() && order.target().feeder() == to_index(feeder) &&
        order.target().operation_count() + 1 == operation_count) {
      if (order.program_id() != program.id()) {
        return false;
      }
      is_ordered = true;
    }
  }
  return is_ordered;
}

/// As `is_held`, or for an opening that it has ordered and not yet recorded.
bool is_outage_opening(FeederId feeder, const BreakerState& breaker,
                       const wire::SwitchingState& state);

/// Adds the openings of `obeyed_orders`. Removes those that have been undone, or that the log
/// attributes to a trip or a crew.
void update_held_openings(const std::vector<wire::BreakerOrder>& obeyed_orders,
                          const SwitchingContext& context, wire::SwitchingProgram& program);

/// Removes the openings of `feeders`, which `plan` then replaces and never closes.
void release_held_openings(const std::set<FeederId>& feeders, GridTime now, wire::OutagePlan& plan);

/// Returns for how long `plan` has kept `member` open.
Duration get_off_duration(const wire::OutageMember& member, const wire::OutagePlan& plan,
                          GridTime now);

}  // namespace zomara

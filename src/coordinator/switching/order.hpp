#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/switching/context.hpp"
#include "coordinator/switching/switching.pb.h"

// An order cannot be recalled. It stays in flight, also after its step has ended, until a relay or
// a field check has read the breaker after the order's expiry and travel time.

namespace zomara {

enum class OrderResult : std::uint8_t { unknown, obeyed, ignored };

wire::SwitchTarget make_target(FeederId feeder, const SwitchingContext& context);

/// True if a reading shows that the opening `target` has been undone.
bool has_closed(const wire::SwitchTarget& target, const SwitchingContext& context);

/// Returns the time after which `order` can no longer move its breaker.
GridTime get_deadline(const wire::BreakerOrder& order);

OrderResult get_result(const wire::BreakerOrder& order, const SwitchingContext& context,
                       const wire::SwitchingState& state);

inline bool is_in_step(const wire::BreakerOrder& order) {
  return order.phase() == wire::ORDER_ACTIVE || order.phase() == wire::ORDER_WITHDRAWN;
}

/// Steps never overlap, whatever their programs.
bool has_step(const wire::SwitchingState& state);

/// True if `list_unseen_closings` has `feeder`.
bool has_unseen_closing(FeederId feeder, const SwitchingContext& context,
                        const wire::SwitchingState& state);

/// Returns the feeders that an order may have closed since their last reading, or may still close.
std::vector<FeederId> list_unseen_closings(const SwitchingContext& context,
                                           const wire::SwitchingState& state);

}  // namespace zomara

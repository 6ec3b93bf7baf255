#include "coordinator/switching/order.hpp"

#include <algorithm>

#include "common/protocol/log_limits.hpp"

namespace zomara {
namespace {

bool is_unseen_closing(const wire::BreakerOrder& order, const SwitchingContext& context,
                       const wire::SwitchingState& state) {
  return order.is_close() && get_result(order, context, state) == OrderResult::unknown;
}

}  // namespace

wire::SwitchTarget make_target(FeederId feeder, const SwitchingContext& context) {
  wire::SwitchTarget target;
  target.set_feeder(to_index(feeder));
  target.set_operation_count(context[feeder].breaker.operation_count);
  target.set_load_mw(static_cast<float>(context[feeder].load_mw));
  return target;
}

bool has_closed(const wire::SwitchTarget& target, const SwitchingContext& context) {
  const BreakerState& breaker = context.feeders[target.feeder()].breaker;
  return breaker.operation_count > target.operation_count() ||
         breaker == BreakerState{target.operation_count(), false};
}

GridTime get_deadline(const wire::BreakerOrder& order) {
  return to_grid_time(order.expiry_ns()) + max_travel_time;
}

OrderResult get_result(const wire::BreakerOrder& order, const SwitchingContext& context,
                       const wire::SwitchingState& state) {
  const FeederId feeder{order.target().feeder()};
  if (order.is_close()
          ? has_closed(order.target(), context)
          : context[feeder].breaker.operation_count > order.target().operation_count()) {
    return OrderResult::obeyed;
  }
  // An active order can be renewed after any reading.
  if (order.phase() == wire::ORDER_ACTIVE) {
    return OrderResult::unknown;
  }
  if (context[feeder].read_time >= get_deadline(order)) {
    return OrderResult::ignored;
  }
  for (const wire::FieldCheck& check : state.field_checks()) {
    if (check.substation() == to_index((*context.grid)[feeder].substation) &&
        to_grid_time(check.checked_ns()) >= get_deadline(order)) {
      const bool is_open = std::ranges::count(check.open_feeders(), to_index(feeder)) > 0;
      return is_open == order.is_close() ? OrderResult::ignored : OrderResult::obeyed;
    }
  }
  return OrderResult::unknown;
}

bool has_step(const wire::SwitchingState& state) {
  return std::ranges::any_of(state.orders(), is_in_step);
}

bool has_unseen_closing(FeederId feeder, const SwitchingContext& context,
                        const wire::SwitchingState& state) {
  return std::ranges::any_of(state.orders(), [&](const wire::BreakerOrder& order) {
    return order.target().feeder() == to_index(feeder) && is_unseen_closing(order, context, state);
  });
}

std::vector<FeederId> list_unseen_closings(const SwitchingContext& context,
                                           const wire::SwitchingState& state) {
  std::vector<FeederId> feeders;
  for (const wire::BreakerOrder& order : state.orders()) {
    if (is_unseen_closing(order, context, state)) {
      feeders.push_back(FeederId{order.target().feeder()});
    }
  }
  std::ranges::sort(feeders);
  feeders.erase(std::unique(feeders.begin(), feeders.end()), feeders.end());
  return feeders;
}

}  // namespace zomara

#include "coordinator/switching/ordered_closings.hpp"

#include <algorithm>
#include <map>

#include "common/protocol/log_limits.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {
namespace {

enum class OrderResult : std::uint8_t { unknown, obeyed, ignored };

OrderResult get_result(const wire::OrderedClosing& order, const SwitchingContext& context,
                       const wire::SwitchingState& state) {
  if (has_obeyed(order.target(), BreakerOperation::close, context)) {
    return OrderResult::obeyed;
  }
  const FeederId feeder{order.target().feeder()};
  const GridTime deadline = to_grid_time(order.expiry_ns()) + max_travel_time;
  if (context[feeder].read_time >= deadline) {
    return OrderResult::ignored;
  }
  for (const wire::FieldCheck& check : state.field_checks()) {
    if (check.substation() == to_index((*context.grid)[feeder].substation) &&
        to_grid_time(check.checked_ns()) >= deadline) {
      return std::ranges::count(check.open_feeders(), to_index(feeder)) > 0 ? OrderResult::ignored
                                                                            : OrderResult::obeyed;
    }
  }
  return OrderResult::unknown;
}

}  // namespace

bool record_ordered_closings(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore();
  std::map<std::uint32_t, wire::OrderedClosing> orders;
  for (const wire::OrderedClosing& order : state.ordered_closings()) {
    orders[order.target().feeder()] = order;
  }
  for (const wire::SwitchTarget& target : program.step().targets()) {
    wire::OrderedClosing& order = orders[target.feeder()];
    *order.mutable_target() = target;
    order.set_started_ns(program.step().started_ns());
    order.set_expiry_ns(program.step().expiry_ns());
  }
  const int previous_count = state.ordered_closings_size();
  state.clear_ordered_closings();
  for (auto& [feeder, order] : orders) {
    const OrderResult result = get_result(order, context, state);
    if (result == OrderResult::obeyed) {
      program.set_last_ordered_ns(std::max(program.last_ordered_ns(), order.started_ns()));
      for (wire::SwitchingProgram& replaced : *state.mutable_replaced_restores()) {
        if (order.started_ns() < replaced.replaced_ns()) {
          replaced.set_last_ordered_ns(std::max(replaced.last_ordered_ns(), order.started_ns()));
        }
      }
    } else if (result == OrderResult::unknown) {
      *state.add_ordered_closings() = std::move(order);
    }
  }
  // Any other change follows from a change of the step, which is committed anyway.
  return state.ordered_closings_size() != previous_count;
}

bool is_found_closed(const wire::SwitchTarget& target, const SwitchingContext& context,
                     const wire::SwitchingState& state) {
  return has_obeyed(target, BreakerOperation::close, context) ||
         std::ranges::any_of(state.ordered_closings(), [&](const wire::OrderedClosing& order) {
           return order.target().feeder() == target.feeder() &&
                  order.target().operation_count() == target.operation_count() &&
                  get_result(order, context, state) == OrderResult::obeyed;
         });
}

std::vector<FeederId> list_unseen_closings(const SwitchingContext& context,
                                           const wire::SwitchingState& state, GridTime since) {
  std::vector<FeederId> feeders;
  for (const wire::OrderedClosing& order : state.ordered_closings()) {
    if (to_grid_time(order.started_ns()) >= since &&
        get_result(order, context, state) == OrderResult::unknown) {
      feeders.push_back(FeederId{order.target().feeder()});
    }
  }
  return feeders;
}

}  // namespace zomara

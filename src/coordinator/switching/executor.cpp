#include "coordinator/switching/executor.hpp"

#include <algorithm>
#include <utility>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/exclusion.hpp"
#include "coordinator/switching/island_contexts.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {
namespace {

/// It also bounds how long a deposed leader's orders could be valid.
constexpr Duration attempt_timeout = 750ms;

/// Later attempts cover lost orders, and a leader that failed between committing and sending them.
constexpr std::uint32_t max_attempt_count = 4;

/// How long after an abort or a stop an order in flight can still take effect.
constexpr Duration order_lifetime = 500ms;

enum class OrderEvent : std::uint8_t {
  none,
  obeyed,
  interlocked,  ///< An interlock no longer permits it.
  retried,
  failed,    ///< Its last attempt has expired.
  expired,   ///< After its withdrawal.
  resolved,  ///< It was ignored, or the log has the cause of its opening.
};

std::int64_t compute_expiry_ns(const SwitchingContext& context) {
  return to_nanoseconds(context.now + context.commit_latency + attempt_timeout);
}

/// `context` is that of the order's island.
bool is_permitted(const wire::BreakerOrder& order, const SwitchingContext& context,
                  const wire::SwitchingState& state) {
  const FeederId feeder{order.target().feeder()};
  if (!order.is_close()) {
    return !context[feeder].is_blocked &&
           (order.requires_dead_bus() ? context[feeder].is_dead
                                      : !is_incident_in_progress(context));
  }
  // A split can remove machines from the island without any excursion.
  return get_steady_duration(context) >= steady_hold_time &&
         context.kinetic_energy_mw_s >= order.kinetic_energy_mw_s() &&
         context.last_unit_trip <= to_grid_time(order.started_ns()) &&
         !context.is_store_rolled_back &&
         may_close_feeder(feeder, order.named_ns() != 0, context, state, order.program_id());
}

/// A program that has closed nothing passes to other breakers after one attempt, to find any that
/// operates. That needs an attempt that a leader has followed to its end.
bool is_searching(const wire::BreakerOrder& order, const wire::SwitchingProgram& program,
                  const SwitchingContext& context) {
  // A relay's silence about an unknown cause is final, so one lost order must not imply it.
  const bool is_conclusive = context.now <= get_deadline(order) &&
                             context.feeders[order.target().feeder()].cause != wire::CAUSE_UNKNOWN;
  return order.is_close() && program.switched_count() == 0 &&
         (is_conclusive || !program.failed_feeders().empty());
}

bool should_retry(const wire::BreakerOrder& order, const wire::SwitchingProgram* program,
                  const SwitchingContext& context) {
  const SwitchingFeeder& feeder = context.feeders[order.target().feeder()];
  return program != nullptr && order.attempt_count() < max_attempt_count && feeder.is_known &&
         feeder.is_relay_reachable && !feeder.is_stuck && !is_searching(order, *program, context);
}

OrderEvent find_event(const wire::BreakerOrder& order, const wire::SwitchingProgram* program,
                      const SwitchingContext& context, const wire::SwitchingState& state) {
  if (order.phase() == wire::ORDER_OBEYED) {
    return may_explain_opening(order, context) ? OrderEvent::none : OrderEvent::resolved;
  }
  const OrderResult result = get_result(order, context, state);
  if (result == OrderResult::obeyed) {
    return OrderEvent::obeyed;
  }
  const bool has_expired = context.now > to_grid_time(order.expiry_ns());
  switch (order.phase()) {
    case wire::ORDER_ACTIVE:
      if (!is_permitted(order, context, state)) {
        return OrderEvent::interlocked;
      }
      if (!has_expired) {
        return OrderEvent::none;
      }
      return should_retry(order, program, context) ? OrderEvent::retried : OrderEvent::failed;
    case wire::ORDER_WITHDRAWN:
      return has_expired ? OrderEvent::expired : OrderEvent::none;
    default:
      return result == OrderResult::ignored ? OrderEvent::resolved : OrderEvent::none;
  }
}

/// Returns false if the order is no longer needed.
bool apply_event(OrderEvent event, const SwitchingContext& context, wire::BreakerOrder& order) {
  switch (event) {
    case OrderEvent::none:
      break;
    case OrderEvent::obeyed:
      order.set_phase(wire::ORDER_OBEYED);
      return may_explain_opening(order, context);
    case OrderEvent::interlocked:
      order.set_phase(wire::ORDER_WITHDRAWN);
      break;
    case OrderEvent::retried:
      order.set_attempt_count(order.attempt_count() + 1);
      order.set_expiry_ns(compute_expiry_ns(context));
      break;
    case OrderEvent::failed:
    case OrderEvent::expired:
      order.set_phase(wire::ORDER_EXPIRED);
      break;
    case OrderEvent::resolved:
      return false;
  }
  return true;
}

wire::BreakerOrder& add_order(std::uint64_t program_id, FeederId feeder,
                              const SwitchingContext& context, wire::SwitchingState& state) {
  wire::BreakerOrder& order = *state.add_orders();
  *order.mutable_target() = make_target(feeder, context);
  order.set_program_id(program_id);
  order.set_started_ns(to_nanoseconds(context.now));
  order.set_expiry_ns(compute_expiry_ns(context));
  order.set_attempt_count(1);
  return order;
}

}  // namespace

std::optional<Interlock> start_closing_step(const ClosingStep& step,
                                            const SwitchingContext& context,
                                            wire::SwitchingState& state) {
  IslandContexts contexts(context, state);
  for (const SwitchingContext* island : contexts.list_contexts(step.feeders)) {
    std::vector<FeederId> feeders = step.feeders;
    std::erase_if(feeders, [&](FeederId feeder) { return !island->has_feeder(feeder); });
    if (std::optional<Interlock> failed = find_failed_interlock(*island, state, feeders)) {
      return failed;
    }
  }
  record_log_confirmation(context, state);
  for (const FeederId feeder : step.feeders) {
    wire::BreakerOrder& order = add_order(step.program_id, feeder, context, state);
    order.set_is_close(true);
    order.set_kinetic_energy_mw_s(contexts.get_context(feeder).kinetic_energy_mw_s);
    order.mutable_request_ids()->Add(step.request_ids.begin(), step.request_ids.end());
    order.set_named_ns(to_nanoseconds(step.named_time));
  }
  return std::nullopt;
}

void start_opening_step(std::uint64_t program_id, const std::vector<FeederId>& feeders,
                        const SwitchingContext& context, wire::SwitchingState& state) {
  for (const FeederId feeder : feeders) {
    add_order(program_id, feeder, context, state);
  }
}

void start_dead_bus_step(std::uint64_t program_id, const std::vector<FeederId>& feeders,
                         const SwitchingContext& context, wire::SwitchingState& state) {
  for (const FeederId feeder : feeders) {
    add_order(program_id, feeder, context, state).set_requires_dead_bus(true);
  }
}

std::vector<wire::BreakerOrder> advance_orders(const SwitchingContext& context,
                                               wire::SwitchingState& state) {
  std::vector<wire::BreakerOrder> obeyed_orders;
  // The contexts attribute openings to the orders, which the loop below takes out of `state`.
  IslandContexts contexts(context, state);
  for (const wire::BreakerOrder& order : state.orders()) {
    contexts.get_context(FeederId{order.target().feeder()});
  }
  for (wire::BreakerOrder& order : std::exchange(*state.mutable_orders(), {})) {
    wire::SwitchingProgram* program = find_program(state, order.program_id());
    const FeederId feeder{order.target().feeder()};
    const bool was_in_step = is_in_step(order);
    const OrderEvent event = find_event(order, program, contexts.get_context(feeder), state);
    if (apply_event(event, context, order)) {
      *state.add_orders() = order;
    }
    if (event == OrderEvent::obeyed) {
      obeyed_orders.push_back(order);
    }
    if (!was_in_step || is_in_step(order)) {
      continue;
    }
    state.set_last_step_ns(to_nanoseconds(context.now));
    if (program != nullptr && !has_timed_out(*program, context.now)) {
      extend_deadline(context.now, *program);
      if (event == OrderEvent::failed && context[feeder].is_relay_reachable &&
          !has_failed(*program, feeder)) {
        program->add_failed_feeders(to_index(feeder));
      }
    }
  }
  return obeyed_orders;
}

std::vector<wire::SwitchOrder> get_switch_orders(const wire::SwitchingState& state,
                                                 const SwitchingContext& context) {
  std::vector<wire::SwitchOrder> messages;
  if (state.loss_mark() != context.loss_mark) {
    return messages;
  }
  IslandContexts contexts(context, state);
  for (const wire::BreakerOrder& order : state.orders()) {
    const GridTime expiry = std::min(to_grid_time(order.expiry_ns()), context.now + order_lifetime);
    if (order.phase() != wire::ORDER_ACTIVE || expiry <= context.now ||
        get_result(order, context, state) == OrderResult::obeyed ||
        !is_permitted(order, contexts.get_context(FeederId{order.target().feeder()}), state)) {
      continue;
    }
    wire::SwitchOrder& message = messages.emplace_back();
    message.set_feeder(order.target().feeder());
    message.set_is_close(order.is_close());
    message.set_operation_count(order.target().operation_count());
    message.set_expiry_ns(to_nanoseconds(expiry));
    message.set_named_ns(order.named_ns());
    message.set_requires_dead_bus(order.requires_dead_bus());
    message.set_is_cause_unconfirmed(order.is_close() && order.named_ns() == 0 &&
                                     context.feeders[message.feeder()].cause ==
                                         wire::CAUSE_UNKNOWN);
  }
  return messages;
}

}  // namespace zomara

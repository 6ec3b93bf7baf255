#include "coordinator/switching/held_openings.hpp"

#include "coordinator/switching/order.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

std::uint32_t get_feeder_index(const wire::HeldOpening& opening) {
  return opening.target().feeder();
}

void record_closing(const wire::HeldOpening& opening, GridTime now, wire::OutagePlan& plan) {
  plan.add_reclosed_feeders(get_feeder_index(opening));
  auto& members = *plan.mutable_members();
  const auto member =
      std::ranges::find(members, get_feeder_index(opening), &wire::OutageMember::feeder);
  if (member != members.end()) {
    const Duration duration = std::max(now - to_grid_time(opening.opened_ns()), Duration::zero());
    member->set_off_duration_s(member->off_duration_s() +
                               static_cast<std::uint32_t>(duration / 1s));
  }
}

}  // namespace

const wire::HeldOpening* find_held_opening(const wire::OutagePlan& plan, FeederId feeder) {
  const auto opening =
      std::ranges::lower_bound(plan.held_openings(), to_index(feeder), {}, get_feeder_index);
  return opening != plan.held_openings().end() && get_feeder_index(*opening) == to_index(feeder)
             ? &*opening
             : nullptr;
}

bool is_held(FeederId feeder, const BreakerState& breaker, const wire::SwitchingState& state) {
  const wire::HeldOpening* opening =
      find_held_opening(state.rotating_outage().outage_plan(), feeder);
  return is_running(state.rotating_outage()) && opening != nullptr &&
         breaker == BreakerState{opening->target().operation_count(), true};
}

bool is_outage_opening(FeederId feeder, const BreakerState& breaker,
                       const wire::SwitchingState& state) {
  return is_held(feeder, breaker, state) ||
         (is_running(state.rotating_outage()) &&
          is_ordered_only_by(state.rotating_outage(), feeder, breaker.operation_count,
                             state.orders()));
}

void update_held_openings(const std::vector<wire::BreakerOrder>& obeyed_orders,
                          const SwitchingContext& context, wire::SwitchingProgram& program) {
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  auto& openings = *plan.mutable_held_openings();
  for (const wire::BreakerOrder& order : obeyed_orders) {
    const FeederId feeder{order.target().feeder()};
    const std::uint32_t count = order.target().operation_count() + 1;
    if (!order.is_close() && is_ordered_only_by(program, feeder, count, obeyed_orders) &&
        find_held_opening(plan, feeder) == nullptr) {
      wire::HeldOpening& opening = *openings.Add();
      *opening.mutable_target() = order.target();
      opening.mutable_target()->set_operation_count(count);
      opening.set_opened_ns(order.started_ns());
      std::sort(openings.begin(), openings.end(), [](const auto& first, const auto& second) {
        return get_feeder_index(first) < get_feeder_index(second);
      });
      count_operation(order.target(), program);
    }
  }
  erase_elements_if(openings, [&](const wire::HeldOpening& opening) {
    const SwitchingFeeder& feeder = context.feeders[get_feeder_index(opening)];
    if (has_closed(opening.target(), context)) {
      record_closing(opening, context.now, plan);
      return true;
    }
    // A new leader's reading can precede the opening.
    return feeder.breaker.operation_count == opening.target().operation_count() &&
           feeder.cause != wire::CAUSE_OPERATOR && feeder.cause != wire::CAUSE_UNKNOWN;
  });
}

void release_held_openings(const std::set<FeederId>& feeders, GridTime now,
                           wire::OutagePlan& plan) {
  erase_elements_if(*plan.mutable_held_openings(), [&](const wire::HeldOpening& opening) {
    const bool is_released = feeders.contains(FeederId{get_feeder_index(opening)});
    if (is_released) {
      record_closing(opening, now, plan);
    }
    return is_released;
  });
}

Duration get_off_duration(const wire::OutageMember& member, const wire::OutagePlan& plan,
                          GridTime now) {
  const wire::HeldOpening* opening = find_held_opening(plan, FeederId{member.feeder()});
  return member.off_duration_s() * 1s +
         (opening != nullptr ? now - to_grid_time(opening->opened_ns()) : 0s);
}

}  // namespace zomara

#include "coordinator/switching/attribution.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/order.hpp"

namespace zomara {
namespace {

/// The estimated time of an opening can be this much too late.
constexpr Duration max_estimate_error = 1500ms;

/// Feeders that open this close together belong to one round of a cut.
constexpr Duration max_round_spread = 150ms;

bool is_unseen(const wire::BreakerOrder& order, const SwitchingFeeder& feeder) {
  return !order.is_close() && feeder.breaker.operation_count <= order.target().operation_count() &&
         feeder.read_time < get_deadline(order);
}

/// True if the last opening of `feeder` has no known cause and can have resulted from `order`.
bool matches_order(const wire::BreakerOrder& order, const SwitchingFeeder& feeder) {
  return !order.is_close() &&
         feeder.breaker.operation_count == order.target().operation_count() + 1 &&
         feeder.cause == wire::CAUSE_UNKNOWN &&
         feeder.opening_time <=
             get_deadline(order) + (feeder.is_opening_timed ? 0s : max_estimate_error);
}

bool may_be_automatic(const SwitchingFeeder& feeder) {
  return feeder.breaker.operation_count > 0 && feeder.cause != wire::CAUSE_OPERATOR &&
         feeder.cause != wire::CAUSE_EXTERNAL;
}

/// The start of each order that matches its feeder's last opening, by feeder index.
using OrderTimes = std::map<std::size_t, GridTime>;

std::optional<GridTime> find_last_automatic_opening(const OrderTimes& order_times,
                                                    const SwitchingContext& context) {
  std::optional<GridTime> last_unordered;
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    if (may_be_automatic(context.feeders[index]) && !order_times.contains(index) &&
        context.has_feeder(to_id<FeederId>(index))) {
      last_unordered = std::max(last_unordered, std::optional(context.feeders[index].opening_time));
    }
  }
  // During an incident, a relay may have tripped before its order arrived.
  std::optional<GridTime> last = last_unordered;
  for (const auto& [index, order_time] : order_times) {
    if (last_unordered > order_time - incident_hold_time) {
      last = std::max(last, std::optional(context.feeders[index].opening_time));
    }
  }
  return last;
}

/// A cut requires a feeder to open when a higher rank does. That rank must be in another
/// substation, because a busbar fault opens several feeders of one.
void attribute_to_cuts(const OrderTimes& order_times, SwitchingContext& context) {
  std::set<std::pair<GridTime, SubstationId>> higher_openings;
  for (auto id = context.ranking.rbegin(); id != context.ranking.rend(); ++id) {
    SwitchingFeeder& feeder = context.feeders[to_index(*id)];
    if (!feeder.is_opening_timed || !may_be_automatic(feeder) ||
        order_times.contains(to_index(*id))) {
      continue;
    }
    const SubstationId substation = (*context.grid)[*id].substation;
    feeder.is_presumed_shed =
        feeder.cause == wire::CAUSE_UNKNOWN && !feeder.is_blocked &&
        std::any_of(higher_openings.lower_bound({feeder.opening_time - max_round_spread, {}}),
                    higher_openings.lower_bound({feeder.opening_time + max_round_spread, {}}),
                    [&](const auto& opening) { return opening.second != substation; });
    higher_openings.emplace(feeder.opening_time, substation);
  }
}

}  // namespace

bool is_incident_in_progress(const SwitchingContext& context) {
  return context.last_automatic_opening > context.now - incident_hold_time;
}

bool may_explain_opening(const wire::BreakerOrder& order, const SwitchingContext& context) {
  const SwitchingFeeder& feeder = context.feeders[order.target().feeder()];
  return is_unseen(order, feeder) || matches_order(order, feeder);
}

std::vector<wire::SwitchTarget> list_unseen_openings(const SwitchingContext& context,
                                                     const wire::SwitchingState& state) {
  std::vector<wire::SwitchTarget> openings;
  for (const wire::BreakerOrder& order : state.orders()) {
    if (is_unseen(order, context.feeders[order.target().feeder()])) {
      openings.push_back(make_target(FeederId{order.target().feeder()}, context));
      openings.back().set_operation_count(order.target().operation_count() + 1);
    }
  }
  return openings;
}

GridTime find_order_deadline(const wire::SwitchingState& state, FeederId feeder) {
  GridTime deadline;
  for (const wire::BreakerOrder& order : state.orders()) {
    if (!order.is_close() && order.target().feeder() == to_index(feeder)) {
      deadline = std::max(deadline, get_deadline(order));
    }
  }
  return deadline;
}

void attribute_openings(const wire::SwitchingState& state, SwitchingContext& context) {
  OrderTimes order_times;
  for (const wire::BreakerOrder& order : state.orders()) {
    SwitchingFeeder& feeder = context.feeders[order.target().feeder()];
    if (matches_order(order, feeder) && context.has_feeder(FeederId{order.target().feeder()})) {
      order_times[order.target().feeder()] = to_grid_time(order.started_ns());
      // Without a time, a crew may have opened the breaker long after the order expired.
      feeder.is_presumed_shed = feeder.is_opening_timed;
    }
  }
  context.last_automatic_opening = find_last_automatic_opening(order_times, context);
  context.last_incident = std::max(context.last_incident, context.last_automatic_opening);
  // An opening that only a field check found may have been a cut-off relay's shed for the last
  // fall before that check.
  for (const FeederId feeder : list_unconfirmed_openings(context, state)) {
    const GridTime check_time = find_field_check_time(state, (*context.grid)[feeder].substation);
    const auto later_fall = std::ranges::lower_bound(context.fall_times, check_time);
    if (later_fall != context.fall_times.begin() && context[feeder].read_time < later_fall[-1] &&
        context.has_feeder(feeder)) {
      context.last_automatic_opening =
          std::max(context.last_automatic_opening, std::optional(later_fall[-1]));
    }
  }
  attribute_to_cuts(order_times, context);
}

}  // namespace zomara

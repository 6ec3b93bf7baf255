#include "coordinator/switching/intent.hpp"

#include <algorithm>
#include <set>

#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {

bool is_closing_requested(const wire::ScopeEntry& entry, const SwitchingContext& context,
                          const wire::SwitchingState& state) {
  const SwitchingFeeder& feeder = context.feeders[entry.target().feeder()];
  const auto may_undo = [&](std::int64_t issued_ns) {
    return !feeder.is_logged || may_undo_opening(feeder, to_grid_time(issued_ns));
  };
  return (entry.has_issued_ns() && may_undo(entry.issued_ns())) ||
         std::ranges::any_of(state.requests(), [&](const wire::RestoreRequest& request) {
           return request.phase() == wire::REQUEST_WAITING &&
                  std::ranges::binary_search(entry.waiting_request_ids(), request.id()) &&
                  may_undo(request.issued_ns());
         });
}

std::string_view find_later_disturbance(const wire::OutagePlan& plan, GridTime issue_time,
                                        const SwitchingContext& context) {
  // Before its start, it closes the feeders that it took over from a replaced plan.
  const GridTime start = to_grid_time(plan.start_ns());
  const bool is_taking_over = context.now < start && !plan.held_openings().empty();
  const GridTime since =
      is_taking_over || plan.has_immediate_start() ? issue_time : std::max(issue_time, start);
  // An opening whose cause is not logged yet may be a crew's, and only delays the next step.
  const auto has_tripped = [&](const SwitchingFeeder& feeder) {
    return (feeder.cause == wire::CAUSE_ADAPTIVE || feeder.cause == wire::CAUSE_FALLBACK) &&
           !may_undo_opening(feeder, since);
  };
  if (context.last_unit_trip > since || std::ranges::any_of(context.feeders, has_tripped)) {
    return "trip";
  }
  return to_grid_time(plan.split_ns()) > since ? "split" : "";
}

bool is_due_to_close(FeederId feeder, const SwitchingContext& context,
                     const wire::SwitchingState& state) {
  const auto is_requested = [&](const wire::ScopeEntry& entry) {
    return entry.target().feeder() == to_index(feeder) &&
           is_closing_requested(entry, context, state);
  };
  return is_outage_opening(feeder, context[feeder].breaker, state) ||
         has_unseen_closing(feeder, context, state) ||
         (is_running(state.restore()) &&
          std::ranges::any_of(state.restore().restore_plan().scope(), is_requested));
}

std::vector<wire::SwitchTarget> transfer_openings(const std::vector<FeederId>& feeders,
                                                  std::uint64_t owner_id, GridTime now,
                                                  wire::SwitchingState& state) {
  std::vector<wire::SwitchTarget> targets;
  if (!is_running(state.rotating_outage())) {
    return targets;
  }
  state.set_outage_release_ns(to_nanoseconds(now));
  const std::set<FeederId> transferred(feeders.begin(), feeders.end());
  release_held_openings(transferred, now, *state.mutable_rotating_outage()->mutable_outage_plan());
  for (wire::BreakerOrder& order : *state.mutable_orders()) {
    if (order.program_id() != state.rotating_outage().id() || order.phase() == wire::ORDER_OBEYED ||
        !transferred.contains(FeederId{order.target().feeder()})) {
      continue;
    }
    if (order.is_close()) {
      order.set_phase(std::max(order.phase(), wire::ORDER_WITHDRAWN));
    } else {
      order.set_program_id(owner_id);
      targets.push_back(order.target());
    }
  }
  return targets;
}

}  // namespace zomara

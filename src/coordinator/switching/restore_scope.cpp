#include "coordinator/switching/restore_scope.hpp"

#include <algorithm>

#include "coordinator/switching/intent.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {
namespace {

bool may_order_closing(FeederId id, const wire::SwitchingProgram& program,
                       const SwitchingContext& context, const wire::SwitchingState& state) {
  const bool is_named = program.restore_plan().has_named_feeders();
  // A reachable relay that has ignored an order for a presumed cause has no record of the opening.
  const bool lacks_record = context[id].cause == wire::CAUSE_UNKNOWN && has_failed(program, id);
  return may_close_feeder(id, is_named, context, state) && (is_named || !lacks_record);
}

}  // namespace

std::vector<std::uint64_t> list_waiting_requests(const wire::SwitchingState& state) {
  std::vector<std::uint64_t> ids;
  for (const wire::RestoreRequest& request : state.requests()) {
    if (request.phase() == wire::REQUEST_WAITING) {
      ids.push_back(request.id());
    }
  }
  return ids;
}

GridTime get_naming_time(const wire::SwitchingProgram& program, const wire::SwitchingState& state) {
  std::int64_t issued_ns = program.restore_plan().issued_ns();
  for (const wire::RestoreRequest& request : state.requests()) {
    if (request.phase() == wire::REQUEST_WAITING && request.program_id() == program.id()) {
      issued_ns = std::max(issued_ns, request.issued_ns());
    }
  }
  return to_grid_time(issued_ns);
}

bool is_still_open(const wire::SwitchTarget& target, const SwitchingContext& context) {
  return context.feeders[target.feeder()].breaker == BreakerState{target.operation_count(), true};
}

OutstandingFeeders list_outstanding_feeders(const wire::SwitchingProgram& program,
                                            const SwitchingContext& context,
                                            const wire::SwitchingState& state) {
  std::vector<bool> is_pending(context.feeders.size());
  for (const wire::ScopeEntry& entry : program.restore_plan().scope()) {
    if (is_still_open(entry.target(), context) && is_closing_requested(entry, context, state)) {
      is_pending[entry.target().feeder()] = true;
    }
  }
  OutstandingFeeders feeders;
  for (const auto& [id, exclusion] : list_open_feeders(context, state)) {
    const bool is_reachable = exclusion != RestoreExclusion::relay_unreachable;
    const bool may_close = may_order_closing(id, program, context, state);
    // The record with the cause may be in transit, or on the disk of an unreachable relay.
    const bool may_learn_cause = !is_reachable || !context[id].is_logged;
    if (!is_pending[to_index(id)] || is_closing_forbidden(exclusion) ||
        !(may_close || may_learn_cause)) {
      continue;
    }
    feeders.all.push_back(id);
    if (may_close && context[id].is_known) {
      const bool is_permitted =
          exclusion == RestoreExclusion::none || program.restore_plan().has_named_feeders();
      (is_reachable && is_permitted && !has_failed(program, id) ? feeders.available
                                                                : feeders.retryable)
          .push_back(id);
    }
  }
  return feeders;
}

}  // namespace zomara

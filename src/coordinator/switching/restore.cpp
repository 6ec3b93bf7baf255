#include "coordinator/switching/restore.hpp"

#include <algorithm>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/program.hpp"

namespace zomara {

RestoreExclusion find_exclusion(FeederId id, const SwitchingContext& context,
                                const wire::SwitchingState& state) {
  const SwitchingFeeder& feeder = context[id];
  if (find_tag(state, id) != nullptr) {
    return RestoreExclusion::tagged;
  }
  if (feeder.cause == wire::CAUSE_EXTERNAL) {
    return RestoreExclusion::opened_externally;
  }
  if (!(*context.grid)[id].is_sheddable) {
    return RestoreExclusion::unsheddable;
  }
  if (feeder.is_shadowed) {
    return RestoreExclusion::shadowed;
  }
  if (!feeder.is_known || !feeder.is_relay_reachable) {
    return RestoreExclusion::relay_unreachable;
  }
  if (feeder.cause == wire::CAUSE_UNKNOWN) {
    return RestoreExclusion::cause_unknown;
  }
  return feeder.is_unobserved ? RestoreExclusion::unobserved : RestoreExclusion::none;
}

bool may_order_closing(FeederId id, const wire::SwitchingProgram& program,
                       const SwitchingContext& context, const wire::SwitchingState& state) {
  // A reachable relay that has ignored such an order has no record of the opening.
  const bool may_have_record = context[id].is_presumed_shed && !has_failed(program, id);
  const bool may_be_shed =
      !context[id].is_unobserved && (context[id].cause != wire::CAUSE_UNKNOWN || may_have_record);
  return !is_closing_forbidden(find_exclusion(id, context, state)) &&
         (may_be_shed || program.has_named_feeders());
}

std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state) {
  std::vector<OpenFeeder> feeders;
  for (auto feeder = context.ranking.rbegin(); feeder != context.ranking.rend(); ++feeder) {
    if (context[*feeder].breaker.is_open) {
      feeders.push_back({*feeder, find_exclusion(*feeder, context, state)});
    }
  }
  std::stable_partition(feeders.begin(), feeders.end(),
                        [&](const OpenFeeder& open) { return context[open.feeder].is_blocked; });
  return feeders;
}

std::vector<Interlock> check_restore_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw) {
  return {check_frequency_steady(context), check_log_complete(context, state),
          check_telemetry_fresh(context), check_headroom(context, state, next_load_mw),
          check_tags_intact(context)};
}

bool is_still_open(const wire::SwitchTarget& target, const SwitchingContext& context) {
  return context.feeders[target.feeder()].breaker == BreakerState{target.operation_count(), true};
}

OutstandingFeeders list_outstanding_feeders(const wire::SwitchingProgram& program,
                                            const SwitchingContext& context,
                                            const wire::SwitchingState& state) {
  std::vector<bool> is_pending(context.feeders.size());
  for (const wire::SwitchTarget& target : program.pending()) {
    // An opening's time is final only once it is logged.
    const SwitchingFeeder& feeder = context.feeders[target.feeder()];
    is_pending[target.feeder()] =
        is_still_open(target, context) &&
        (!feeder.is_logged || feeder.opening_time <= to_grid_time(program.issued_ns()));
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
      const bool is_permitted = exclusion == RestoreExclusion::none || program.has_named_feeders();
      (is_reachable && is_permitted && !has_failed(program, id) ? feeders.available
                                                                : feeders.retryable)
          .push_back(id);
    }
  }
  return feeders;
}

}  // namespace zomara

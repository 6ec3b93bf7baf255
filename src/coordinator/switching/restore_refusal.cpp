#include "coordinator/switching/restore_refusal.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/restore_islands.hpp"
#include "coordinator/switching/restore_scope.hpp"

namespace zomara {

SwitchingResult make_interlock_refusal(const Interlock& interlock) {
  return make_refusal(interlock.refusal_reason, interlock.message, interlock.feeders);
}

std::optional<SwitchingResult> find_interlock_refusal(double next_load_mw,
                                                      const SwitchingContext& context,
                                                      const wire::SwitchingState& state) {
  for (const Interlock& interlock : check_closing_interlocks(context, state, next_load_mw)) {
    if (!interlock.is_satisfied && !interlock.is_transient) {
      return make_interlock_refusal(interlock);
    }
  }
  return std::nullopt;
}

std::optional<SwitchingResult> find_exclusion_refusal(const std::vector<FeederId>& feeders,
                                                      const SwitchingContext& context,
                                                      const wire::SwitchingState& state) {
  for (const RestoreExclusion exclusion :
       {RestoreExclusion::tagged, RestoreExclusion::opened_externally,
        RestoreExclusion::unsheddable, RestoreExclusion::shadowed, RestoreExclusion::no_supply,
        RestoreExclusion::rotating_outage, RestoreExclusion::relay_unreachable}) {
    std::vector<FeederId> excluded;
    std::copy_if(feeders.begin(), feeders.end(), std::back_inserter(excluded), [&](FeederId id) {
      const bool may_be_open = context[id].breaker.is_open || !context[id].is_known;
      return may_be_open && find_exclusion(id, context, state) == exclusion;
    });
    if (!excluded.empty()) {
      const std::string_view reason = restore_exclusion_names[to_index(exclusion)];
      return make_refusal(
          reason,
          fmt::format("Nothing was closed: {}.", describe_exclusions(excluded, context, state)),
          excluded);
    }
  }
  return std::nullopt;
}

SwitchingResult refuse_empty_restore(const wire::SwitchingProgram& program,
                                     const SwitchingContext& context,
                                     const wire::SwitchingState& state) {
  const wire::RestorePlan& plan = program.restore_plan();
  const auto is_requested = [&](FeederId feeder) {
    return !plan.has_named_feeders() || std::ranges::any_of(plan.scope(), [&](const auto& entry) {
      return entry.target().feeder() == to_index(feeder);
    });
  };
  std::vector<FeederId> excluded;
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (exclusion != RestoreExclusion::none && is_requested(feeder)) {
      excluded.push_back(feeder);
    }
  }
  std::string message = "None of the requested feeders was open when the restore was issued.";
  if (!list_unconfirmed_openings(context, state).empty()) {
    message =
        "No requested feeder can be restored. One that only a field check found open cannot be "
        "closed until a relay reads it.";
  } else if (!excluded.empty()) {
    message =
        fmt::format("Nothing can be restored: {}.", describe_exclusions(excluded, context, state));
  } else if (program.switched_count() > 0) {
    message = "The running restore had already closed every requested feeder.";
  }
  return make_refusal("nothing_to_restore", std::move(message), std::move(excluded));
}

bool has_spent_amount(const wire::SwitchingProgram& program, const SwitchingContext& context,
                      const wire::SwitchingState& state) {
  if (!program.has_requested_mw() || program.switched_count() == 0 ||
      std::ranges::any_of(state.orders(), &wire::BreakerOrder::is_close)) {
    return false;
  }
  const std::vector<FeederId> feeders = list_outstanding_feeders(program, context, state).available;
  return !feeders.empty() &&
         program.switched_mw() + context[feeders.front()].load_mw > program.requested_mw();
}

std::string_view find_start_failure(const SwitchingContext& context,
                                    const wire::SwitchingState& state) {
  IslandContexts contexts(context, state);
  if (const std::optional<Interlock> failed =
          find_failed_interlock(get_restore_context(contexts, state), state)) {
    return failed->refusal_reason;
  }
  const wire::SwitchingProgram& program = state.restore();
  const bool were_unavailable =
      program.restore_plan().retry_count() > 0 || !program.failed_feeders().empty();
  return were_unavailable || list_outstanding_feeders(program, context, state).available.empty()
             ? "feeders_unavailable"
             : "timeout";
}

SwitchingResult refuse_ended_restore(const SwitchingContext& context,
                                     const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  if (has_spent_amount(program, context, state) && program.status() == wire::PROGRAM_COMPLETED) {
    return make_refusal("restore_in_progress",
                        "The running restore had already ordered that amount, and has now ended. "
                        "Send a new request to restore more.");
  }
  if (program.status() == wire::PROGRAM_COMPLETED) {
    return refuse_empty_restore(program, context, state);
  }
  IslandContexts contexts(context, state);
  for (const Interlock& interlock :
       check_closing_interlocks(get_restore_context(contexts, state), state, 0)) {
    if (!interlock.is_satisfied && interlock.refusal_reason == program.stop_reason()) {
      return make_interlock_refusal(interlock);
    }
  }
  const std::vector<FeederId> feeders = list_outstanding_feeders(program, context, state).all;
  const auto unreachable_count = std::ranges::count_if(
      feeders, [&](FeederId feeder) { return !context[feeder].is_relay_reachable; });
  return make_refusal(
      program.stop_reason(),
      fmt::format("The restore closed none of {} open feeders: {}. Unreachable relays: {}. "
                  "Breakers that ignored an order: {}.",
                  feeders.size(), program.stop_reason(), unreachable_count,
                  program.failed_feeders_size()),
      feeders);
}

}  // namespace zomara

#include "coordinator/switching/restore_request.hpp"

#include <algorithm>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/ordered_closings.hpp"
#include "coordinator/switching/program.hpp"
#include "coordinator/switching/restore.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara {
namespace {

/// From the expiry of an order until a reading shows whether the breaker obeyed it.
constexpr Duration confirmation_timeout = 600ms;

// These keep `replaced_restores` under 100 KB.
constexpr int max_replaced_count = 32;
constexpr int max_replaced_target_count = 128;
/// A request is answered within this time of its restore's end, unless a closing is unread.
constexpr Duration replaced_retention = 60s;

/// Fixes the openings that `command` may undo. An unreachable relay's opening is among them, in
/// case the relay returns while the restore runs. So is an ordered opening whose report may be in
/// transit.
wire::SwitchingProgram make_restore(const RestoreCommand& command, const CommandOrigin& origin,
                                    const SwitchingContext& context,
                                    const wire::SwitchingState& state) {
  wire::SwitchingProgram program = make_program(origin.operator_name, context.now);
  if (command.mw) {
    program.set_requested_mw(*command.mw);
  }
  program.set_last_requested_ns(program.started_ns());
  program.set_issued_ns(to_nanoseconds(origin.issue_time));
  program.set_has_named_feeders(!command.feeders.empty());
  const std::set<FeederId> named(command.feeders.begin(), command.feeders.end());
  const auto is_requested = [&](FeederId feeder) {
    return named.empty() || named.contains(feeder);
  };
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (is_requested(feeder) && !is_closing_forbidden(exclusion)) {
      *program.add_pending() = make_target(feeder, context);
    }
  }
  for (const wire::SwitchTarget& target : list_unseen_openings(context, state)) {
    const FeederId feeder{target.feeder()};
    if (is_requested(feeder) && find_tag(state, feeder) == nullptr) {
      *program.add_pending() = target;
    }
  }
  return program;
}

/// Returns a refusal for the first reason that keeps any of `feeders` from being restored by name.
std::optional<SwitchingResult> check_named_feeders(const std::vector<FeederId>& feeders,
                                                   const SwitchingContext& context,
                                                   const wire::SwitchingState& state) {
  for (const RestoreExclusion exclusion :
       {RestoreExclusion::tagged, RestoreExclusion::opened_externally,
        RestoreExclusion::unsheddable, RestoreExclusion::shadowed,
        RestoreExclusion::relay_unreachable}) {
    std::vector<FeederId> excluded;
    std::copy_if(feeders.begin(), feeders.end(), std::back_inserter(excluded), [&](FeederId id) {
      const bool may_be_open = context[id].breaker.is_open || !context[id].is_known;
      return may_be_open && find_exclusion(id, context, state) == exclusion;
    });
    if (!excluded.empty()) {
      const std::string_view reason = restore_exclusion_names[to_index(exclusion)];
      return make_refusal(
          reason,
          fmt::format("{} of the named feeders cannot be closed: {}.", excluded.size(), reason),
          excluded);
    }
  }
  return std::nullopt;
}

/// A request by name has already been checked for excluded feeders.
SwitchingResult refuse_empty_restore(const wire::SwitchingProgram& program,
                                     const SwitchingContext& context,
                                     const wire::SwitchingState& state) {
  std::vector<FeederId> excluded;
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (exclusion != RestoreExclusion::none && !program.has_named_feeders()) {
      excluded.push_back(feeder);
    }
  }
  if (!list_unconfirmed_openings(context, state).empty()) {
    return make_refusal("nothing_to_restore",
                        "No requested feeder can be restored. One that only a field check found "
                        "open cannot be closed until a relay reads it.",
                        excluded);
  }
  return make_refusal("nothing_to_restore",
                      excluded.empty() && program.pending().empty()
                          ? "None of the requested feeders was open when the restore was issued."
                          : "Each requested feeder is closed, tagged, opened since the request, or "
                            "not known to have been opened by this system.",
                      excluded);
}

SwitchingResult make_interlock_refusal(const Interlock& interlock) {
  return make_refusal(interlock.refusal_reason, interlock.message, interlock.feeders);
}

/// A transient failure refuses nothing, because each step checks the interlocks again.
std::optional<SwitchingResult> check_interlocks(double next_load_mw,
                                                const SwitchingContext& context,
                                                const wire::SwitchingState& state) {
  for (const Interlock& interlock : check_restore_interlocks(context, state, next_load_mw)) {
    if (!interlock.is_satisfied && !interlock.is_transient) {
      return make_interlock_refusal(interlock);
    }
  }
  return std::nullopt;
}

SwitchingResult make_pending_result() { return {.is_accepted = true, .is_pending = true}; }

/// True if `program` has closed a breaker, and its amount leaves no room for the next feeder.
bool has_spent_amount(const wire::SwitchingProgram& program, const SwitchingContext& context,
                      const wire::SwitchingState& state) {
  if (!program.has_requested_mw() || program.switched_count() == 0 || program.has_step() ||
      !list_unseen_closings(context, state).empty()) {
    return false;
  }
  const std::vector<FeederId> feeders = list_outstanding_feeders(program, context, state).available;
  return !feeders.empty() &&
         program.switched_mw() + context[feeders.front()].load_mw > program.requested_mw();
}

/// Adds the openings of `program` to the running restore, if both come from the same command.
SwitchingResult join_restore(const wire::SwitchingProgram& program, const SwitchingContext& context,
                             wire::SwitchingState& state) {
  wire::SwitchingProgram& current = *state.mutable_restore();
  const bool has_same_openings = list_outstanding_feeders(current, context, state).all ==
                                 list_outstanding_feeders(program, context, state).all;
  const bool has_same_feeders = current.has_named_feeders() == program.has_named_feeders() &&
                                (!program.has_named_feeders() || has_same_openings);
  if (current.requested_mw() != program.requested_mw() || !has_same_feeders) {
    return make_refusal("restore_in_progress", "A different restore has not ended.");
  }
  record_closings(context, state);
  current.set_has_redundant_request(
      has_same_openings && (current.has_redundant_request() ||
                            has_closed_since(current, to_grid_time(current.last_requested_ns()))));
  current.set_last_requested_ns(program.last_requested_ns());
  current.set_issued_ns(std::max(current.issued_ns(), program.issued_ns()));
  *current.mutable_pending() = program.pending();
  return make_pending_result();
}

/// Returns `state` with `replaced` as its restore, and without the orders of later ones.
wire::SwitchingState select_replaced_restore(wire::SwitchingState state,
                                             const wire::SwitchingProgram& replaced) {
  *state.mutable_restore() = replaced;
  auto& orders = *state.mutable_ordered_closings();
  orders.erase(std::remove_if(
                   orders.begin(), orders.end(),
                   [&](const auto& order) { return order.started_ns() >= replaced.replaced_ns(); }),
               orders.end());
  return state;
}

/// Appends the restore to `replaced_restores`, and removes those that no request can await.
void record_replaced_restore(const SwitchingContext& context, wire::SwitchingState& state) {
  auto& programs = *state.mutable_replaced_restores();
  for (auto program = programs.begin(); program != programs.end();) {
    const bool is_old = programs.size() >= max_replaced_count ||
                        context.now - to_grid_time(program->replaced_ns()) > replaced_retention;
    const bool has_order = std::ranges::any_of(state.ordered_closings(), [&](const auto& order) {
      return program->started_ns() <= order.started_ns() &&
             order.started_ns() < program->replaced_ns();
    });
    program = is_old && !has_order ? programs.erase(program) : std::next(program);
  }
  wire::SwitchingProgram& program = *programs.Add() = state.restore();
  program.set_replaced_ns(to_nanoseconds(context.now));
  program.clear_step();  // `ordered_closings` has its orders.
  if (is_running(program)) {
    end_program(program, wire::PROGRAM_COMPLETED);
  }
  auto& targets = *program.mutable_pending();
  targets.erase(targets.begin() + std::min(targets.size(), max_replaced_target_count),
                targets.end());
}

/// The previous restore's last step may still close breakers, so `program` waits for it.
void replace_restore(wire::SwitchingProgram program, const SwitchingContext& context,
                     wire::SwitchingState& state) {
  if (state.restore().has_step()) {
    record_closings(context, state);
    *program.mutable_step() = state.restore().step();
  }
  if (state.restore().status() != wire::PROGRAM_NONE) {
    record_replaced_restore(context, state);
  }
  program.set_last_switched_ns(state.restore().last_switched_ns());
  *state.mutable_restore() = std::move(program);
}

SwitchingResult describe_start(const SwitchingContext& context, const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  return make_acceptance(fmt::format(
      "Restore started{}. Open feeders left in its scope: {}, of which {} are unavailable. "
      "Headroom: {:.1f} "
      "MW.",
      program.has_requested_mw() ? fmt::format(" for up to {:g} MW", program.requested_mw()) : "",
      feeders.all.size(), feeders.all.size() - feeders.available.size(),
      get_headroom_mw(context, state)));
}

/// The request may have passed the log's interlock only because messages were in transit.
std::optional<SwitchingResult> describe_countermand(const SwitchingContext& context,
                                                    const wire::SwitchingState& state) {
  const Interlock log = check_log_complete(context, state);
  if (log.is_satisfied) {
    return make_acceptance("A later command ended the restore before it closed a breaker.");
  }
  return log.is_transient ? std::nullopt : std::optional(make_interlock_refusal(log));
}

/// Describes a restore that has ended with no closing since the request.
std::optional<SwitchingResult> describe_end(const SwitchingContext& context,
                                            const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  if (program.status() == wire::PROGRAM_ABORTED || program.stop_reason() == "manual_shed") {
    return describe_countermand(context, state);
  }
  if (has_spent_amount(program, context, state) && program.status() == wire::PROGRAM_COMPLETED) {
    return make_refusal("restore_in_progress",
                        "The running restore had already ordered that amount, and has now ended. "
                        "Send a new request to restore more.");
  }
  if (program.status() == wire::PROGRAM_COMPLETED) {
    return refuse_empty_restore(program, context, state);
  }
  for (const Interlock& interlock : check_restore_interlocks(context, state, 0)) {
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

/// Returns a refusal if the request has timed out, and only a later one keeps the restore running.
std::optional<SwitchingResult> find_overtaken_refusal(GridTime request_time,
                                                      const SwitchingContext& context,
                                                      const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  const GridTime deadline = request_time + restore_start_timeout;
  if (!is_running(program) || to_grid_time(program.last_requested_ns()) <= request_time ||
      context.now < deadline + confirmation_timeout ||
      list_unseen_closings(context, state, request_time) !=
          list_unseen_closings(context, state, deadline)) {
    return std::nullopt;
  }
  return make_refusal(find_start_failure(context, state),
                      fmt::format("The restore closed no breaker within {} s. It continues for a "
                                  "later request of the same feeders.",
                                  restore_start_timeout / 1s),
                      list_outstanding_feeders(program, context, state).all);
}

/// Returns the outcome of a request that started or joined `state.restore()`.
std::optional<SwitchingResult> find_program_outcome(GridTime request_time,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  const auto is_closed = [&](const wire::SwitchTarget& target) {
    return has_obeyed(target, BreakerOperation::close, context);
  };
  const bool has_joined = to_grid_time(program.started_ns()) < request_time;
  if (has_closed_since(program, request_time) ||
      (!has_joined && std::ranges::any_of(program.pending(), is_closed))) {
    return describe_start(context, state);
  }
  if (auto refusal = find_overtaken_refusal(request_time, context, state)) {
    return refusal;
  }
  const bool has_timed_out = to_grid_time(program.last_requested_ns()) < request_time;
  if ((is_running(program) && !has_timed_out) || program.has_step() ||
      !list_unseen_closings(context, state, request_time).empty() ||
      context.now <
          std::max(request_time, to_grid_time(program.last_step_ns())) + confirmation_timeout) {
    return std::nullopt;
  }
  if (is_running(program)) {
    return make_refusal("restore_in_progress",
                        "An earlier restore of the same feeders continues. " +
                            find_restore_wait(context, state).value_or(ProgramWait()).message);
  }
  return describe_end(context, state);
}

}  // namespace

SwitchingResult start_restore(const RestoreCommand& command, const CommandOrigin& origin,
                              const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram program = make_restore(command, origin, context, state);
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  const double next_load_mw =
      feeders.available.empty() ? 0 : context[feeders.available.front()].load_mw;
  if (auto refusal = check_interlocks(next_load_mw, context, state)) {
    return *refusal;
  }
  if (auto refusal = check_named_feeders(command.feeders, context, state)) {
    return *refusal;
  }
  if (is_running(state.restore()) && !has_spent_amount(state.restore(), context, state)) {
    return join_restore(program, context, state);
  }
  const auto is_seen = [&](const auto& target) { return is_still_open(target, context); };
  if (feeders.all.empty() && std::ranges::all_of(program.pending(), is_seen)) {
    return refuse_empty_restore(program, context, state);
  }
  if (command.mw && next_load_mw > *command.mw) {
    return make_refusal(
        "mw_too_small",
        fmt::format("The next feeder carries {:.2f} MW, more than the maximum of {:g} MW.",
                    next_load_mw, *command.mw),
        {feeders.available.front()});
  }
  if (is_running(state.manual_shed())) {
    state.mutable_manual_shed()->set_awaits_restore(true);
    cancel_step(*state.mutable_manual_shed());
  }
  record_log_confirmation(context, state);
  replace_restore(std::move(program), context, state);
  return make_pending_result();
}

std::optional<SwitchingResult> find_restore_outcome(GridTime request_time,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state) {
  for (const wire::SwitchingProgram& replaced : state.replaced_restores()) {
    if (request_time < to_grid_time(replaced.replaced_ns())) {
      return find_program_outcome(request_time, context, select_replaced_restore(state, replaced));
    }
  }
  return find_program_outcome(request_time, context, state);
}

}  // namespace zomara

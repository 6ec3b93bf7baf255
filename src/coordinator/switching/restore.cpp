#include "coordinator/switching/restore.hpp"

#include <algorithm>
#include <map>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/switching/restore_islands.hpp"
#include "coordinator/switching/restore_refusal.hpp"
#include "coordinator/switching/restore_request.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara {
namespace {

/// For how long after its last closing a restore retries unreachable relays and stuck breakers.
constexpr Duration retry_duration = 20s;

/// Fixes the openings that `command` may undo. An unreachable relay's opening is among them, in
/// case the relay returns while the restore runs. So is an ordered opening whose report may be in
/// transit.
wire::SwitchingProgram make_restore(const RestoreCommand& command, const CommandOrigin& origin,
                                    const SwitchingContext& context,
                                    const wire::SwitchingState& state) {
  wire::SwitchingProgram program = make_program(origin.operator_name, context.now, state);
  if (command.mw) {
    program.set_requested_mw(*command.mw);
  }
  wire::RestorePlan& plan = *program.mutable_restore_plan();
  plan.set_steady_until_ns(program.started_ns());
  plan.set_has_named_feeders(!command.feeders.empty());
  const std::vector<FeederId> requested = list_requested_feeders(command, context);
  const auto add_if_requested = [&](const wire::SwitchTarget& target) {
    if (std::ranges::binary_search(requested, FeederId{target.feeder()})) {
      wire::ScopeEntry& entry = *plan.add_scope();
      *entry.mutable_target() = target;
      entry.set_issued_ns(to_nanoseconds(origin.issue_time));
    }
  };
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (!is_closing_forbidden(exclusion)) {
      add_if_requested(make_target(feeder, context));
    }
  }
  for (const wire::SwitchTarget& target : list_unseen_openings(context, state)) {
    if (find_tag(state, FeederId{target.feeder()}) == nullptr) {
      add_if_requested(target);
    }
  }
  return program;
}

/// Turns an entry of `make_restore` into one that only the waiting request `id` covers.
void await_acceptance(std::uint64_t id, wire::ScopeEntry& entry) {
  entry.clear_issued_ns();
  entry.set_request_id(id);
  entry.add_waiting_request_ids(id);
}

/// Adds the openings of `program` to the running restore, if both come from the same command or
/// both restore all of some area. `is_selective` means that the command limits its area.
SwitchingResult join_restore(const wire::SwitchingProgram& program, bool is_selective,
                             GridTime issue_time, const SwitchingContext& context,
                             wire::SwitchingState& state) {
  const wire::SwitchingProgram& current = state.restore();
  const bool is_named = program.restore_plan().has_named_feeders();
  if (current.requested_mw() != program.requested_mw() ||
      current.restore_plan().has_named_feeders() != is_named ||
      ((is_named || (is_selective && program.has_requested_mw())) &&
       list_outstanding_feeders(current, context, state).all !=
           list_outstanding_feeders(program, context, state).all)) {
    return make_refusal("restore_in_progress", "A different restore has not ended.");
  }
  wire::RestorePlan& plan = *state.mutable_restore()->mutable_restore_plan();
  std::map<std::pair<std::uint32_t, std::uint32_t>, wire::ScopeEntry*> entries;
  for (wire::ScopeEntry& entry : *plan.mutable_scope()) {
    entries[{entry.target().feeder(), entry.target().operation_count()}] = &entry;
  }
  for (const wire::ScopeEntry& entry : program.restore_plan().scope()) {
    wire::ScopeEntry*& joined =
        entries[{entry.target().feeder(), entry.target().operation_count()}];
    if (joined == nullptr) {
      joined = &(*plan.add_scope() = entry);
      joined->set_joined_ns(context.islands.is_divided() ? to_nanoseconds(context.now) : 0);
      await_acceptance(program.id(), *joined);
    } else if (std::ranges::count(joined->waiting_request_ids(), program.id()) == 0) {
      joined->add_waiting_request_ids(program.id());
    }
  }
  plan.set_omission_reason(program.restore_plan().omission_reason());
  plan.set_omission_message(program.restore_plan().omission_message());
  return add_request(issue_time, context.now, state);
}

/// `feeder` is any feeder of the island that has picked up the load.
void record_pickup(double pickup_mw, std::uint32_t feeder, const SwitchingContext& context,
                   wire::SwitchingState& state) {
  auto& pickups = *state.mutable_recent_pickups();
  while (!pickups.empty() && is_in_telemetry(pickups[0], context)) {
    pickups.erase(pickups.begin());
  }
  wire::RecentPickup& pickup = *pickups.Add();
  pickup.set_time_ns(to_nanoseconds(context.now));
  pickup.set_pickup_mw(pickup_mw);
  if (context.islands.is_divided()) {
    pickup.set_feeder(feeder);
  }
}

/// Lets the restore try its failed breakers again in their order, if the closing of `feeder`
/// suggests that they would now obey.
void reset_failures(FeederId feeder, const SwitchingContext& context,
                    wire::SwitchingProgram& program) {
  if (has_failed(program, feeder)) {
    program.clear_failed_feeders();  // The others may have recovered with it.
  } else if (program.switched_count() == 0) {
    // Each has had only one attempt. A relay that received it reports its breaker as stuck.
    erase_elements_if(*program.mutable_failed_feeders(),
                      [&](std::uint32_t index) { return !context.feeders[index].is_stuck; });
  }
}

/// Counts each closing once, against the headroom and the restore's amount. That includes an order
/// of a replaced restore, and an opening of the scope that something else has undone.
void record_closings(const std::vector<wire::BreakerOrder>& obeyed_orders,
                     const SwitchingContext& context, wire::SwitchingState& state) {
  struct Closing {
    wire::SwitchTarget target;
    bool is_in_restore = false;
  };
  std::map<std::uint32_t, Closing> closings;
  for (const wire::BreakerOrder& order : obeyed_orders) {
    if (order.is_close()) {
      closings[order.target().feeder()] = {order.target(),
                                           order.program_id() == state.restore().id()};
      for (const std::uint64_t id : order.request_ids()) {
        fulfil_request(id, state);
      }
    }
  }
  wire::SwitchingProgram& program = *state.mutable_restore();
  erase_elements_if(*program.mutable_restore_plan()->mutable_scope(),
                    [&](const wire::ScopeEntry& entry) {
                      const wire::SwitchTarget& target = entry.target();
                      const auto ordered = closings.find(target.feeder());
                      if (!has_closed(target, context) &&
                          (ordered == closings.end() ||
                           ordered->second.target.operation_count() != target.operation_count())) {
                        return false;
                      }
                      closings[target.feeder()] = {target, true};
                      return true;
                    });
  std::map<std::size_t, wire::RecentPickup> island_pickups;
  for (const auto& [feeder, closing] : closings) {
    wire::RecentPickup& pickup =
        island_pickups[context.islands.get_index(context.grid->feeders[feeder].bus)];
    pickup.set_feeder(feeder);
    pickup.set_pickup_mw(pickup.pickup_mw() + get_pickup_mw(closing.target.load_mw()));
    if (closing.is_in_restore) {
      reset_failures(FeederId{feeder}, context, program);
      count_operation(closing.target, program);
      // No closing of the scope precedes the first request, so each one fulfils it.
      fulfil_request(program.id(), state);
    }
  }
  for (const auto& [island, pickup] : island_pickups) {
    state.set_last_closing_ns(to_nanoseconds(context.now));
    record_pickup(pickup.pickup_mw(), pickup.feeder(), context, state);
  }
}

/// Returns why the running restore must stop, or an empty string.
std::string_view find_stop_reason(const SwitchingContext& context, wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  if (omit_disturbed_islands(context, state)) {
    return check_frequency_steady(context).refusal_reason;
  }
  if (list_waiting_requests(state).empty() &&
      context.now - to_grid_time(state.last_closing_ns()) >= retry_duration) {
    const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
    if (feeders.available.empty()) {
      return "feeders_unavailable";
    }
  }
  return has_timed_out(program, context.now) ? "timeout" : "";
}

}  // namespace

SwitchingResult start_restore(const RestoreCommand& command, const CommandOrigin& origin,
                              const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram program = make_restore(command, origin, context, state);
  if (auto refusal = omit_refused_islands(command, context, state, program)) {
    return *refusal;
  }
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  const double next_load_mw =
      feeders.available.empty() ? 0 : context[feeders.available.front()].load_mw;
  const bool is_selective = !command.buses.empty() || command.island_bus;
  if (auto refusal = find_exclusion_refusal(is_selective && program.restore_plan().scope().empty()
                                                ? list_requested_feeders(command, context)
                                                : command.feeders,
                                            context, state)) {
    return *refusal;
  }
  if (is_running(state.restore()) && !has_spent_amount(state.restore(), context, state)) {
    return join_restore(program, is_selective, origin.issue_time, context, state);
  }
  const auto is_seen = [&](const auto& entry) { return is_still_open(entry.target(), context); };
  if (feeders.all.empty() && std::ranges::all_of(program.restore_plan().scope(), is_seen)) {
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
    apply_event(ProgramEvent::suspend, *state.mutable_manual_shed(), state);
  }
  end_restore(ProgramEvent::complete, {}, context, state);
  record_log_confirmation(context, state);
  for (wire::ScopeEntry& entry : *program.mutable_restore_plan()->mutable_scope()) {
    await_acceptance(program.id(), entry);
  }
  *state.mutable_restore() = std::move(program);
  return add_request(origin.issue_time, context.now, state);
}

void advance_restore(const std::vector<wire::BreakerOrder>& obeyed_orders,
                     const SwitchingContext& context, wire::SwitchingState& state) {
  // The closings of a rotating outage count against the headroom too.
  if (!state.has_restore() && !state.has_rotating_outage()) {
    return;
  }
  record_closings(obeyed_orders, context, state);
  if (!is_running(state.restore())) {
    // Once every request is answered, a closing that it did not order is no longer its concern.
    if (state.requests().empty()) {
      state.mutable_restore()->mutable_restore_plan()->clear_scope();
    }
    return;
  }
  if (const std::string_view reason = find_stop_reason(context, state); !reason.empty()) {
    end_restore(ProgramEvent::stop, reason, context, state);
  }
  expire_requests(context, state);
}

void plan_restore_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.restore()) || has_step(state)) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_restore();
  wire::RestorePlan& plan = *program.mutable_restore_plan();
  IslandContexts contexts(context, state);
  std::vector<const SwitchingContext*> islands =
      contexts.list_contexts(list_scope_feeders(program));
  // The islands take turns, so one with breakers that do not obey delays no other for long.
  std::rotate(islands.begin(), islands.begin() + plan.step_count() % std::ssize(islands),
              islands.end());
  std::string stop_reason = plan.omission_reason();
  bool is_waiting = false;
  for (const SwitchingContext* island : islands) {
    if (find_island_wait(*island, state)) {
      is_waiting = true;
      continue;
    }
    const OutstandingFeeders feeders = list_outstanding_feeders(program, *island, state);
    const ClosingStep step{
        .program_id = program.id(),
        .feeders = select_restore_step(feeders, *island, state),
        .request_ids = list_waiting_requests(state),
        .named_time = plan.has_named_feeders() ? get_naming_time(program, state) : GridTime()};
    if (step.feeders.empty()) {
      continue;
    }
    if (const std::optional<Interlock> failed = start_closing_step(step, context, state)) {
      stop_reason = failed->refusal_reason;
      continue;
    }
    plan.set_step_count(plan.step_count() + 1);
    plan.set_retry_count(plan.retry_count() +
                         (feeders.available.empty() ? step.feeders.size() : 0));
    // A restarted leader then needs no older frequency.
    plan.set_steady_until_ns(
        std::max(plan.steady_until_ns(), to_nanoseconds(context.now - max_trace_delay)));
    return;
  }
  if (!is_waiting) {
    end_restore(stop_reason.empty() ? ProgramEvent::complete : ProgramEvent::stop, stop_reason,
                context, state);
  }
}

}  // namespace zomara

#include "coordinator/switching/migration.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/restore.hpp"
#include "coordinator/switching/restore_request.hpp"

namespace zomara {
namespace {

using OldProgram = wire::format_2::SwitchingProgram;
using OldState = wire::format_2::SwitchingState;

/// Ids ascend with time. Those of requests that were answered before the migration do not matter,
/// so the start of a program and the time of a request serve as ids.
std::uint64_t to_request_id(std::int64_t time_ns) { return static_cast<std::uint64_t>(time_ns); }

wire::SwitchingProgram convert_program(const OldProgram& old, std::int64_t idle_since_ns) {
  wire::SwitchingProgram program;
  program.set_id(to_request_id(old.started_ns()));
  program.set_status(old.status());
  program.set_stop_reason(old.stop_reason());
  program.set_operator_name(old.operator_name());
  program.set_started_ns(old.started_ns());
  extend_deadline(to_grid_time(std::max({old.started_ns(), old.last_step_ns(), idle_since_ns})),
                  program);
  if (old.has_requested_mw()) {
    program.set_requested_mw(old.requested_mw());
  }
  program.set_switched_mw(old.switched_mw());
  program.set_switched_count(old.switched_count());
  *program.mutable_failed_feeders() = old.failed_feeders();
  return program;
}

/// Returns the restore that was the newest at `time_ns`.
const OldProgram& find_restore(const OldState& old_state, std::int64_t time_ns) {
  for (const OldProgram& replaced : old_state.replaced_restores()) {
    if (time_ns < replaced.replaced_ns()) {
      return replaced;
    }
  }
  return old_state.restore();
}

void add_request(const OldState& old_state, std::int64_t time_ns, wire::SwitchingState& state) {
  const OldProgram& old = find_restore(old_state, time_ns);
  wire::RestoreRequest& request = *state.add_requests();
  request.set_id(to_request_id(time_ns));
  request.set_program_id(to_request_id(old.started_ns()));
  request.set_received_ns(time_ns);
  request.set_issued_ns(old.issued_ns());
  if (old.last_ordered_ns() >= time_ns ||
      (old.started_ns() >= time_ns && old.last_switched_ns() > time_ns)) {
    request.set_phase(wire::REQUEST_FULFILLED);
  } else if (is_countermand(old.status(), old.stop_reason())) {
    request.set_phase(wire::REQUEST_COUNTERMANDED);
  } else if (old.status() != wire::PROGRAM_RUNNING) {
    request.set_phase(wire::REQUEST_FAILED);
    request.set_refusal_reason(old.stop_reason().empty() ? "nothing_to_restore"
                                                         : old.stop_reason());
    request.set_refusal_message(
        fmt::format("The restore ended without closing a breaker: {}.", request.refusal_reason()));
    for (const wire::SwitchTarget& target : old.pending()) {
      request.add_refusal_feeders(target.feeder());
    }
  }
}

void convert_restore(const OldProgram& old, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore() = convert_program(old, 0);
  const auto waiting =
      std::ranges::find(state.requests(), wire::REQUEST_WAITING, &wire::RestoreRequest::phase);
  const bool is_waiting = waiting != state.requests().end();
  const bool is_accepted = !is_waiting || old.last_switched_ns() > old.started_ns();
  if (old.status() == wire::PROGRAM_RUNNING && !is_accepted) {
    program.set_status(wire::PROGRAM_STARTING);
  }
  wire::RestorePlan& plan = *program.mutable_restore_plan();
  plan.set_has_named_feeders(old.has_named_feeders());
  plan.set_issued_ns(old.issued_ns());
  plan.set_retry_count(old.retry_count());
  plan.set_steady_until_ns(std::max(
      old.started_ns(), to_nanoseconds(to_grid_time(old.last_ordered_ns()) - max_trace_delay)));
  // These formats do not say which openings a waiting request added, so its refusal removes all.
  const bool is_scope_accepted = !is_waiting || (is_accepted && old.has_redundant_request());
  for (const wire::SwitchTarget& target : old.pending()) {
    wire::ScopeEntry& entry = *plan.add_scope();
    *entry.mutable_target() = target;
    entry.set_request_id(is_scope_accepted ? 0 : waiting->id());
  }
  state.set_last_closing_ns(old.last_switched_ns());
}

void convert_manual_shed(const OldProgram& old, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_manual_shed() =
      convert_program(old, old.last_requested_ns());
  if (old.status() == wire::PROGRAM_RUNNING && old.awaits_restore()) {
    program.set_status(wire::PROGRAM_SUSPENDED);
  }
  wire::ShedPlan& plan = *program.mutable_shed_plan();
  plan.set_last_request_id(to_request_id(std::max(old.started_ns(), old.last_requested_ns())));
  plan.set_deferred_mw(old.suspended_mw());
  plan.set_deferring_restore_id(to_request_id(old.suspended_ns()));
}

wire::BreakerOrder& add_order(wire::OrderPhase phase, const wire::SwitchTarget& target,
                              std::int64_t started_ns, std::int64_t expiry_ns,
                              wire::SwitchingState& state) {
  wire::BreakerOrder& order = *state.add_orders();
  order.set_phase(phase);
  *order.mutable_target() = target;
  order.set_started_ns(started_ns);
  order.set_expiry_ns(expiry_ns);
  return order;
}

wire::BreakerOrder& add_step_order(const wire::format_2::SwitchingStep& step,
                                   const wire::SwitchTarget& target, wire::SwitchingState& state) {
  wire::BreakerOrder& order =
      add_order(step.is_cancelled() ? wire::ORDER_WITHDRAWN : wire::ORDER_ACTIVE, target,
                step.started_ns(), step.expiry_ns(), state);
  order.set_attempt_count(step.attempt_count());
  return order;
}

template <typename Targets>
auto find_target(const Targets& targets, std::uint32_t feeder, std::uint32_t operation_count) {
  const auto match = std::ranges::find_if(targets, [&](const wire::SwitchTarget& target) {
    return target.feeder() == feeder && target.operation_count() == operation_count;
  });
  return match == targets.end() ? nullptr : &*match;
}

void add_closing_orders(const OldState& old_state, wire::SwitchingState& state) {
  const auto set_origin = [&](wire::BreakerOrder& order) {
    const OldProgram& old = find_restore(old_state, order.started_ns());
    order.set_is_close(true);
    order.set_program_id(to_request_id(old.started_ns()));
    order.set_named_ns(old.has_named_feeders() ? old.issued_ns() : 0);
    for (const wire::RestoreRequest& request : state.requests()) {
      if (request.program_id() == order.program_id() &&
          request.received_ns() <= order.started_ns()) {
        order.add_request_ids(request.id());
      }
    }
  };
  const wire::format_2::SwitchingStep& step = old_state.restore().step();
  for (const wire::format_2::OrderedClosing& closing : old_state.ordered_closings()) {
    const wire::SwitchTarget& target = closing.target();
    if (find_target(step.targets(), target.feeder(), target.operation_count()) == nullptr) {
      set_origin(
          add_order(wire::ORDER_EXPIRED, target, closing.started_ns(), closing.expiry_ns(), state));
    }
  }
  for (const wire::SwitchTarget& target : step.targets()) {
    set_origin(add_step_order(step, target, state));
  }
}

void add_opening_orders(const OldState& old_state, wire::SwitchingState& state) {
  const OldProgram& shed = old_state.manual_shed();
  for (const wire::format_2::OrderedOpening& opening : old_state.ordered_openings()) {
    wire::SwitchTarget target;
    target.set_feeder(opening.feeder());
    target.set_operation_count(opening.operation_count() - 1);
    if (find_target(shed.step().targets(), target.feeder(), target.operation_count()) == nullptr) {
      // The shed has counted the others, so they only explain their openings.
      const auto* unread = find_target(shed.pending(), target.feeder(), target.operation_count());
      add_order(unread != nullptr ? wire::ORDER_EXPIRED : wire::ORDER_OBEYED,
                unread != nullptr ? *unread : target, opening.started_ns(), opening.expiry_ns(),
                state)
          .set_program_id(state.manual_shed().id());
    }
  }
  for (const wire::SwitchTarget& target : shed.step().targets()) {
    add_step_order(shed.step(), target, state).set_program_id(state.manual_shed().id());
  }
}

}  // namespace

wire::SwitchingState migrate_state(const OldState& old_state,
                                   const std::vector<GridTime>& request_times) {
  wire::SwitchingState state;
  *state.mutable_tags() = old_state.tags();
  state.set_last_tag_id(old_state.last_tag_id());
  assign_tag_ids(state);
  *state.mutable_field_checks() = old_state.field_checks();
  *state.mutable_recent_pickups() = old_state.recent_pickups();
  state.set_log_confirmed_ns(old_state.log_confirmed_ns());
  state.set_loss_mark(old_state.loss_mark());
  for (const GridTime time : request_times) {
    add_request(old_state, to_nanoseconds(time), state);
  }
  if (old_state.restore().status() != wire::PROGRAM_NONE) {
    convert_restore(old_state.restore(), state);
  }
  if (old_state.manual_shed().status() != wire::PROGRAM_NONE) {
    convert_manual_shed(old_state.manual_shed(), state);
  }
  add_closing_orders(old_state, state);
  add_opening_orders(old_state, state);
  state.set_last_step_ns(old_state.manual_shed().last_step_ns());
  state.set_last_request_id(
      std::max({state.restore().id(), state.manual_shed().shed_plan().last_request_id(),
                request_times.empty() ? 0 : to_request_id(to_nanoseconds(request_times.back()))}));
  return state;
}

}  // namespace zomara

#include "coordinator/switching/restore_request.hpp"

#include <algorithm>
#include <optional>

#include <fmt/core.h>

#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/switching/restore_islands.hpp"
#include "coordinator/switching/restore_refusal.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara {
namespace {

/// A request can pass the log's interlock only because reports are in transit for this long.
constexpr Duration max_report_delay = 600ms;

void fail_request(const SwitchingResult& refusal, wire::RestoreRequest& request) {
  request.set_phase(wire::REQUEST_FAILED);
  request.set_refusal_reason(refusal.reason);
  request.set_refusal_message(refusal.message);
  for (const FeederId feeder : refusal.feeders) {
    request.add_refusal_feeders(to_index(feeder));
  }
}

/// Removes the coverage of request `id`, and the openings that no other request covers.
void remove_coverage(std::uint64_t id, wire::RestorePlan& plan) {
  for (wire::ScopeEntry& entry : *plan.mutable_scope()) {
    auto& ids = *entry.mutable_waiting_request_ids();
    erase_elements_if(ids, [&](std::uint64_t other) { return other == id; });
    entry.set_request_id(entry.has_issued_ns() || ids.empty() ? 0 : ids[0]);
  }
  erase_elements_if(*plan.mutable_scope(), [](const wire::ScopeEntry& entry) {
    return !entry.has_issued_ns() && entry.waiting_request_ids().empty();
  });
}

/// `request` is the oldest that waits.
void expire_request(wire::RestoreRequest& request, const SwitchingContext& context,
                    wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore();
  const std::string_view reason = find_start_failure(context, state);
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  if (list_waiting_requests(state).size() > 1) {
    remove_coverage(request.id(), *program.mutable_restore_plan());
    return fail_request(
        make_refusal(reason,
                     fmt::format("The restore closed no breaker within {} s. It continues for a "
                                 "later request.",
                                 restore_start_timeout / 1s),
                     feeders.all),
        request);
  }
  if (program.status() == wire::PROGRAM_STARTING ||
      (reason == "feeders_unavailable" && feeders.available.empty())) {
    return end_restore(ProgramEvent::stop, reason, context, state);
  }
  fail_request(make_refusal("restore_in_progress",
                            "An earlier restore of the same feeders continues. " +
                                find_restore_wait(context, state).value_or(ProgramWait()).message),
               request);
  remove_coverage(request.id(), *program.mutable_restore_plan());
  withdraw_orders(program, state);
}

SwitchingResult describe_start(const wire::RestoreRequest& request, const SwitchingContext& context,
                               const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  const std::string& refusal = program.restore_plan().omission_message();
  const std::string omission =
      refusal.empty() || program.id() != request.program_id() ? "" : " Not restored: " + refusal;
  if (program.id() != request.program_id() || !is_running(program)) {
    return make_acceptance("Restore started. It has closed a breaker, and has since ended." +
                           omission);
  }
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  const std::size_t unavailable_count = feeders.all.size() - feeders.available.size();
  IslandContexts contexts(context, state);
  return make_acceptance(fmt::format(
      "Restore started{}. Feeders closed: {}, with {:.1f} MW. {} Headroom: {:.1f} MW.{}",
      program.has_requested_mw() ? fmt::format(" for up to {:g} MW", program.requested_mw()) : "",
      program.switched_count(), program.switched_mw(),
      feeders.all.empty()
          ? "No other is left to close."
          : fmt::format(
                "Still open: {}{}.", feeders.all.size(),
                unavailable_count > 0 ? fmt::format(" ({} unavailable)", unavailable_count) : ""),
      get_headroom_mw(get_restore_context(contexts, state), state), omission));
}

std::optional<SwitchingResult> describe_countermand(const SwitchingContext& context,
                                                    const wire::SwitchingState& state) {
  IslandContexts contexts(context, state);
  const Interlock log = check_log_complete(get_restore_context(contexts, state), state);
  if (log.is_satisfied) {
    return make_acceptance("A later command ended the restore before it closed a breaker.");
  }
  return log.is_transient ? std::nullopt : std::optional(make_interlock_refusal(log));
}

bool is_settled(const wire::RestoreRequest& request, GridTime now,
                const wire::SwitchingState& state) {
  return now >= to_grid_time(request.received_ns()) + max_report_delay &&
         std::ranges::none_of(state.orders(), [&](const wire::BreakerOrder& order) {
           return std::ranges::count(order.request_ids(), request.id()) > 0;
         });
}

std::optional<SwitchingResult> find_answer(const wire::RestoreRequest& request,
                                           const SwitchingContext& context,
                                           const wire::SwitchingState& state) {
  if (request.phase() == wire::REQUEST_FULFILLED) {
    return describe_start(request, context, state);
  }
  if (request.phase() == wire::REQUEST_WAITING || !is_settled(request, context.now, state)) {
    return std::nullopt;
  }
  if (request.phase() == wire::REQUEST_COUNTERMANDED) {
    return describe_countermand(context, state);
  }
  SwitchingResult refusal = make_refusal(request.refusal_reason(), request.refusal_message());
  for (const std::uint32_t feeder : request.refusal_feeders()) {
    refusal.feeders.push_back(FeederId{feeder});
  }
  return refusal;
}

}  // namespace

SwitchingResult add_request(GridTime issue_time, GridTime now, wire::SwitchingState& state) {
  std::int64_t received_ns = to_nanoseconds(now);
  while (std::ranges::count(state.requests(), received_ns, &wire::RestoreRequest::received_ns) >
         0) {
    ++received_ns;
  }
  state.set_last_request_id(state.last_request_id() + 1);
  wire::RestoreRequest& request = *state.add_requests();
  request.set_id(state.last_request_id());
  request.set_program_id(state.restore().id());
  request.set_received_ns(received_ns);
  request.set_issued_ns(to_nanoseconds(issue_time));
  return {.is_accepted = true, .is_pending = true, .request_time = to_grid_time(received_ns)};
}

void fulfil_request(std::uint64_t id, wire::SwitchingState& state) {
  auto& requests = *state.mutable_requests();
  const auto request = std::ranges::find(requests, id, &wire::RestoreRequest::id);
  if (request == requests.end()) {
    return;
  }
  request->set_phase(wire::REQUEST_FULFILLED);
  if (wire::SwitchingProgram* program = find_program(state, request->program_id())) {
    apply_event(ProgramEvent::accept, *program, state);
    wire::RestorePlan& plan = *program->mutable_restore_plan();
    plan.set_issued_ns(std::max(plan.issued_ns(), request->issued_ns()));
    for (wire::ScopeEntry& entry : *plan.mutable_scope()) {
      if (std::ranges::binary_search(entry.waiting_request_ids(), id)) {
        entry.set_issued_ns(std::max(entry.issued_ns(), request->issued_ns()));
      }
    }
    remove_coverage(id, plan);
  }
}

void expire_requests(const SwitchingContext& context, wire::SwitchingState& state) {
  for (wire::RestoreRequest& request : *state.mutable_requests()) {
    if (request.phase() == wire::REQUEST_WAITING &&
        context.now - to_grid_time(request.received_ns()) >= restore_start_timeout) {
      expire_request(request, context, state);
    }
  }
}

void end_restore(ProgramEvent event, std::string_view stop_reason, const SwitchingContext& context,
                 wire::SwitchingState& state) {
  if (!is_running(state.restore())) {
    return;
  }
  apply_event(event, *state.mutable_restore(), state, stop_reason);
  if (list_waiting_requests(state).empty()) {
    return;
  }
  const std::optional<SwitchingResult> refusal =
      is_countermand(state.restore().status(), stop_reason)
          ? std::nullopt
          : std::optional(refuse_ended_restore(context, state));
  for (wire::RestoreRequest& request : *state.mutable_requests()) {
    if (request.phase() == wire::REQUEST_WAITING && refusal) {
      fail_request(*refusal, request);
    } else if (request.phase() == wire::REQUEST_WAITING) {
      request.set_phase(wire::REQUEST_COUNTERMANDED);
    }
  }
}

std::vector<RequestAnswer> answer_requests(const SwitchingContext& context,
                                           wire::SwitchingState& state) {
  std::vector<RequestAnswer> answers;
  for (const wire::RestoreRequest& request : state.requests()) {
    if (std::optional<SwitchingResult> result = find_answer(request, context, state)) {
      result->request_time = to_grid_time(request.received_ns());
      answers.push_back({request.id(), request.program_id(), std::move(*result)});
    }
  }
  erase_elements_if(*state.mutable_requests(), [&](const wire::RestoreRequest& request) {
    return std::ranges::count(answers, request.id(), &RequestAnswer::request_id) > 0;
  });
  return answers;
}

}  // namespace zomara

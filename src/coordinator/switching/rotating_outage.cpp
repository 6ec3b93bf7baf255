#include "coordinator/switching/rotating_outage.hpp"

#include <algorithm>
#include <limits>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/exclusion.hpp"
#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/held_openings.hpp"
#include "coordinator/switching/intent.hpp"
#include "coordinator/switching/opening_steps.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/outage_group.hpp"
#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/switching/restore_steps.hpp"

namespace zomara {
namespace {

/// Between attempts to close a breaker whose orders were lost. It allows two within
/// `program_idle_timeout`.
constexpr Duration closing_retry_interval = program_idle_timeout / 3;

/// How the open feeders differ from the group.
struct OutageProgress {
  std::vector<FeederId> incoming_feeders;  ///< In the group, and closed.
  double incoming_mw = 0;                  ///< It includes breakers whose result is unknown.
  std::vector<FeederId> outgoing_feeders;  ///< Held and outside the group, longest off first.
  double outgoing_mw = 0;
  double held_mw = 0;
};

/// Feeders to switch now, or why none is. With neither, there is nothing to do.
struct OutageStep {
  std::optional<ProgramWait> wait;
  std::vector<FeederId> feeders;
  bool is_close = false;
};

OutageProgress get_progress(const SwitchingContext& context, const wire::SwitchingState& state) {
  const wire::OutagePlan& plan = state.rotating_outage().outage_plan();
  OutageProgress progress;
  for (const std::uint32_t index : plan.group()) {
    if (const FeederId feeder{index}; find_held_opening(plan, feeder) == nullptr) {
      progress.incoming_mw += context[feeder].load_mw;
      if (!has_unresolved_order(feeder, state)) {
        progress.incoming_feeders.push_back(feeder);
      }
    }
  }
  const std::set<std::uint32_t> group(plan.group().begin(), plan.group().end());
  for (const wire::HeldOpening& opening : plan.held_openings()) {
    progress.held_mw += opening.target().load_mw();
    if (!group.contains(opening.target().feeder())) {
      progress.outgoing_feeders.push_back(FeederId{opening.target().feeder()});
      progress.outgoing_mw += opening.target().load_mw();
    }
  }
  std::ranges::stable_sort(progress.outgoing_feeders, {}, [&](FeederId feeder) {
    return find_held_opening(plan, feeder)->opened_ns();
  });
  return progress;
}

std::optional<ProgramWait> find_interlock_wait(const SwitchingContext& context,
                                               const wire::SwitchingState& state,
                                               const std::vector<FeederId>& feeders = {}) {
  const std::optional<Interlock> failed = find_failed_interlock(context, state, feeders);
  return failed ? std::optional(make_interlock_wait(*failed)) : std::nullopt;
}

/// Returns the incoming feeders that leave the largest unit covered. While earlier groups cannot
/// be closed, it also keeps the open load to about two groups.
std::vector<FeederId> limit_incoming_feeders(const OutageProgress& progress, double amount_mw,
                                             const SwitchingContext& context) {
  double margin_mw = get_coverage_margin_mw(context);
  double held_mw = progress.held_mw;
  const double group_mw = progress.held_mw - progress.outgoing_mw + progress.incoming_mw;
  const double max_held_mw = group_mw + (1 + outage_tolerance_share) * amount_mw;
  std::vector<FeederId> feeders;
  for (const FeederId feeder : progress.incoming_feeders) {
    margin_mw -= context[feeder].load_mw;
    if (margin_mw < 0 || held_mw >= max_held_mw) {
      break;
    }
    held_mw += context[feeder].load_mw;
    feeders.push_back(feeder);
  }
  return feeders;
}

OutageStep select_openings(const std::vector<FeederId>& feeders, const OutageProgress& progress,
                           const SwitchingContext& context, const wire::SwitchingState& state) {
  // No customer is disconnected in exchange for one who could not be reconnected.
  if (progress.held_mw >= (1 - outage_tolerance_share) * state.rotating_outage().requested_mw()) {
    if (auto wait = find_interlock_wait(context, state)) {
      return {std::move(wait)};
    }
  }
  if (auto wait = find_opening_wait(feeders, context, state)) {
    return {std::move(wait)};
  }
  return {.feeders = select_opening_step(feeders, context, state)};
}

/// Only the log shows that its order, and not a trip or a crew, opened the breaker.
bool is_closable(FeederId feeder, const SwitchingContext& context,
                 const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.rotating_outage();
  return is_held(feeder, context[feeder].breaker, state) &&
         context[feeder].cause == wire::CAUSE_OPERATOR &&
         find_exclusion(feeder, context, state, program.id()) == RestoreExclusion::none &&
         !has_failed(program, feeder);
}

OutageStep select_closings(const OutageProgress& progress, const SwitchingContext& context,
                           const wire::SwitchingState& state) {
  std::vector<FeederId> feeders = progress.outgoing_feeders;
  std::erase_if(feeders, [&](FeederId feeder) { return !is_closable(feeder, context, state); });
  if (feeders.empty()) {
    return {
        ProgramWait{"feeders_unavailable",
                    "These feeders are due to close, but are tagged, unreachable or stuck, or the "
                    "log lacks the cause of their opening.",
                    progress.outgoing_feeders}};
  }
  if (std::vector<FeederId> unseen = list_unseen_closings(context, state); !unseen.empty()) {
    return {ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker.",
                        std::move(unseen)}};
  }
  // Until the whole group is open, only the load beyond the group's is closed.
  const double max_mw = progress.incoming_mw > 0 ? progress.outgoing_mw - progress.incoming_mw
                                                 : std::numeric_limits<double>::infinity();
  feeders = limit_closing_step(feeders, max_mw, context, state);
  if (feeders.empty()) {
    return {};
  }
  std::optional<ProgramWait> wait = find_interlock_wait(context, state, feeders);
  wait = wait ? wait : find_closing_wait(feeders, context, state);
  return wait ? OutageStep{std::move(wait)}
              : OutageStep{.feeders = std::move(feeders), .is_close = true};
}

OutageStep select_step(const SwitchingContext& context, const wire::SwitchingState& state) {
  const OutageProgress progress = get_progress(context, state);
  if (progress.incoming_mw == 0 && progress.outgoing_feeders.empty()) {
    return {};
  }
  if (is_running(state.restore()) || is_running(state.manual_shed())) {
    return {ProgramWait{"other_program", "Waiting for the restore or manual shed to end."}};
  }
  if (is_incident_in_progress(context)) {
    return {ProgramWait{"incident", "Waiting for automatic shedding to end."}};
  }
  const std::vector<FeederId> openable =
      limit_incoming_feeders(progress, state.rotating_outage().requested_mw(), context);
  if (!openable.empty()) {
    return select_openings(openable, progress, context, state);
  }
  if (!progress.outgoing_feeders.empty()) {
    if (OutageStep step = select_closings(progress, context, state); step.wait || step.is_close) {
      return step;
    }
  }
  if (progress.incoming_feeders.empty()) {
    return {ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker."}};
  }
  return {ProgramWait{
      "largest_unit_uncovered",
      fmt::format("The next opening would leave less load armed than the largest unit's {:.1f} MW.",
                  context.largest_output_mw),
      progress.incoming_feeders}};
}

/// A breaker that its relay reports as stuck waits for the next slot.
void reset_failed_closings(const SwitchingContext& context, wire::SwitchingState& state) {
  if (context.now >= to_grid_time(state.last_step_ns()) + closing_retry_interval) {
    erase_elements_if(
        *state.mutable_rotating_outage()->mutable_failed_feeders(), [&](std::uint32_t index) {
          return context.feeders[index].breaker.is_open && !context.feeders[index].is_stuck;
        });
  }
}

/// After the plan's end, the program completes with its last closing, or stops like any idle one.
void end_expired_outage(const OutageStep& step, const SwitchingContext& context,
                        wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.rotating_outage();
  const wire::OutagePlan& plan = program.outage_plan();
  const bool has_order = std::ranges::any_of(state.orders(), [&](const wire::BreakerOrder& order) {
    return order.program_id() == program.id() && order.phase() != wire::ORDER_OBEYED;
  });
  if (plan.held_openings().empty() && !has_order) {
    end_rotating_outage(ProgramEvent::complete, {}, context.now, state);
  } else if (context.now >
             to_grid_time(std::max({plan.end_ns(), plan.confirmed_ns(), state.last_closing_ns()})) +
                 program_idle_timeout) {
    end_rotating_outage(ProgramEvent::stop, step.wait ? step.wait->reason : "timeout", context.now,
                        state);
  }
}

}  // namespace

double get_coverage_margin_mw(const SwitchingContext& context) {
  double armed_mw = 0;
  for (const FeederId id : context.ranking) {
    if (is_shed_permitted(id, context) && context[id].is_known && context[id].is_relay_reachable) {
      armed_mw += std::max(context[id].load_mw, 0.0);
    }
  }
  return armed_mw - context.largest_output_mw;
}

bool suspend_begun_outage(std::string_view reason, GridTime now, wire::SwitchingState& state) {
  const wire::OutagePlan& plan = state.rotating_outage().outage_plan();
  return is_running(state.rotating_outage()) &&
         (now >= to_grid_time(plan.start_ns()) || !plan.held_openings().empty()) &&
         apply_event(ProgramEvent::suspend, *state.mutable_rotating_outage(), state, reason);
}

void end_rotating_outage(ProgramEvent event, std::string_view stop_reason, GridTime now,
                         wire::SwitchingState& state) {
  if (is_running(state.rotating_outage())) {
    wire::SwitchingProgram& program = *state.mutable_rotating_outage();
    apply_event(event, program, state, stop_reason);
    state.set_outage_release_ns(to_nanoseconds(now));
    wire::OutagePlan& plan = *program.mutable_outage_plan();
    plan.clear_members();
    plan.clear_slot_index();
    plan.clear_group();
    plan.clear_reclosed_feeders();
  }
}

void advance_rotating_outage(const std::vector<wire::BreakerOrder>& obeyed_orders,
                             const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.rotating_outage())) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_rotating_outage();
  wire::OutagePlan& plan = *program.mutable_outage_plan();
  update_held_openings(obeyed_orders, context, program);
  if (context.islands.is_divided() && !plan.is_split()) {
    plan.set_split_ns(to_nanoseconds(context.now));
  }
  plan.set_is_split(context.islands.is_divided());
  const GridTime issue_time = to_grid_time(plan.confirmed_ns() - plan.confirmation_delay_ns());
  if (const std::string_view reason = find_later_disturbance(plan, issue_time, context);
      !reason.empty()) {
    apply_event(ProgramEvent::suspend, program, state, reason);
  } else if (context.islands.is_divided()) {
    suspend_begun_outage("split", context.now, state);  // Its amount is that of the whole grid.
  }
  if (context.now >= to_grid_time(plan.end_ns()) && plan.has_slot_index()) {
    withdraw_orders(program, state);  // A retry of an opening must not outlast the plan.
  }
  if (program.status() == wire::PROGRAM_SUSPENDED && context.now >= to_grid_time(plan.end_ns())) {
    end_rotating_outage(ProgramEvent::stop, std::string(program.stop_reason()), context.now, state);
  }
}

std::optional<ProgramWait> find_rotating_outage_wait(const SwitchingContext& context,
                                                     const wire::SwitchingState& state) {
  return state.rotating_outage().status() == wire::PROGRAM_RUNNING
             ? select_step(context, state).wait
             : std::nullopt;
}

bool is_outage_stalled(GridTime now, const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.rotating_outage();
  const wire::OutagePlan& plan = program.outage_plan();
  if (program.status() != wire::PROGRAM_RUNNING || !plan.has_slot_index() || has_step(state)) {
    return false;
  }
  GridTime progress_time =
      std::max(get_slot_start(plan, plan.slot_index()),
               to_grid_time(std::max(plan.confirmed_ns(), state.last_closing_ns())));
  double held_mw = 0;
  for (const wire::HeldOpening& opening : plan.held_openings()) {
    progress_time = std::max(progress_time, to_grid_time(opening.opened_ns()));
    held_mw += opening.target().load_mw();
  }
  const bool has_reached_group = plan.held_openings_size() == plan.group_size() &&
                                 std::ranges::all_of(plan.group(), [&](std::uint32_t index) {
                                   return find_held_opening(plan, FeederId{index}) != nullptr;
                                 });
  return now > progress_time + program_idle_timeout &&
         (!has_reached_group || held_mw < (1 - outage_tolerance_share) * program.requested_mw());
}

void plan_rotating_outage_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (state.rotating_outage().status() != wire::PROGRAM_RUNNING || has_step(state)) {
    return;
  }
  update_outage_group(context, state);
  reset_failed_closings(context, state);
  wire::SwitchingProgram& program = *state.mutable_rotating_outage();
  const OutageStep step = select_step(context, state);
  if (context.now >= to_grid_time(program.outage_plan().end_ns())) {
    end_expired_outage(step, context, state);
  }
  if (!is_running(program) || step.feeders.empty()) {
    return;
  }
  extend_deadline(context.now, program);
  if (step.is_close) {
    start_closing_step({.program_id = program.id(), .feeders = step.feeders}, context, state);
  } else {
    start_opening_step(program.id(), step.feeders, context, state);
  }
}

}  // namespace zomara

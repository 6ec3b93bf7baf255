#include "coordinator/switching/manual_shed.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include <fmt/core.h>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/intent.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/repeated_field.hpp"
#include "coordinator/switching/shed_selection.hpp"

namespace zomara {
namespace {

/// During commissioning, a shed proves the trip circuit of the only armed feeder, whatever its
/// load.
bool is_trip_test(const SwitchingContext& context) {
  const auto is_armed = [&](FeederId id) {
    return (*context.grid)[id].is_sheddable && !context[id].is_shadowed;
  };
  const auto first = std::ranges::find_if(context.ranking, is_armed);
  return first != context.ranking.end() && std::none_of(first + 1, context.ranking.end(), is_armed);
}

std::set<FeederId> list_named_feeders(const wire::SwitchingProgram& program) {
  std::set<FeederId> feeders;
  for (const wire::SwitchTarget& target : program.shed_plan().named_targets()) {
    feeders.insert(FeederId{target.feeder()});
  }
  return feeders;
}

/// Returns the targets of the orders of `program` in `phase`.
std::vector<wire::SwitchTarget> list_targets(wire::OrderPhase phase,
                                             const wire::SwitchingProgram& program,
                                             const wire::SwitchingState& state) {
  std::vector<wire::SwitchTarget> targets;
  for (const wire::BreakerOrder& order : state.orders()) {
    if (order.program_id() == program.id() && order.phase() == phase) {
      targets.push_back(order.target());
    }
  }
  return targets;
}

template <typename Targets>
double sum_load_mw(const Targets& targets) {
  double total_mw = 0;
  for (const wire::SwitchTarget& target : targets) {
    total_mw += target.load_mw();
  }
  return total_mw;
}

double sum_unnamed_load_mw(std::vector<wire::SwitchTarget> targets,
                           const std::set<FeederId>& named) {
  std::erase_if(targets,
                [&](const auto& target) { return named.contains(FeederId{target.feeder()}); });
  return sum_load_mw(targets);
}

/// Less than this is the rounding of sums of loads.
constexpr double min_remaining_mw = 1e-6;

/// What a manual shed has left to do.
struct ShedProgress {
  /// In rank order. A breaker that has not been read since its order expired counts as open.
  double remaining_mw = 0;
  bool has_unread_order = false;
  bool has_unreachable_feeder = false;  ///< That it could otherwise open.
  bool awaits_named_feeder = false;     ///< Its relay is unreachable.
  std::vector<FeederId>
      candidates;  ///< The unnamed feeders that can be opened now, cheapest first.
  std::vector<FeederId>
      feeders;  ///< The named feeders and first candidates that would complete it.
};

ShedProgress get_progress(const wire::SwitchingProgram& program, const SwitchingContext& context,
                          const wire::SwitchingState& state) {
  const std::vector<wire::SwitchTarget> unread = list_targets(wire::ORDER_EXPIRED, program, state);
  const std::set<FeederId> named = list_named_feeders(program);
  ShedProgress progress{.remaining_mw = program.requested_mw() - program.switched_mw() -
                                        sum_load_mw(program.shed_plan().named_targets()) -
                                        sum_unnamed_load_mw(unread, named),
                        .has_unread_order = !unread.empty()};
  const bool is_test = is_trip_test(context);
  for (const FeederId id : context.ranking) {
    const SwitchingFeeder& feeder = context[id];
    progress.has_unread_order |= named.contains(id) && has_unseen_closing(id, context, state);
    if (!is_shed_permitted(id, context) ||
        (feeder.load_mw <= 0 && !is_test && !named.contains(id)) || has_failed(program, id) ||
        std::ranges::count(unread, to_index(id), &wire::SwitchTarget::feeder) > 0) {
      continue;
    }
    if (feeder.is_known && feeder.is_relay_reachable) {
      (named.contains(id) ? progress.feeders : progress.candidates).push_back(id);
    } else {
      progress.has_unreachable_feeder = true;
      progress.awaits_named_feeder |= named.contains(id);
    }
  }
  double remaining_mw = progress.remaining_mw;
  for (const FeederId feeder : progress.candidates) {
    // The relays' own rule: a feeder opens if the amount covers half of it. Any request opens one.
    const bool is_first = progress.feeders.empty() && program.switched_count() == 0 &&
                          unread.empty() && remaining_mw > min_remaining_mw;
    if (!is_first && context[feeder].load_mw / 2 > remaining_mw) {
      break;
    }
    remaining_mw -= context[feeder].load_mw;
    progress.feeders.push_back(feeder);
  }
  return progress;
}

/// Returns the shed that a new request adds to. If a restore has suspended the running one, the
/// request countermands that restore, whose answer decides on the rest of the suspended shed.
wire::SwitchingProgram select_program(const ManualShedCommand& command,
                                      const std::string& operator_name,
                                      const SwitchingContext& context,
                                      const wire::SwitchingState& state) {
  const wire::SwitchingProgram& current = state.manual_shed();
  if (is_running(current) && (command.precedes_restore || !is_running(state.restore()))) {
    return current;
  }
  wire::SwitchingProgram program = make_program(operator_name, context.now, state);
  wire::ShedPlan& plan = *program.mutable_shed_plan();
  if (is_running(current)) {
    plan.set_deferred_mw(
        std::max(0.0, get_progress(current, context, state).remaining_mw +
                          current.shed_plan().deferred_mw() -
                          sum_unnamed_load_mw(list_targets(wire::ORDER_WITHDRAWN, current, state),
                                              list_named_feeders(current))));
    *plan.mutable_deferred_targets() = current.shed_plan().deferred_targets();
    plan.mutable_deferred_targets()->MergeFrom(current.shed_plan().named_targets());
    plan.set_deferring_restore_id(state.restore().id());
  }
  return program;
}

/// A feeder is named only once, so `requested_mw` includes its load only once.
template <typename Targets>
void add_named_targets(const Targets& targets, wire::SwitchingProgram& program) {
  std::set<FeederId> named = list_named_feeders(program);
  for (const wire::SwitchTarget& target : targets) {
    if (named.insert(FeederId{target.feeder()}).second) {
      *program.mutable_shed_plan()->add_named_targets() = target;
      program.set_requested_mw(program.requested_mw() + target.load_mw());
    }
  }
}

void add_deferred_load(wire::SwitchingProgram& program) {
  wire::ShedPlan& plan = *program.mutable_shed_plan();
  program.set_requested_mw(program.requested_mw() + plan.deferred_mw());
  plan.clear_deferred_mw();
  add_named_targets(std::exchange(*plan.mutable_deferred_targets(), {}), program);
}

/// No other feeder replaces a named one, whoever has opened it.
void remove_opened_targets(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  erase_elements_if(
      *program.mutable_shed_plan()->mutable_named_targets(), [&](const wire::SwitchTarget& target) {
        const FeederId feeder{target.feeder()};
        const BreakerState& breaker = context[feeder].breaker;
        // A target that was open when it was named has an equal count, and can still close.
        const bool has_opened = breaker.operation_count > target.operation_count() ||
                                breaker == BreakerState{target.operation_count(), true};
        if (!has_opened || has_unseen_closing(feeder, context, state)) {
          return false;
        }
        program.set_requested_mw(program.requested_mw() - target.load_mw());
        return true;
      });
}

void record_opening(const wire::SwitchTarget& target, const SwitchingContext& context,
                    wire::SwitchingProgram& program) {
  const wire::OpeningCause cause = context.feeders[target.feeder()].cause;
  if (cause != wire::CAUSE_ADAPTIVE && cause != wire::CAUSE_FALLBACK) {
    count_operation(target, program);  // Otherwise its load belongs to the automatic cut.
    if (std::ranges::count(program.shed_plan().named_targets(), target.feeder(),
                           &wire::SwitchTarget::feeder) > 0) {
      program.set_requested_mw(program.requested_mw() +
                               target.load_mw());  // In place of its earlier load.
    }
    erase_elements_if(*program.mutable_failed_feeders(),
                      [&](std::uint32_t feeder) { return feeder == target.feeder(); });
  }
}

/// An accepted restore ends what was requested before it, and a refused one leaves it as it was.
void apply_restore_answers(const std::vector<RequestAnswer>& answers, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  wire::ShedPlan& plan = *program.mutable_shed_plan();
  for (const RequestAnswer& answer : answers) {
    if (answer.result.is_accepted && answer.request_id > plan.last_request_id()) {
      apply_event(ProgramEvent::stop, program, state, "restore");
    } else if (answer.result.is_accepted && answer.program_id == plan.deferring_restore_id()) {
      plan.clear_deferred_mw();
      plan.clear_deferred_targets();
    }
  }
  if (is_running(program) && std::ranges::count(state.requests(), plan.deferring_restore_id(),
                                                &wire::RestoreRequest::program_id) == 0) {
    add_deferred_load(program);
  }
  // The answer can wait indefinitely for an unreachable substation.
  if (!is_running(state.restore())) {
    apply_event(ProgramEvent::resume, program, state);
  }
}

SwitchingResult add_ranked_load(double mw, const SwitchingContext& context,
                                const wire::SwitchingState& state,
                                wire::SwitchingProgram& program) {
  const ShedProgress progress = get_progress(program, context, state);
  const double available_mw = sum_connected_load_mw(progress.candidates, context) -
                              progress.remaining_mw - program.shed_plan().deferred_mw();
  if (mw > available_mw && (progress.candidates.empty() || !is_trip_test(context))) {
    return refuse_amount(mw, available_mw);
  }
  program.set_requested_mw(program.requested_mw() + mw);
  return make_acceptance(fmt::format("Shedding {:g} MW in rank order.", mw));
}

SwitchingResult add_named_load(const ManualShedCommand& command, const SwitchingContext& context,
                               wire::SwitchingState& state, wire::SwitchingProgram& program) {
  SwitchingResult result =
      select_named_feeders(command, list_named_feeders(program), context, state);
  if (result.is_accepted) {
    std::vector<wire::SwitchTarget> targets =
        transfer_openings(result.feeders, program.id(), context.now, state);
    for (const FeederId feeder : result.feeders) {
      targets.push_back(make_target(feeder, context));
    }
    add_named_targets(targets, program);
    erase_elements_if(*program.mutable_failed_feeders(), [&](std::uint32_t feeder) {
      return std::ranges::count(result.feeders, FeederId{feeder}) > 0;
    });
    result.feeders.clear();
  }
  return result;
}

}  // namespace

SwitchingResult start_manual_shed(const ManualShedCommand& command,
                                  const std::string& operator_name, const SwitchingContext& context,
                                  wire::SwitchingState& state) {
  wire::SwitchingProgram program = select_program(command, operator_name, context, state);
  SwitchingResult result = command.has_selection()
                               ? add_named_load(command, context, state, program)
                               : add_ranked_load(command.mw, context, state, program);
  if (!result.is_accepted) {
    return result;
  }
  state.set_last_request_id(state.last_request_id() + 1);
  program.mutable_shed_plan()->set_last_request_id(
      command.precedes_restore ? state.restore().id() - 1 : state.last_request_id());
  extend_deadline(context.now, program);
  apply_event(
      program.status() == wire::PROGRAM_STARTING ? ProgramEvent::accept : ProgramEvent::resume,
      program, state);
  if (command.precedes_restore) {
    apply_event(ProgramEvent::suspend, program, state);
    result.message += " A restore that was issued later ends this shed if it is accepted.";
  } else {
    end_restore(ProgramEvent::stop, "manual_shed", context, state);
  }
  *state.mutable_manual_shed() = std::move(program);
  return result;
}

SwitchingResult preview_manual_shed(const ManualShedCommand& command,
                                    const SwitchingContext& context, wire::SwitchingState state) {
  SwitchingResult result = start_manual_shed(command, {}, context, state);
  if (result.is_accepted) {
    wire::SwitchingProgram& program = *state.mutable_manual_shed();
    add_deferred_load(program);
    result.feeders = get_progress(program, context, state).feeders;
  }
  return result;
}

std::optional<SwitchingResult> find_preview_refusal(const ManualShedCommand& command,
                                                    const SwitchingContext& context,
                                                    const wire::SwitchingState& state) {
  if (!command.previewed_feeders) {
    return std::nullopt;
  }
  std::vector<FeederId> added_feeders = preview_manual_shed(command, context, state).feeders;
  const std::size_t retained_count = std::erase_if(added_feeders, [&](FeederId feeder) {
    return std::ranges::binary_search(*command.previewed_feeders, feeder);
  });
  // A running shed opens previewed feeders in the meantime, so those are not missing.
  const bool retains_all = retained_count == command.previewed_feeders->size() ||
                           (is_running(state.manual_shed()) && retained_count > 0);
  if (added_feeders.size() <= (retains_all ? 1U : 0U)) {
    return std::nullopt;
  }
  return make_refusal(
      "preview_changed",
      fmt::format(
          "Feeders that would open now and were not in the preview: {}. Preview the shed again.",
          added_feeders.size()));
}

void advance_manual_shed(const std::vector<wire::BreakerOrder>& obeyed_orders,
                         const std::vector<RequestAnswer>& answers, const SwitchingContext& context,
                         wire::SwitchingState& state) {
  for (const wire::BreakerOrder& order : obeyed_orders) {
    if (!order.is_close() && order.program_id() == state.manual_shed().id()) {
      record_opening(order.target(), context, *state.mutable_manual_shed());
    }
  }
  if (is_running(state.manual_shed())) {
    apply_restore_answers(answers, state);
    remove_opened_targets(context, state);
  }
  if (has_timed_out(state.manual_shed(), context.now)) {
    apply_event(ProgramEvent::stop, *state.mutable_manual_shed(), state, "timeout");
  }
}

std::optional<ProgramWait> find_manual_shed_wait(const SwitchingContext& context,
                                                 const wire::SwitchingState& state) {
  if (is_incident_in_progress(context)) {
    return ProgramWait{"incident", "Waiting for automatic shedding to end."};
  }
  const wire::SwitchingProgram& program = state.manual_shed();
  const ShedProgress progress = get_progress(program, context, state);
  const std::vector<FeederId>& feeders = progress.feeders;
  if (program.status() == wire::PROGRAM_SUSPENDED ||
      (feeders.empty() && (program.shed_plan().deferred_mw() > 0 ||
                           !program.shed_plan().deferred_targets().empty()))) {
    return ProgramWait{"restore", "Waiting for the outcome of a restore."};
  }
  if (feeders.empty() && progress.has_unread_order) {
    return ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker."};
  }
  const bool awaits_ranked_feeder = progress.remaining_mw > min_remaining_mw &&
                                    progress.candidates.empty() && progress.has_unreachable_feeder;
  if (feeders.empty() && (awaits_ranked_feeder || progress.awaits_named_feeder)) {
    return ProgramWait{"feeders_unavailable",
                       "Waiting for the remaining feeders' relays to return."};
  }
  return feeders.empty() ? std::nullopt : find_opening_wait(feeders, context, state);
}

void plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.manual_shed()) || has_step(state) ||
      find_manual_shed_wait(context, state)) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  const ShedProgress progress = get_progress(program, context, state);
  if (!progress.feeders.empty()) {
    start_opening_step(program.id(), select_opening_step(progress.feeders, context, state), context,
                       state);
  } else if (progress.candidates.empty() && progress.remaining_mw > min_remaining_mw) {
    apply_event(ProgramEvent::stop, program, state, "insufficient_load");
  } else if (!program.shed_plan().named_targets().empty()) {
    apply_event(ProgramEvent::stop, program, state, "feeders_unavailable");
  } else {
    apply_event(ProgramEvent::complete, program, state);
  }
}

}  // namespace zomara

#include "coordinator/switching/manual_shed.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/executor.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/repeated_field.hpp"

namespace zomara {
namespace {

/// A step's largest share of the connected load.
constexpr double max_step_share = 0.01;

/// Long enough for `SwitchingContext::rocof_hz_per_s` to show the previous step in full.
constexpr Duration step_interval = 700ms;

/// Governors arrest a rise of frequency within about 4 s, over which its rate falls to zero. The
/// rise is therefore at most the initial rate for half of that time.
constexpr double rise_duration_s = 2;

/// The share of the steady band's upper half that steps may use. The rest is for substations'
/// swings and for changes of load.
constexpr double usable_band_share = 0.75;

/// During commissioning, a shed proves the trip circuit of the only armed feeder, whatever its
/// load.
bool is_trip_test(const SwitchingContext& context) {
  const auto is_armed = [&](FeederId id) {
    return (*context.grid)[id].is_sheddable && !context[id].is_shadowed;
  };
  const auto first = std::ranges::find_if(context.ranking, is_armed);
  return first != context.ranking.end() && std::none_of(first + 1, context.ranking.end(), is_armed);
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

double sum_load_mw(const std::vector<wire::SwitchTarget>& targets) {
  double total_mw = 0;
  for (const wire::SwitchTarget& target : targets) {
    total_mw += target.load_mw();
  }
  return total_mw;
}

/// What a manual shed has left to do.
struct ShedProgress {
  /// A breaker that has not been read since its order expired counts as open.
  double remaining_mw = 0;
  bool has_unread_order = false;
  bool has_unreachable_feeder = false;  ///< That it could otherwise open.
  std::vector<FeederId> candidates;     ///< The feeders that can be opened now, cheapest first.
  std::vector<FeederId> feeders;        ///< The first candidates, which would complete it.
};

ShedProgress get_progress(const wire::SwitchingProgram& program, const SwitchingContext& context,
                          const wire::SwitchingState& state) {
  const std::vector<wire::SwitchTarget> unread = list_targets(wire::ORDER_EXPIRED, program, state);
  ShedProgress progress{
      .remaining_mw = program.requested_mw() - program.switched_mw() - sum_load_mw(unread),
      .has_unread_order = !unread.empty()};
  const bool is_test = is_trip_test(context);
  for (const FeederId id : context.ranking) {
    const SwitchingFeeder& feeder = context[id];
    if (!(*context.grid)[id].is_sheddable || feeder.is_blocked || feeder.is_blocked_at_relay ||
        feeder.breaker.is_open || (feeder.load_mw <= 0 && !is_test) || has_failed(program, id) ||
        std::ranges::count(unread, to_index(id), &wire::SwitchTarget::feeder) > 0) {
      continue;
    }
    if (feeder.is_known && feeder.is_relay_reachable) {
      progress.candidates.push_back(id);
    } else {
      progress.has_unreachable_feeder = true;
    }
  }
  double remaining_mw = progress.remaining_mw;
  for (const FeederId feeder : progress.candidates) {
    // The relays' own rule: a feeder opens if the amount covers half of it. Any request opens one.
    const bool is_first =
        progress.feeders.empty() && program.switched_count() == 0 && unread.empty();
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
wire::SwitchingProgram select_program(const std::string& operator_name,
                                      const SwitchingContext& context,
                                      const wire::SwitchingState& state) {
  const wire::SwitchingProgram& current = state.manual_shed();
  if (is_running(current) && !is_running(state.restore())) {
    return current;
  }
  wire::SwitchingProgram program = make_program(operator_name, context.now, state);
  wire::ShedPlan& plan = *program.mutable_shed_plan();
  if (is_running(current)) {
    plan.set_deferred_mw(
        std::max(0.0, get_progress(current, context, state).remaining_mw +
                          current.shed_plan().deferred_mw() -
                          sum_load_mw(list_targets(wire::ORDER_WITHDRAWN, current, state))));
    plan.set_deferring_restore_id(state.restore().id());
  }
  return program;
}

void record_opening(const wire::SwitchTarget& target, const SwitchingContext& context,
                    wire::SwitchingProgram& program) {
  const wire::OpeningCause cause = context.feeders[target.feeder()].cause;
  if (cause != wire::CAUSE_ADAPTIVE && cause != wire::CAUSE_FALLBACK) {
    count_operation(target, program);  // Otherwise its load belongs to the automatic cut.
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
    }
  }
  if (is_running(program) && std::ranges::count(state.requests(), plan.deferring_restore_id(),
                                                &wire::RestoreRequest::program_id) == 0) {
    program.set_requested_mw(program.requested_mw() + plan.deferred_mw());
    plan.clear_deferred_mw();
  }
  // The answer can wait indefinitely for an unreachable substation.
  if (!is_running(state.restore())) {
    apply_event(ProgramEvent::resume, program, state);
  }
}

/// Returns the longest prefix of `feeders` that the swing equation keeps inside the steady band. A
/// feeder too large for that opens alone, once frequency is near nominal.
std::vector<FeederId> select_step(const std::vector<FeederId>& feeders,
                                  const SwitchingContext& context) {
  const SystemOptions& options = context.options;
  const double band_hz = options.steady_maximum_hz - options.nominal_hz;
  const double expected_deviation_hz = context.frequency_hz - options.nominal_hz +
                                       std::max(context.rocof_hz_per_s, 0.0) * rise_duration_s;
  const double mw_per_hz = 2 * context.kinetic_energy_mw_s / options.nominal_hz / rise_duration_s;
  const double limit_mw =
      std::min((usable_band_share * band_hz - expected_deviation_hz) * mw_per_hz,
               max_step_share * sum_connected_load_mw(context.ranking, context));
  const bool is_near_nominal = expected_deviation_hz <= (1 - usable_band_share) * band_hz;
  double step_mw = 0;
  std::vector<FeederId> step;
  for (const FeederId feeder : feeders) {
    step_mw += context[feeder].load_mw;
    if (step_mw > limit_mw && !(step.empty() && is_near_nominal)) {
      break;
    }
    step.push_back(feeder);
  }
  return step;
}

}  // namespace

double sum_connected_load_mw(const std::vector<FeederId>& feeders,
                             const SwitchingContext& context) {
  double total_mw = 0;
  for (const FeederId feeder : feeders) {
    total_mw += context[feeder].breaker.is_open ? 0 : context[feeder].load_mw;
  }
  return total_mw;
}

SwitchingResult start_manual_shed(const ManualShedCommand& command,
                                  const std::string& operator_name, const SwitchingContext& context,
                                  wire::SwitchingState& state) {
  wire::SwitchingProgram program = select_program(operator_name, context, state);
  const ShedProgress progress = get_progress(program, context, state);
  const double available_mw = sum_connected_load_mw(progress.candidates, context) -
                              progress.remaining_mw - program.shed_plan().deferred_mw();
  if (command.mw > available_mw && (progress.candidates.empty() || !is_trip_test(context))) {
    return make_refusal(
        "insufficient_load",
        fmt::format("The amount of {:g} MW exceeds the {:.1f} MW that can be shed now.", command.mw,
                    available_mw));
  }
  program.set_requested_mw(program.requested_mw() + command.mw);
  state.set_last_request_id(state.last_request_id() + 1);
  program.mutable_shed_plan()->set_last_request_id(state.last_request_id());
  extend_deadline(context.now, program);
  apply_event(
      program.status() == wire::PROGRAM_STARTING ? ProgramEvent::accept : ProgramEvent::resume,
      program, state);
  *state.mutable_manual_shed() = std::move(program);
  end_restore(ProgramEvent::stop, "manual_shed", context, state);
  return make_acceptance(fmt::format("Shedding {:g} MW in rank order.", command.mw));
}

SwitchingResult preview_manual_shed(const ManualShedCommand& command,
                                    const SwitchingContext& context, wire::SwitchingState state) {
  SwitchingResult result = start_manual_shed(command, {}, context, state);
  if (result.is_accepted) {
    wire::SwitchingProgram& program = *state.mutable_manual_shed();
    program.set_requested_mw(program.requested_mw() + program.shed_plan().deferred_mw());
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
      (feeders.empty() && program.shed_plan().deferred_mw() > 0)) {
    return ProgramWait{"restore", "Waiting for the outcome of a restore."};
  }
  if (!context.steady_since) {
    return ProgramWait{"no_frequency", "Waiting for a frequency measurement."};
  }
  if (feeders.empty() && progress.has_unread_order) {
    return ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker."};
  }
  if (progress.remaining_mw > 0 && progress.candidates.empty() && progress.has_unreachable_feeder) {
    return ProgramWait{"feeders_unavailable",
                       "Waiting for the remaining feeders' relays to return."};
  }
  if (!feeders.empty() && select_step(feeders, context).empty()) {
    return ProgramWait{"frequency",
                       fmt::format("Waiting for generation to follow: the next step could raise "
                                   "frequency from {:.3f} to over {:g} Hz.",
                                   context.frequency_hz, context.options.steady_maximum_hz)};
  }
  if (!feeders.empty() && context.now < to_grid_time(state.last_step_ns()) + step_interval) {
    return ProgramWait{"step_interval", "Waiting to measure the effect of the last step."};
  }
  return std::nullopt;
}

void plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (!is_running(state.manual_shed()) || has_step(state) ||
      find_manual_shed_wait(context, state)) {
    return;
  }
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  const ShedProgress progress = get_progress(program, context, state);
  if (progress.candidates.empty() && program.requested_mw() > program.switched_mw()) {
    apply_event(ProgramEvent::stop, program, state, "insufficient_load");
  } else if (progress.feeders.empty()) {
    apply_event(ProgramEvent::complete, program, state);
  } else {
    start_opening_step(program.id(), select_step(progress.feeders, context), context, state);
  }
}

}  // namespace zomara

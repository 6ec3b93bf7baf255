#include "switching/restore.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <set>

#include <fmt/core.h>

#include "switching/annotations.hpp"
#include "switching/program.hpp"

namespace zomara {
namespace {

/// From the end of one step to the next, so that relays do not see two steps as one loss.
constexpr Duration step_interval = 1s;

/// From the last opening to a closing, so that motors' residual voltage has decayed.
constexpr Duration reclose_dead_time = 5s;

/// A restore must start within 15 s, and passing 46 stuck breakers in order takes longer. After
/// this time without a closing, it therefore leaves the order until one breaker closes.
constexpr Duration start_timeout = 4s;

/// For how long after its last closing a restore retries unreachable relays and stuck breakers.
constexpr Duration retry_duration = 20s;

RestoreExclusion find_exclusion(FeederId id, const SwitchingContext& context,
                                const wire::SwitchingState& state) {
  const SwitchingFeeder& feeder = context[id];
  if (find_tag(state, id) != nullptr) {
    return RestoreExclusion::tagged;
  }
  if (feeder.cause == wire::CAUSE_EXTERNAL || !(*context.grid)[id].is_sheddable) {
    return RestoreExclusion::opened_externally;
  }
  if (!feeder.is_known || !feeder.is_relay_reachable) {
    return RestoreExclusion::relay_unreachable;
  }
  return feeder.cause == wire::CAUSE_UNKNOWN ? RestoreExclusion::cause_unknown
                                             : RestoreExclusion::none;
}

std::optional<Interlock> find_failed_interlock(const SwitchingContext& context,
                                               const wire::SwitchingState& state,
                                               const std::vector<FeederId>& candidates) {
  const double next_load_mw = candidates.empty() ? 0 : context[candidates.front()].load_mw;
  for (Interlock& interlock : check_restore_interlocks(context, state, next_load_mw)) {
    if (!interlock.is_satisfied) {
      return std::move(interlock);
    }
  }
  return std::nullopt;
}

/// Fixes the openings that `command` may undo. An unreachable relay's opening is among them, in
/// case the relay returns while the restore runs.
void select_pending(const RestoreCommand& command, const SwitchingContext& context,
                    const wire::SwitchingState& state, wire::SwitchingProgram& program) {
  const std::set<FeederId> named(command.feeders.begin(), command.feeders.end());
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    const bool is_selected =
        named.empty() ? context[feeder].cause != wire::CAUSE_UNKNOWN : named.contains(feeder);
    if (is_selected && exclusion != RestoreExclusion::tagged &&
        exclusion != RestoreExclusion::opened_externally) {
      *program.add_pending() = make_target(feeder, context);
    }
  }
}

bool is_still_open(const wire::SwitchTarget& target, const SwitchingContext& context) {
  return context.feeders[target.feeder()].breaker == BreakerState{target.operation_count(), true};
}

/// Returns the pending feeders that can be closed now, in the order of restoration.
std::vector<FeederId> list_candidates(const wire::SwitchingProgram& program,
                                      const SwitchingContext& context,
                                      const wire::SwitchingState& state) {
  std::vector<bool> is_pending(context.feeders.size());
  for (const wire::SwitchTarget& target : program.pending()) {
    is_pending[target.feeder()] = is_still_open(target, context);
  }
  for (const std::uint32_t feeder : program.failed_feeders()) {
    is_pending[feeder] = false;
  }
  std::vector<FeederId> candidates;
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (is_pending[to_index(feeder)] &&
        (exclusion == RestoreExclusion::none || exclusion == RestoreExclusion::cause_unknown)) {
      candidates.push_back(feeder);
    }
  }
  return candidates;
}

/// Returns a refusal for the first reason that keeps any of `feeders` from being restored by name.
std::optional<SwitchingResult> check_named_feeders(const std::vector<FeederId>& feeders,
                                                   const SwitchingContext& context,
                                                   const wire::SwitchingState& state) {
  for (const RestoreExclusion exclusion :
       {RestoreExclusion::tagged, RestoreExclusion::opened_externally,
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

SwitchingResult refuse_empty_restore(const SwitchingContext& context,
                                     const wire::SwitchingState& state) {
  std::vector<FeederId> excluded;
  for (const auto& [feeder, exclusion] : list_open_feeders(context, state)) {
    if (exclusion != RestoreExclusion::none) {
      excluded.push_back(feeder);
    }
  }
  return make_refusal("nothing_to_restore",
                      excluded.empty() ? "None of the requested feeders is open."
                                       : "Each requested feeder is closed, tagged or "
                                         "not known to have been opened by this system.",
                      excluded);
}

/// Returns the longest prefix of `candidates` within the step size, the headroom and the requested
/// MW. A feeder larger than the step size closes alone.
std::vector<FeederId> select_step(const std::vector<FeederId>& candidates,
                                  const wire::SwitchingProgram& program,
                                  const SwitchingContext& context,
                                  const wire::SwitchingState& state) {
  double remaining_mw = program.has_requested_mw() ? program.requested_mw() - program.switched_mw()
                                                   : std::numeric_limits<double>::infinity();
  const double limit_mw = std::min(max_restore_step_mw, get_headroom_mw(context, state));
  double step_mw = 0;
  std::vector<FeederId> step;
  for (const FeederId feeder : candidates) {
    const double load_mw = context[feeder].load_mw;
    step_mw += get_pickup_mw(std::abs(load_mw));
    remaining_mw -= load_mw;
    if (remaining_mw < 0 || (!step.empty() && step_mw > limit_mw)) {
      break;
    }
    step.push_back(feeder);
  }
  return step;
}

/// True after `step_interval` and `reclose_dead_time`, once frequency is in the inner half of the
/// band, which leaves room for the next step's dip. The first step needs no such margin.
bool has_settled(const wire::SwitchingProgram& program, const SwitchingContext& context) {
  const double minimum_hz = (context.options.nominal_hz + context.options.steady_minimum_hz) / 2;
  return context.now >= to_grid_time(program.last_switched_ns()) + step_interval &&
         context.now >= context.last_incident.value_or(GridTime()) + reclose_dead_time &&
         (program.switched_count() == 0 || context.frequency_hz >= minimum_hz);
}

/// Handles a restore that has no feeder to close now. Returns true if `state` changed.
bool retry_or_end_restore(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore();
  const auto is_outstanding = [&](const wire::SwitchTarget& target) {
    return is_still_open(target, context) && find_tag(state, FeederId{target.feeder()}) == nullptr;
  };
  const GridTime since = to_grid_time(std::max(program.started_ns(), program.last_switched_ns()));
  if (std::none_of(program.pending().begin(), program.pending().end(), is_outstanding)) {
    end_program(program, wire::PROGRAM_COMPLETED);
  } else if (context.now - since >= retry_duration) {
    end_program(program, wire::PROGRAM_STOPPED, "feeders_unavailable");
  } else if (!program.failed_feeders().empty()) {
    program.clear_failed_feeders();
  } else {
    return false;
  }
  return true;
}

void record_pickup(const std::vector<FeederId>& step, const SwitchingContext& context,
                   wire::SwitchingState& state) {
  auto& pickups = *state.mutable_recent_pickups();
  while (!pickups.empty() && is_in_telemetry(pickups[0], context)) {
    pickups.erase(pickups.begin());
  }
  wire::RecentPickup& pickup = *pickups.Add();
  pickup.set_time_ns(to_nanoseconds(context.now));
  for (const FeederId feeder : step) {
    pickup.set_pickup_mw(pickup.pickup_mw() + get_pickup_mw(context[feeder].load_mw));
  }
}

}  // namespace

std::vector<OpenFeeder> list_open_feeders(const SwitchingContext& context,
                                          const wire::SwitchingState& state) {
  std::vector<OpenFeeder> feeders;
  for (auto feeder = context.ranking.rbegin(); feeder != context.ranking.rend(); ++feeder) {
    if (context[*feeder].breaker.is_open) {
      feeders.push_back({*feeder, find_exclusion(*feeder, context, state)});
    }
  }
  return feeders;
}

std::vector<Interlock> check_restore_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw) {
  return {check_frequency_steady(context), check_log_complete(context, state),
          check_telemetry_fresh(context), check_headroom(context, state, next_load_mw)};
}

SwitchingResult start_restore(const RestoreCommand& command, const std::string& operator_name,
                              const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram program = make_program(operator_name, context.now);
  if (command.mw) {
    program.set_requested_mw(*command.mw);
  }
  select_pending(command, context, state, program);
  const std::vector<FeederId> candidates = list_candidates(program, context, state);
  if (const auto failed = find_failed_interlock(context, state, candidates)) {
    return make_refusal(failed->refusal_reason, failed->message, failed->feeders);
  }
  if (auto refusal = check_named_feeders(command.feeders, context, state)) {
    return *refusal;
  }
  if (const wire::SwitchingProgram& current = state.restore();
      is_running(current) || current.has_step()) {
    const bool is_repeat = is_running(current) &&
                           current.requested_mw() == program.requested_mw() &&
                           list_candidates(current, context, state) == candidates;
    return is_repeat ? make_acceptance("This restore is already running.")
                     : make_refusal("restore_in_progress", "A different restore has not ended.");
  }
  if (program.pending().empty()) {
    return refuse_empty_restore(context, state);
  }
  if (!candidates.empty() && select_step(candidates, program, context, state).empty()) {
    return make_refusal("mw_too_small",
                        fmt::format("The next feeder carries {:.2f} MW, more than mw = {:g}.",
                                    context[candidates.front()].load_mw, program.requested_mw()),
                        {candidates.front()});
  }
  if (is_running(state.manual_shed())) {
    end_program(*state.mutable_manual_shed(), wire::PROGRAM_STOPPED, "restore");
  }
  program.set_last_switched_ns(state.restore().last_switched_ns());
  *state.mutable_restore() = std::move(program);
  return make_acceptance(
      fmt::format("Restore started{}. Eligible feeders: {}. Headroom: {:.1f} MW.",
                  command.mw ? fmt::format(" for up to {:g} MW", *command.mw) : "",
                  candidates.size(), get_headroom_mw(context, state)));
}

bool plan_restore_step(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_restore();
  // Missing measurements only delay a step: a new leader may still be catching up.
  if (!has_settled(program, context) || find_failed_interlock(context, state, {})) {
    return false;
  }
  std::vector<FeederId> candidates = list_candidates(program, context, state);
  if (candidates.empty()) {
    return retry_or_end_restore(context, state);
  }
  if (program.switched_count() == 0 && !program.failed_feeders().empty() &&
      context.now > to_grid_time(program.started_ns()) + start_timeout) {
    candidates = {find_farthest_from_failures(candidates, program, context)};
  }
  const std::vector<FeederId> step = select_step(candidates, program, context, state);
  const std::optional<Interlock> failed = find_failed_interlock(context, state, step);
  if (step.empty()) {
    end_program(program, wire::PROGRAM_COMPLETED);
  } else if (!failed) {
    start_step(program, step, context);
    record_pickup(step, context, state);
  } else if (state.recent_pickups().empty() ||
             is_in_telemetry(*state.recent_pickups().rbegin(), context)) {
    end_program(program, wire::PROGRAM_STOPPED, failed->refusal_reason);
  } else {
    return false;  // Recent steps count twice in part, so the headroom may still grow.
  }
  return true;
}

}  // namespace zomara

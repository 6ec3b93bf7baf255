#include "coordinator/switching/manual_shed.hpp"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/program.hpp"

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

bool is_manual_shed_suspended(const SwitchingContext& context) {
  return context.last_automatic_opening > context.now - incident_hold_time;
}

/// During commissioning, a shed proves the trip circuit of the only armed feeder, whatever its
/// load.
bool is_trip_test(const SwitchingContext& context) {
  const auto is_armed = [&](FeederId id) {
    return (*context.grid)[id].is_sheddable && !context[id].is_shadowed;
  };
  const auto first = std::ranges::find_if(context.ranking, is_armed);
  return first != context.ranking.end() && std::none_of(first + 1, context.ranking.end(), is_armed);
}

/// True if `program` could open the feeder once its relay is reachable.
bool is_eligible(FeederId id, const wire::SwitchingProgram& program,
                 const SwitchingContext& context) {
  const SwitchingFeeder& feeder = context[id];
  return (*context.grid)[id].is_sheddable && !feeder.is_blocked && !feeder.is_blocked_at_relay &&
         !feeder.breaker.is_open && (feeder.load_mw > 0 || is_trip_test(context)) &&
         !has_failed(program, id) &&
         std::ranges::count(program.pending(), to_index(id), &wire::SwitchTarget::feeder) == 0;
}

/// Returns the feeders that can be opened now, cheapest first.
std::vector<FeederId> list_candidates(const wire::SwitchingProgram& program,
                                      const SwitchingContext& context) {
  std::vector<FeederId> candidates;
  for (const FeederId id : context.ranking) {
    if (context[id].is_known && context[id].is_relay_reachable &&
        is_eligible(id, program, context)) {
      candidates.push_back(id);
    }
  }
  return candidates;
}

/// A breaker that has not been read since its order counts as open.
double get_remaining_mw(const wire::SwitchingProgram& program) {
  double remaining_mw = program.requested_mw() - program.switched_mw();
  for (const wire::SwitchTarget& target : program.pending()) {
    remaining_mw -= target.load_mw();
  }
  return remaining_mw;
}

double get_unordered_mw(const wire::SwitchingProgram& program) {
  double unordered_mw = get_remaining_mw(program) + program.suspended_mw();
  for (const wire::SwitchTarget& target : program.step().targets()) {
    unordered_mw -= target.load_mw();
  }
  return std::max(unordered_mw, 0.0);
}

/// Returns the feeders that would complete `program`, cheapest first.
std::vector<FeederId> list_remaining_feeders(const wire::SwitchingProgram& program,
                                             const SwitchingContext& context) {
  double remaining_mw = get_remaining_mw(program);
  std::vector<FeederId> feeders;
  for (const FeederId feeder : list_candidates(program, context)) {
    // The relays' own rule: a feeder opens if the amount covers half of it. Any request opens one.
    const bool is_first =
        feeders.empty() && program.switched_count() == 0 && program.pending().empty();
    if (!is_first && context[feeder].load_mw / 2 > remaining_mw) {
      break;
    }
    remaining_mw -= context[feeder].load_mw;
    feeders.push_back(feeder);
  }
  return feeders;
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
  // This command countermands a pending restore, whose outcome decides on the previous shed.
  const bool is_replaced = state.manual_shed().awaits_restore() && is_running(state.restore());
  wire::SwitchingProgram program = is_running(state.manual_shed()) && !is_replaced
                                       ? state.manual_shed()
                                       : make_program(operator_name, context.now);
  if (is_replaced && is_running(state.manual_shed())) {
    program.set_suspended_mw(get_unordered_mw(state.manual_shed()));
    program.set_suspended_ns(state.restore().started_ns());
  }
  const std::vector<FeederId> candidates = list_candidates(program, context);
  const double available_mw = sum_connected_load_mw(candidates, context) -
                              get_remaining_mw(program) - program.suspended_mw();
  if (command.mw > available_mw && (candidates.empty() || !is_trip_test(context))) {
    return make_refusal(
        "insufficient_load",
        fmt::format("The amount of {:g} MW exceeds the {:.1f} MW that can be shed now.", command.mw,
                    available_mw));
  }
  program.set_requested_mw(program.requested_mw() + command.mw);
  program.set_awaits_restore(false);
  program.set_last_requested_ns(to_nanoseconds(context.now));
  // The interval between steps also applies after the previous shed, whose last step may be
  // running.
  if (!program.has_step()) {
    program.set_last_step_ns(
        std::max(state.manual_shed().last_step_ns(), state.manual_shed().step().expiry_ns()));
  }
  *state.mutable_manual_shed() = std::move(program);
  if (is_running(state.restore())) {
    end_program(*state.mutable_restore(), wire::PROGRAM_STOPPED, "manual_shed");
  }
  return make_acceptance(fmt::format("Shedding {:g} MW in rank order.", command.mw));
}

SwitchingResult preview_manual_shed(const ManualShedCommand& command,
                                    const SwitchingContext& context, wire::SwitchingState state) {
  SwitchingResult result = start_manual_shed(command, {}, context, state);
  if (result.is_accepted) {
    wire::SwitchingProgram& program = *state.mutable_manual_shed();
    program.set_requested_mw(program.requested_mw() + program.suspended_mw());
    result.feeders = list_remaining_feeders(program, context);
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

bool may_continue_shed_step(const SwitchingContext& context, const wire::SwitchingState& state) {
  return !is_manual_shed_suspended(context) &&
         std::ranges::none_of(state.manual_shed().step().targets(), [&](const auto& target) {
           return context.feeders[target.feeder()].is_blocked;
         });
}

bool record_openings(const SwitchingContext& context, wire::SwitchingState& state) {
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  const auto targets = std::exchange(*program.mutable_pending(), {});
  for (const wire::SwitchTarget& target : targets) {
    const FeederId feeder{target.feeder()};
    const wire::OpeningCause cause = context[feeder].cause;
    if (!has_obeyed(target, BreakerOperation::open, context)) {
      if (context[feeder].read_time < find_order_deadline(state, feeder)) {
        *program.add_pending() = target;
      }
    } else if (cause != wire::CAUSE_ADAPTIVE && cause != wire::CAUSE_FALLBACK) {
      count_operation(target, program);  // Otherwise its load belongs to the automatic cut.
      auto& failed = *program.mutable_failed_feeders();
      failed.erase(std::remove(failed.begin(), failed.end(), target.feeder()), failed.end());
    }
  }
  return program.pending_size() != targets.size();
}

std::optional<ProgramWait> find_manual_shed_wait(const SwitchingContext& context,
                                                 const wire::SwitchingState& state) {
  if (is_manual_shed_suspended(context)) {
    return ProgramWait{"incident", "Waiting for automatic shedding to end."};
  }
  const wire::SwitchingProgram& program = state.manual_shed();
  if (program.awaits_restore() && (is_running(state.restore()) || state.restore().has_step())) {
    return ProgramWait{"restore", "Waiting for the outcome of a restore."};
  }
  if (!context.steady_since) {
    return ProgramWait{"no_frequency", "Waiting for a frequency measurement."};
  }
  const std::vector<FeederId> feeders = list_remaining_feeders(program, context);
  if (feeders.empty() && program.suspended_mw() > 0) {
    return ProgramWait{"restore", "Waiting for the outcome of a restore."};
  }
  if (feeders.empty() && !program.pending().empty()) {
    return ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker."};
  }
  if (get_remaining_mw(program) > 0 && list_candidates(program, context).empty() &&
      std::ranges::any_of(context.ranking,
                          [&](FeederId id) { return is_eligible(id, program, context); })) {
    return ProgramWait{"feeders_unavailable",
                       "Waiting for the remaining feeders' relays to return."};
  }
  if (!feeders.empty() && select_step(feeders, context).empty()) {
    return ProgramWait{"frequency",
                       fmt::format("Waiting for generation to follow: the next step could raise "
                                   "frequency from {:.3f} to over {:g} Hz.",
                                   context.frequency_hz, context.options.steady_maximum_hz)};
  }
  if (!feeders.empty() && context.now < to_grid_time(program.last_step_ns()) + step_interval) {
    return ProgramWait{"step_interval", "Waiting to measure the effect of the last step."};
  }
  return std::nullopt;
}

bool plan_manual_shed_step(const SwitchingContext& context, wire::SwitchingState& state) {
  if (find_manual_shed_wait(context, state)) {
    return false;
  }
  wire::SwitchingProgram& program = *state.mutable_manual_shed();
  if (list_candidates(program, context).empty() && program.requested_mw() > program.switched_mw()) {
    end_program(program, wire::PROGRAM_STOPPED, "insufficient_load");
    return true;
  }
  const std::vector<FeederId> feeders = list_remaining_feeders(program, context);
  if (feeders.empty()) {
    end_program(program, wire::PROGRAM_COMPLETED);
    return true;
  }
  start_step(program, select_step(feeders, context), context);
  return true;
}

}  // namespace zomara

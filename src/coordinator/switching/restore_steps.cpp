#include "coordinator/switching/restore_steps.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include <fmt/core.h>

#include "common/protocol/table_limits.hpp"
#include "coordinator/switching/interlocks.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/restore_islands.hpp"

namespace zomara {
namespace {

/// The largest step, with cold-load pickup. Relays treat up to 5 MW as load switching.
constexpr double max_restore_step_mw = 5.0;

/// From the end of one step to the next, so that relays do not see two steps as one loss.
constexpr Duration step_interval = 1s;

/// From the last opening to a closing, so that motors' residual voltage has decayed.
constexpr Duration reclose_dead_time = 5s;

/// Passing 46 stuck breakers in order takes longer than `restore_start_timeout`. After this time
/// without a closing, a restore therefore leaves the order until one breaker closes.
constexpr Duration ordered_start_timeout = 4s;

/// Returns, by feeder, the distance in ranks to the nearest feeder that has failed.
std::vector<std::size_t> compute_failure_distances(const wire::SwitchingProgram& program,
                                                   const SwitchingContext& context) {
  std::vector<std::size_t> distances(context.feeders.size(), context.feeders.size());
  for (const std::uint32_t feeder : program.failed_feeders()) {
    distances[feeder] = 0;
  }
  const auto propagate_distances = [&](auto feeder, const auto& end) {
    for (std::size_t distance = distances.size(); feeder != end; ++feeder) {
      distance = std::min(distance + 1, distances[to_index(*feeder)]);
      distances[to_index(*feeder)] = distance;
    }
  };
  propagate_distances(context.ranking.begin(), context.ranking.end());
  propagate_distances(context.ranking.rbegin(), context.ranking.rend());
  return distances;
}

/// Continues a cycle through `feeders` after `retry_count` entries. Adjacent ranks often share a
/// fault, so the cycle is in the order of a multiplicative hash.
std::vector<FeederId> order_retries(std::vector<FeederId> feeders, std::uint32_t retry_count) {
  if (!feeders.empty()) {
    std::ranges::sort(feeders, {}, [](FeederId feeder) { return to_index(feeder) * 0x9e3779b9U; });
    std::rotate(feeders.begin(), feeders.begin() + retry_count % std::ssize(feeders),
                feeders.end());
  }
  return feeders;
}

std::vector<FeederId> order_candidates(OutstandingFeeders feeders,
                                       const wire::SwitchingProgram& program,
                                       const SwitchingContext& context) {
  if (feeders.available.empty()) {
    return order_retries(std::move(feeders.retryable), program.restore_plan().retry_count());
  }
  if (program.switched_count() == 0 &&
      context.now > to_grid_time(program.started_ns()) + ordered_start_timeout) {
    const std::vector<std::size_t> distances = compute_failure_distances(program, context);
    std::ranges::stable_sort(feeders.available, std::greater(),
                             [&](FeederId feeder) { return distances[to_index(feeder)]; });
  }
  return std::move(feeders.available);
}

std::vector<FeederId> select_step(const std::vector<FeederId>& candidates,
                                  const wire::SwitchingProgram& program,
                                  const SwitchingContext& context,
                                  const wire::SwitchingState& state) {
  const double remaining_mw = program.has_requested_mw()
                                  ? program.requested_mw() - program.switched_mw()
                                  : std::numeric_limits<double>::infinity();
  std::vector<FeederId> step = limit_closing_step(candidates, remaining_mw, context, state);
  // That limit includes the headroom of units on their start ramps.
  while (step.size() > 1 && needs_starting_unit(step, context, state)) {
    step.pop_back();
  }
  return step;
}

GridTime find_last_closing_time(const SwitchingContext& context,
                                const wire::SwitchingState& state) {
  std::int64_t time_ns = context.island_index ? 0 : state.last_closing_ns();
  for (const wire::RecentPickup& pickup : state.recent_pickups()) {
    time_ns = is_in_island(pickup, context) ? std::max(time_ns, pickup.time_ns()) : time_ns;
  }
  return to_grid_time(time_ns);
}

/// A step follows `step_interval` and `reclose_dead_time`, once frequency is in the inner half of
/// the band, which leaves room for its dip. Units that lag behind the last step show as a fall,
/// which must not leave that half either. The first step needs no such margin.
std::optional<ProgramWait> find_settling_wait(bool is_first_step, const SwitchingContext& context,
                                              const wire::SwitchingState& state) {
  const double minimum_hz = (context.options.nominal_hz + context.options.steady_minimum_hz) / 2;
  if (context.now < std::max(context.last_incident.value_or(GridTime()), context.last_opening) +
                        reclose_dead_time) {
    return ProgramWait{"dead_time", fmt::format("Waiting until {} s after the last opening.",
                                                reclose_dead_time / 1s)};
  }
  if (!is_first_step && context.frequency_hz < minimum_hz) {
    return ProgramWait{"frequency",
                       fmt::format("Waiting for frequency to rise from {:.3f} to {:g} Hz.",
                                   context.frequency_hz, minimum_hz)};
  }
  if (!is_first_step &&
      context.frequency_hz + context.rocof_hz_per_s * to_seconds(max_pickup_fall_time) <
          minimum_hz) {
    return ProgramWait{
        "frequency",
        fmt::format("Waiting for generation to follow: frequency is falling at {:.3f} Hz/s.",
                    -context.rocof_hz_per_s)};
  }
  if (context.now < find_last_closing_time(context, state) + step_interval) {
    return ProgramWait{"step_interval",
                       fmt::format("Waiting {} s between steps.", step_interval / 1s)};
  }
  return std::nullopt;
}

ProgramWait make_unit_start_wait() {
  return {"unit_start", "Waiting for a starting unit to take load or to end its ramp."};
}

/// A breaker can open just before the request, while its report is still in transit.
bool has_reread_breakers(const wire::SwitchingProgram& program, const SwitchingContext& context) {
  return std::ranges::all_of(context.feeders, [&](const SwitchingFeeder& feeder) {
    return !feeder.is_known || feeder.read_time >= to_grid_time(program.started_ns());
  });
}

/// A cut-off relay's threshold omits the load restored since its table, so it would open out of
/// order at the next loss. The step that answers a request does not wait, and no step waits for
/// longer than one table lasts.
std::optional<ProgramWait> find_old_table_wait(const SwitchingContext& context,
                                               const wire::SwitchingState& state) {
  const Duration remaining = to_grid_time(state.last_closing_ns()) + table_max_age - context.now;
  std::vector<FeederId> feeders;
  std::ranges::copy_if(context.ranking, std::back_inserter(feeders), [&](FeederId feeder) {
    return context[feeder].may_hold_old_table && !context[feeder].breaker.is_open;
  });
  if (feeders.empty() || remaining <= 0s || !list_waiting_requests(state).empty()) {
    return std::nullopt;
  }
  return ProgramWait{"old_tables",
                     fmt::format("Waiting up to {:.0f} s for unreachable relays to return, or for "
                                 "their tables to expire.",
                                 std::ceil(to_seconds(remaining))),
                     std::move(feeders)};
}

/// True if any next step fits the headroom even if all of `closing` have closed.
bool has_headroom_beside(const std::vector<FeederId>& closing, const SwitchingContext& context,
                         const wire::SwitchingState& state) {
  double pickup_mw = max_restore_step_mw;
  for (const wire::ScopeEntry& entry : state.restore().restore_plan().scope()) {
    pickup_mw = std::max(pickup_mw, get_pickup_mw(entry.target().load_mw()));
  }
  for (const FeederId feeder : closing) {
    pickup_mw += get_pickup_mw(context[feeder].load_mw);
  }
  return pickup_mw <= get_headroom_mw(context, state);
}

}  // namespace

std::vector<FeederId> limit_closing_step(const std::vector<FeederId>& candidates,
                                         double remaining_mw, const SwitchingContext& context,
                                         const wire::SwitchingState& state) {
  // In a small island, a step is no larger than the reserve that its governors hold.
  const double limit_mw = std::min(
      {max_restore_step_mw, get_headroom_mw(context, state), get_spinning_reserve_mw(context)});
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

ProgramWait make_interlock_wait(const Interlock& interlock) {
  return {interlock.refusal_reason, "Waiting for an interlock. " + interlock.message,
          interlock.feeders};
}

std::optional<ProgramWait> find_closing_wait(const std::vector<FeederId>& step,
                                             const SwitchingContext& context,
                                             const wire::SwitchingState& state) {
  if (needs_starting_unit(step, context, state)) {
    return make_unit_start_wait();
  }
  std::optional<ProgramWait> wait = find_old_table_wait(context, state);
  return wait ? wait : find_settling_wait(/*is_first_step=*/false, context, state);
}

std::optional<ProgramWait> find_restore_wait(const SwitchingContext& context,
                                             const wire::SwitchingState& state) {
  IslandContexts contexts(context, state);
  for (const SwitchingContext* island :
       contexts.list_contexts(list_scope_feeders(state.restore()))) {
    if (std::optional<ProgramWait> wait = find_island_wait(*island, state)) {
      return wait;
    }
  }
  return std::nullopt;
}

std::optional<ProgramWait> find_island_wait(const SwitchingContext& context,
                                            const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  // Missing measurements only delay a step: a new leader may still be catching up.
  if (const std::optional<Interlock> failed = find_failed_interlock(context, state)) {
    return make_interlock_wait(*failed);
  }
  const OutstandingFeeders feeders = list_outstanding_feeders(program, context, state);
  if (auto wait = find_old_table_wait(context, state); wait && !feeders.all.empty()) {
    return wait;
  }
  if (auto wait = find_settling_wait(program.switched_count() == 0, context, state)) {
    return wait;
  }
  if (!has_reread_breakers(program, context)) {
    return ProgramWait{"breaker_readings", "Waiting for a new reading of every breaker."};
  }
  // These may be carrying load that neither the amount nor the headroom includes yet.
  if (std::vector<FeederId> closing = list_unseen_closings(context, state);
      !closing.empty() &&
      (program.has_requested_mw() || !has_headroom_beside(closing, context, state))) {
    return ProgramWait{"breaker_readings", "Waiting for a reading of each ordered breaker.",
                       std::move(closing)};
  }
  const std::vector<FeederId> candidates = order_candidates(feeders, program, context);
  if (candidates.empty() && !feeders.all.empty()) {
    return ProgramWait{"feeders_unavailable",
                       "Waiting for the remaining feeders' relays to return.", feeders.all};
  }
  if (program.switched_count() > 0 &&
      needs_starting_unit(select_step(candidates, program, context, state), context, state)) {
    return make_unit_start_wait();
  }
  // Recent steps count twice in part, so the headroom may still grow.
  if (std::ranges::any_of(state.recent_pickups(),
                          [&](const wire::RecentPickup& pickup) {
                            return is_in_island(pickup, context) &&
                                   !is_in_telemetry(pickup, context);
                          }) &&
      find_failed_interlock(context, state, select_step(candidates, program, context, state))) {
    return ProgramWait{"telemetry", "Waiting for unit telemetry to show the remaining headroom."};
  }
  return std::nullopt;
}

std::vector<FeederId> select_restore_step(const OutstandingFeeders& feeders,
                                          const SwitchingContext& context,
                                          const wire::SwitchingState& state) {
  const wire::SwitchingProgram& program = state.restore();
  return select_step(order_candidates(feeders, program, context), program, context, state);
}

}  // namespace zomara

#include "coordinator/switching/interlocks.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include <fmt/core.h>

#include "coordinator/switching/annotations.hpp"
#include "coordinator/switching/attribution.hpp"
#include "coordinator/switching/order.hpp"
#include "coordinator/switching/result.hpp"

namespace zomara {
namespace {

/// The share of online capacity that a restore leaves unloaded.
constexpr double spinning_reserve_share = 0.05;

/// Unit outputs are averaged over up to 8 s, so a small change takes that long to show in full.
constexpr Duration telemetry_settling_time = 8s;

/// An opening is committed and every reachable breaker is read within this time, even across an
/// election.
constexpr Duration max_log_delay = 3s;

/// Rounds for a loss can follow its first opening for this long.
constexpr Duration max_incident_time = 10s;

/// Relays shed nothing for a step of this size.
constexpr double max_load_switching_mw = 5;

/// Returns the largest step that keeps frequency above `minimum_hz`. With the inertia M, the rate
/// of the fall declines to zero over `max_pickup_fall_time`, so the dip is the initial rate for
/// half of that time. Governors with a ramp R limit it to the amplitude of their swing, P / sqrt(M
/// R).
double compute_max_pickup_mw(double minimum_hz, const SwitchingContext& context) {
  const double inertia_mw_s = 2 * context.kinetic_energy_mw_s;
  return (1 - minimum_hz / context.options.nominal_hz) *
         std::max(inertia_mw_s / (to_seconds(max_pickup_fall_time) / 2),
                  std::sqrt(inertia_mw_s * context.governor_ramp_mw_per_s));
}

/// Names the substations in which no relay reads one of `interlock.feeders`.
void add_unreachable_substations(const SwitchingContext& context, Interlock& interlock) {
  std::set<SubstationId> substations;
  std::vector<std::string> names;
  for (const FeederId feeder : interlock.feeders) {
    const SubstationId substation = (*context.grid)[feeder].substation;
    if (!context[feeder].is_known && substations.insert(substation).second) {
      names.push_back((*context.grid)[substation].name);
    }
  }
  interlock.substations.assign(substations.begin(), substations.end());
  if (!names.empty()) {
    interlock.message += " Substations that need a field check: " + join_items(names) + '.';
  }
}

/// True if unreachable feeders could shed a loss alone. If that matches no unit, its only trace is
/// a brief fall of frequency.
bool may_shed_unseen(const SwitchingContext& context) {
  double unseen_mw = 0;  // It is ranked before every feeder that would have opened visibly.
  for (const FeederId id : context.ranking) {
    const SwitchingFeeder& feeder = context[id];
    // A restarted coordinator has no load for a feeder that it has not heard.
    const double load_mw =
        feeder.load_mw == 0 && !feeder.is_known ? (*context.grid)[id].peak_mw : feeder.load_mw;
    if (feeder.breaker.is_open || feeder.is_blocked || feeder.is_stuck || load_mw <= 0 ||
        !(*context.grid)[id].is_sheddable) {
      continue;
    }
    if (feeder.is_known && feeder.is_relay_reachable) {
      break;
    }
    unseen_mw += feeder.is_known ? 0 : load_mw;
  }
  const double min_loss_mw = 2 * context.kinetic_energy_mw_s * min_fall_rate_per_s;
  return unseen_mw > std::max(min_loss_mw, max_load_switching_mw);
}

/// True if `fall` is steeper than the restore's recent steps explain. Governors arrest the fall of
/// a step, so its rate declines over the last two thirds of `max_pickup_fall_time`.
bool exceeds_pickups(const FrequencyFall& fall, const SwitchingContext& context,
                     const wire::SwitchingState& state) {
  double deficit_mw = 0;
  for (const wire::RecentPickup& pickup : state.recent_pickups()) {
    const double elapsed_share =
        to_seconds(fall.time - to_grid_time(pickup.time_ns())) / to_seconds(max_pickup_fall_time);
    if (is_in_island(pickup, context)) {
      deficit_mw += pickup.pickup_mw() * std::clamp(1.5 * (1 - elapsed_share), 0.0, 1.0);
    }
  }
  return 2 * context.kinetic_energy_mw_s * (fall.rate_per_s - min_fall_rate_per_s) > deficit_mw;
}

/// The times of the newest falls for which only unreachable substations may have shed.
struct UnseenSheds {
  GridTime fall_time;
  /// A recurring swing voids a reading but no field check, which every swing would otherwise void.
  GridTime swing_time;
};

UnseenSheds find_unseen_sheds(const SwitchingContext& context, const wire::SwitchingState& state) {
  if (!may_shed_unseen(context)) {
    return {};
  }
  const GridTime pickup_end = to_grid_time(state.last_closing_ns()) + max_pickup_fall_time;
  UnseenSheds sheds{
      .fall_time = context.last_fall > pickup_end ? context.last_fall : GridTime(),
      .swing_time = context.last_swing > pickup_end ? context.last_swing : GridTime()};
  for (const FrequencyFall& fall : context.recent_falls) {
    if (exceeds_pickups(fall, context, state)) {
      sheds.fall_time = std::max(sheds.fall_time, fall.time);
    }
  }
  return sheds;
}

}  // namespace

std::vector<GridTime> list_confirmation_times(const Grid& grid, const wire::SwitchingState& state) {
  std::vector<GridTime> times(grid.substations.size(), to_grid_time(state.log_confirmed_ns()));
  for (const wire::FieldCheck& check : state.field_checks()) {
    times[check.substation()] =
        to_grid_time(std::max(check.checked_ns(), state.log_confirmed_ns()));
  }
  return times;
}

Duration get_steady_duration(const SwitchingContext& context) {
  if (!context.steady_since) {
    return Duration::zero();
  }
  const GridTime since =
      std::max(*context.steady_since, context.last_automatic_opening.value_or(GridTime::min()));
  return std::max(context.now - since, Duration::zero());
}

Interlock check_frequency_steady(const SwitchingContext& context) {
  Interlock interlock{.name = "frequency_steady", .refusal_reason = "frequency_not_steady"};
  if (context.island_index && context.islands.islands[*context.island_index].is_dead) {
    interlock.message = "The substations have no voltage.";
    return interlock;
  }
  if (!context.steady_since) {
    interlock.message = "No current frequency measurement is available.";
    return interlock;
  }
  const Duration duration = get_steady_duration(context);
  interlock.is_satisfied = duration >= steady_hold_time;
  interlock.message = fmt::format(
      "Frequency has stayed within {:g} to {:g} Hz, with no automatic opening, for {} s; {:g} s "
      "are required.",
      context.options.steady_minimum_hz, context.options.steady_maximum_hz, duration / 1s,
      to_seconds(steady_hold_time));
  return interlock;
}

Interlock check_log_complete(const SwitchingContext& context, const wire::SwitchingState& state) {
  Interlock interlock{.name = "log_complete", .refusal_reason = "log_incomplete"};
  const UnseenSheds unseen = find_unseen_sheds(context, state);
  const GridTime incident_time =
      std::max(context.last_incident.value_or(GridTime()), unseen.fall_time);
  const GridTime since = std::max(incident_time, context.last_opening);
  const std::vector<GridTime> confirmation_times = list_confirmation_times(*context.grid, state);
  const std::vector<FeederId> closing = list_unseen_closings(context, state);
  std::size_t unread_count = 0;
  std::size_t unlogged_count = 0;
  bool uses_field_check = false;
  for (std::size_t index = 0; index < context.feeders.size(); ++index) {
    if (!context.has_feeder(to_id<FeederId>(index))) {
      continue;
    }
    const SwitchingFeeder& feeder = context.feeders[index];
    // An unreachable relay can follow a late round, of which its own opening may be the only trace.
    const bool is_reading_final =
        feeder.is_known || !(context.last_automatic_opening > feeder.read_time - max_incident_time);
    const SubstationId substation = context.grid->feeders[index].substation;
    const GridTime read_time = std::max(is_reading_final ? feeder.read_time : GridTime(),
                                        confirmation_times[to_index(substation)]);
    // A breaker can obey an order just after its substation has become unreachable, and an incident
    // can precede this coordinator's frequency measurements.
    const bool is_read =
        (read_time > since ||
         (!feeder.is_known && find_field_check_time(state, substation) > incident_time)) &&
        (feeder.is_known || (read_time > context.steady_since.value_or(GridTime::max()) &&
                             (read_time > unseen.swing_time ||
                              find_field_check_time(state, substation) == read_time) &&
                             read_time > find_order_deadline(state, to_id<FeederId>(index)) &&
                             std::ranges::count(closing, to_id<FeederId>(index)) == 0));
    uses_field_check |= !feeder.is_known && find_field_check_time(state, substation) == read_time;
    unread_count += is_read ? 0 : 1;
    unlogged_count += feeder.is_logged ? 0 : 1;
    if (!is_read || !feeder.is_logged) {
      interlock.feeders.push_back(to_id<FeederId>(index));
    }
  }
  interlock.is_satisfied = interlock.feeders.empty();
  interlock.is_transient = context.now - since < max_log_delay &&
                           std::ranges::all_of(interlock.feeders, [&](FeederId feeder) {
                             return context[feeder].is_known;
                           });
  interlock.message =
      interlock.is_satisfied
          ? fmt::format(
                "Every breaker has been read{} since the last incident, and every opening is "
                "committed.",
                uses_field_check ? " or field-checked" : "")
          : fmt::format(
                "Breakers not read since the last incident: {}. Breakers with an uncommitted "
                "opening: {}.",
                unread_count, unlogged_count);
  if (const std::size_t count = list_unconfirmed_openings(context, state).size();
      interlock.is_satisfied && count > 0) {
    interlock.message = fmt::format(
        "Every breaker has been read or field-checked since the last incident. Openings that the "
        "log lacks until a relay reads them: {}.",
        count);
  }
  add_unreachable_substations(context, interlock);
  return interlock;
}

void record_log_confirmation(const SwitchingContext& context, wire::SwitchingState& state) {
  if (!context.island_index && check_log_complete(context, state).is_satisfied) {
    const GridTime oldest_read_time =
        std::ranges::min(context.feeders, {}, &SwitchingFeeder::read_time).read_time;
    state.set_log_confirmed_ns(
        std::max(state.log_confirmed_ns(), to_nanoseconds(oldest_read_time)));
  }
}

Interlock check_tags_intact(const SwitchingContext& context) {
  return {.name = "tags_intact",
          .refusal_reason = "store_rolled_back",
          .is_satisfied = !context.is_store_rolled_back,
          .message = context.is_store_rolled_back
                         ? "The store has lost data. Enter the do-not-close tags again, then "
                           "acknowledge the alarm store_rolled_back."
                         : "No loss of do-not-close tags is known."};
}

Interlock check_telemetry_fresh(const SwitchingContext& context) {
  const bool is_fresh = context.now - context.telemetry_time <= context.max_telemetry_age;
  return {.name = "telemetry_fresh",
          .refusal_reason = "no_telemetry",
          .is_satisfied = is_fresh,
          .message =
              fmt::format("Unit telemetry is {} {:.0f} s old.", is_fresh ? "at most" : "more than",
                          to_seconds(context.max_telemetry_age))};
}

double get_spinning_reserve_mw(const SwitchingContext& context) {
  return spinning_reserve_share * context.online_capacity_mw;
}

bool is_in_telemetry(const wire::RecentPickup& pickup, const SwitchingContext& context) {
  return context.telemetry_time >= to_grid_time(pickup.time_ns()) + telemetry_settling_time;
}

bool is_in_island(const wire::RecentPickup& pickup, const SwitchingContext& context) {
  return !pickup.has_feeder() || context.has_feeder(FeederId{pickup.feeder()});
}

double get_headroom_mw(const SwitchingContext& context, const wire::SwitchingState& state) {
  double load_mw = context.generation_mw;
  for (const wire::RecentPickup& pickup : state.recent_pickups()) {
    load_mw +=
        is_in_telemetry(pickup, context) || !is_in_island(pickup, context) ? 0 : pickup.pickup_mw();
  }
  return std::max(0.0, context.online_capacity_mw - load_mw - get_spinning_reserve_mw(context));
}

bool needs_starting_unit(const std::vector<FeederId>& step, const SwitchingContext& context,
                         const wire::SwitchingState& state) {
  double pickup_mw = 0;
  for (const FeederId feeder : step) {
    pickup_mw += get_pickup_mw(context[feeder].load_mw);
  }
  return context.starting_headroom_mw > 0 &&
         pickup_mw > get_headroom_mw(context, state) - context.starting_headroom_mw &&
         pickup_mw > compute_max_pickup_mw(context.options.steady_minimum_hz, context);
}

Interlock check_headroom(const SwitchingContext& context, const wire::SwitchingState& state,
                         double load_mw) {
  const double headroom_mw = get_headroom_mw(context, state);
  const double pickup_mw = get_pickup_mw(load_mw);
  if (const double max_mw = compute_max_pickup_mw(context.options.minimum_hz, context);
      max_mw < pickup_mw && pickup_mw <= headroom_mw) {
    return {.name = "headroom",
            .refusal_reason = "no_headroom",
            .message = fmt::format("The running units carry a step of {:.1f} MW; "
                                   "the next feeder needs {:.1f} MW with cold-load pickup.",
                                   max_mw, pickup_mw)};
  }
  return {.name = "headroom",
          .refusal_reason = "no_headroom",
          .is_satisfied = pickup_mw <= headroom_mw,
          .message = fmt::format(
              "Generation has {:.1f} MW of headroom above a spinning reserve of {:.1f} MW; the "
              "next feeder needs {:.1f} MW with cold-load pickup.",
              headroom_mw, get_spinning_reserve_mw(context), pickup_mw)};
}

std::vector<Interlock> check_closing_interlocks(const SwitchingContext& context,
                                                const wire::SwitchingState& state,
                                                double next_load_mw) {
  return {check_frequency_steady(context), check_log_complete(context, state),
          check_telemetry_fresh(context), check_headroom(context, state, next_load_mw),
          check_tags_intact(context)};
}

std::optional<Interlock> find_failed_interlock(const SwitchingContext& context,
                                               const wire::SwitchingState& state,
                                               const std::vector<FeederId>& feeders) {
  const double next_load_mw = feeders.empty() ? 0 : context[feeders.front()].load_mw;
  for (Interlock& interlock : check_closing_interlocks(context, state, next_load_mw)) {
    if (!interlock.is_satisfied) {
      return std::move(interlock);
    }
  }
  return std::nullopt;
}

}  // namespace zomara

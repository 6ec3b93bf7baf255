#include "relay/decision/round_follower.hpp"

#include <algorithm>

#include "relay/decision/connection_supervision.hpp"

namespace zomara {
namespace {

/// The mean load of consecutive ranks is rarely above this ratio of the mean of all feeders.
constexpr double max_mean_load_ratio = 1.25;

/// From one table to the next. It follows a fall of the load by 30% in a minute.
constexpr double peak_decay_ratio = 0.995;

/// The frequency noise of a protection-class measurement.
constexpr double typical_noise_hz = 0.001;

bool contains_feeder(const google::protobuf::RepeatedField<std::uint32_t>& differences,
                     FeederId feeder) {
  std::uint64_t index = 0;
  return std::ranges::any_of(differences, [&](std::uint32_t difference) {
    return (index += difference) == to_index(feeder);
  });
}

ShedStep make_step(const wire::ShedRound& round) {
  return {round.amount_mw(), round.is_top_up() ? wire::RULE_TOP_UP : wire::RULE_FLEET_BOUND,
          to_sample_index(to_grid_time(round.onset_ns())),
          round.has_unit() ? std::optional(round.unit()) : std::nullopt};
}

}  // namespace

void RoundFollower::add_header(const wire::TableHeader& header) {
  recent_peak_mw_ = std::max<double>(header.load_mw(), peak_decay_ratio * recent_peak_mw_);
}

/// A round is a claim. A relay refuses it if its own trace is complete and shows no loss. A
/// relay that is blocked has no such evidence, and follows, so that order holds in a fault.
bool RoundFollower::contradicts_round(const wire::ShedRound& round,
                                      const ArmedPosition& position) const {
  const Trace& trace = state_.disturbances.get_trace();
  const double inertia = 2 * state_.tables.get_newest().header->kinetic_energy_mw_s() /
                         state_.settings.options.nominal_hz;
  const SampleIndex first = state_.sample_index - ShedSchedule::max_fault_count;
  // A smaller loss can be lost in one relay's noise.
  const double failed_mw = max_failed_share * state_.tables.get_newest().header->load_mw();
  if (std::max<double>(round.amount_mw(), position.preceding_mw - failed_mw) <
          inertia * state_.schedule.urgent_hz_per_s / 2 *
              std::clamp(state_.disturbances.get_noise_hz() / typical_noise_hz, 1.0, 3.0) ||
      state_.has_incident() || state_.disturbances.get_last_jump_index() >= first ||
      state_.disturbances.is_frozen(state_.sample_index)) {
    return false;
  }
  const double quiet_hz =
      (state_.settings.options.nominal_hz - state_.settings.options.steady_minimum_hz) / 4;
  for (SampleIndex index = state_.sample_index - ShedSchedule::standalone_count;
       index <= state_.sample_index; ++index) {
    if (!(std::abs(trace.get_point(index).deviation_hz) < quiet_hz)) {
      return false;
    }
  }
  const auto measure_fall_hz = [&](SampleIndex from, SampleIndex to) {
    return trace.find_median(&TracePoint::deviation_hz, from, to).value_or(0) -
           *trace.find_median(&TracePoint::deviation_hz, state_.sample_index - 1,
                              state_.sample_index);
  };
  // A machine shields its bus from most of the phase jump, and a rise before the loss hides the
  // rest from the first test.
  const SampleIndex onset =
      std::clamp(to_sample_index(to_grid_time(round.onset_ns())), first, state_.sample_index);
  const double noise_hz = state_.disturbances.get_noise_hz();
  return measure_fall_hz(first, state_.sample_index) < 1.5 * noise_hz &&
         measure_fall_hz(onset - 3, onset - 1) < 3 * noise_hz &&
         to_sample_time(state_.sample_index - state_.schedule.jump_count + 1) >=
             to_grid_time(round.onset_ns());
}

/// Whether `round` adds far more to the earlier ones than the relay's own frequency shows. Such a
/// round is wrong as a whole, so the cheapest ranks refuse it too.
bool RoundFollower::exceeds_evidence(const wire::ShedRound& round) const {
  ShedStep step = make_step(round);
  step.mw -= state_.has_incident() ? round_amount_mw_ : 0;
  return state_.tables.get_newest().header && state_.limit_step_mw(step) < step.mw;
}

/// No round allows for a relay that was disarmed when it was issued.
bool RoundFollower::may_follow_round(const wire::ShedRound& round,
                                     const ArmedPosition& position) const {
  return to_sample_index(to_grid_time(round.issued_ns())) > state_.disarmed_index + 1 &&
         !contradicts_round(round, position);
}

/// A lower bound of the latched table's load through the round's rank. Failed relays make it
/// larger than the round's amount. The bound is close for the ranks that would open next.
double RoundFollower::bound_reach_mw(Now now, const wire::ShedRound& round) const {
  const RelayTable& table = state_.tables.get_latched();
  const auto position = table.find_position(now.monotonic, round.order_id());
  if (!position || position->rank <= round.rank()) {
    return 0;
  }
  const double feeder_mw =
      max_mean_load_ratio * table.header->load_mw() / std::max(table.header->feeder_count(), 1U);
  return position->preceding_mw - feeder_mw * (position->rank - round.rank() - 1);
}

/// The part of the round's reservation that the latched table still has. A relay that was paused
/// at the onset has latched a later table, which omits the opened feeders.
double RoundFollower::get_reserved_mw(const wire::ShedRound& round) const {
  const auto& header = state_.tables.get_latched().header;
  const bool is_later_table =
      header && header->planned_ns() > round.onset_ns() &&
      to_sample_time(state_.resumption_index) > to_grid_time(round.onset_ns());
  return round.reserved_mw() -
         (is_later_table ? std::max(0.0, recent_peak_mw_ - header->load_mw()) : 0);
}

/// A breaker that has ignored another relay's command may obey this one's, after its replacement.
bool RoundFollower::is_reserved(const wire::IncidentSummary& summary, FeederId feeder,
                                const ArmedPosition& latched) const {
  return latched.get_threshold_mw() <= get_reserved_mw(summary.round()) &&
         !contains_feeder(summary.stuck_feeders(), feeder);
}

void RoundFollower::back_up_round(Now now, const wire::IncidentSummary& summary,
                                  ProtectionOutput& output) {
  const wire::ShedRound& round = summary.round();
  const auto selects = [&](FeederId feeder, const ArmedPosition& position,
                           const ArmedPosition& latched) {
    return (!contains_feeder(summary.excluded_feeders(), feeder) ||
            is_reserved(summary, feeder, latched)) &&
           !contradicts_round(round, position);
  };
  state_.backup.trip_through_rank(
      now,
      {.order_id = round.order_id(),
       .rank = round.rank(),
       .issue_time = to_grid_time(round.issued_ns()),
       .onset = to_grid_time(round.onset_ns()),
       .is_checked = state_.quality != SampleQuality::blocked &&
                     !state_.disturbances.is_frozen(state_.sample_index),
       .selects = std::cref(selects)},
      output.backup_trips);
  describe_backup_decisions(make_step(round), output);
}

std::optional<ShedStep> RoundFollower::follow_round(Now now, const wire::IncidentSummary& summary,
                                                    ProtectionOutput& output) {
  const wire::ShedRound& round = summary.round();
  round_amount_mw_ = state_.has_incident() ? round_amount_mw_ : 0;
  if (exceeds_evidence(round)) {
    return std::nullopt;
  }
  if (state_.settings.options.backup_trip) {
    back_up_round(now, summary, output);
  }
  const ShedStep step = make_step(round);
  auto position = state_.tables.get_newest().find_position(now.monotonic, round.order_id());
  if (!position && state_.tables.get_newest().row.state() != wire::FEEDER_DISARMED) {
    position = state_.tables.get_latched().find_position(now.monotonic, round.order_id());
  }
  if (!position || !may_follow_round(round, *position)) {
    return std::nullopt;
  }
  bool is_included = position->rank <= round.rank();
  if (position->is_shadowed) {
    is_included = position->get_threshold_mw() <= step.mw;
  } else if (is_included && contains_feeder(summary.excluded_feeders(), state_.settings.feeder)) {
    // A table that was planned during the shed omits the opened feeders, which the reserve
    // counts.
    const auto latched = state_.tables.get_latched().find_position(now.monotonic, round.order_id());
    is_included = is_reserved(summary, state_.settings.feeder, latched.value_or(*position));
  }
  if (is_included) {
    state_.command_trip(now, *position, step, output);
  }
  state_.control.defer_retry(to_grid_time(round.onset_ns()));

  const double added_mw = std::max(0.0, step.mw - round_amount_mw_);
  round_amount_mw_ = std::max(round_amount_mw_, step.mw);
  ShedStep reach = step;
  reach.mw = std::max(added_mw, bound_reach_mw(now, round) - state_.tables.get_shed_amount_mw());
  return reach;
}

/// Whether no round can have followed `round`, which has expired. A concentrator that missed a
/// later one repeats it, so a second must agree, unless no other is heard.
bool RoundFollower::confirm_newest_round(GridTime now, std::uint32_t concentrator,
                                         const wire::ShedRound& round) {
  if (round.issued_ns() > missed_round_.issued_ns) {
    missed_round_ = {round.issued_ns(), concentrator, now};
  }
  return round.issued_ns() == missed_round_.issued_ns &&
         (concentrator != missed_round_.concentrator ||
          now - missed_round_.time >= ConnectionSupervision::timeout);
}

void RoundFollower::follow_missed_round(Now now, std::uint32_t concentrator,
                                        const wire::IncidentSummary& summary,
                                        ProtectionOutput& output) {
  const wire::ShedRound& round = summary.round();
  if (!confirm_newest_round(now.grid, concentrator, round)) {
    return;
  }
  const ShedStep step = make_step(round);
  const auto position = state_.tables.get_latched().find_position(now.monotonic, round.order_id());
  if (position && position->rank <= round.rank() && round.reserved_mw() > 0 &&
      is_reserved(summary, state_.settings.feeder, *position) &&
      to_sample_index(now.grid) - step.onset_index < ShedSchedule::standalone_count &&
      to_grid_time(state_.tables.get_latched().header->planned_ns()) <
          to_grid_time(round.issued_ns()) &&
      may_follow_round(round, *position) && !exceeds_evidence(round)) {
    state_.command_trip(now, *position, step, output);
  }
}

}  // namespace zomara

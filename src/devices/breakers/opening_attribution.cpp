#include "devices/breakers/opening_attribution.hpp"

#include <algorithm>

#include "devices/breakers/breaker_timing.hpp"

namespace zomara {
namespace {

/// See `Sample::untimed_openings`.
constexpr Duration max_timing_error = 100ms;

/// Whether the load of a tripped feeder dates its opening, however late the contacts were read.
bool is_timed_by_load(GridTime now, const BreakerEvidence& evidence) {
  // The first sample that shows the opening is the one without load, or is yet to arrive.
  const GridTime shown_time = evidence.find_interruption_time().value_or(now);
  return shown_time - evidence.load.get_last_load_time() <= max_timing_error;
}

}  // namespace

OpeningAttribution attribute_opening(const Poll& poll, GridTime read_time,
                                     const BreakerEvidence& evidence) {
  const std::optional<GridTime> interruption_time = evidence.find_interruption_time();
  const GridTime time = std::min(read_time, interruption_time.value_or(read_time));
  const GridTime write_time = evidence.command.get_effect_window().first_time;
  const GridTime deadline = evidence.trip_timer.find_deadline(time, write_time);
  // Contacts can part long before the current stops, and be reported long after it. After a gap in
  // the samples, the first one without load is late too.
  const bool is_refuted_by_load =
      interruption_time &&
      (*interruption_time < write_time + evidence.trip_timer.get_min_trip_time() ||
       (time > deadline && evidence.load.get_last_flow_time() >= deadline));
  const bool is_explained = !poll.reading.is_close_blocked &&
                            evidence.command.explains_opening(time) && !is_refuted_by_load &&
                            time <= deadline + device_timeout;
  const bool is_timed =
      read_time - std::min(evidence.polls.get_request_time(), time) <= max_timing_error ||
      (is_explained && is_timed_by_load(poll.time, evidence));
  // While a trip is pending, the previous gateway's known samples are up to two periods after its
  // poll.
  const GridTime closed_time = evidence.polls.get_newest_poll()
                                   ? evidence.polls.get_request_time()
                                   : evidence.polls.get_observed_time() - 2 * sample_period;
  const bool needs_load =
      is_explained && (time > deadline || (!interruption_time && closed_time < write_time));
  const bool may_precede_trip =
      interruption_time && evidence.load.get_last_load_time() < write_time;
  // The closed readings since the load stopped were late contacts, or a real reclosing.
  const bool may_follow_reclosing =
      !poll.reading.counter &&
      read_time - time >= CurrentMonitor::min_reclosing_time + min_closed_time;
  return {.event = {is_explained, is_timed,
                    needs_load ? std::optional(OpeningVerdict::TripInterval{write_time, deadline})
                               : std::nullopt},
          .time = time,
          .may_be_local = is_explained && (may_precede_trip || may_follow_reclosing)};
}

bool may_have_reopened(const Poll& poll, const BreakerEvidence& evidence,
                       const CounterFollower& counter) {
  const GridTime now = poll.time;
  const PollHistory& polls = evidence.polls;
  if (!poll.reading.counter) {
    // The load is no evidence, because a closing onto an isolated line draws none. Neither is a
    // previous gateway's sample, which does not show the time of its poll.
    const GridTime earliest_closing_time = std::max(
        polls.get_request_time(), polls.get_closed_time() + CurrentMonitor::min_reclosing_time);
    return now - earliest_closing_time > min_closed_time ||
           (evidence.command.is_idle() && evidence.close_lockout.has_unresolved_pulse());
  }
  const Duration unobserved_duration = now - polls.get_observed_time();
  if (unobserved_duration <= device_timeout) {
    return false;
  }
  // A device counts nothing while it has no power, and can restart from 0.
  const bool is_counter_complete = unobserved_duration <= max_device_start_time &&
                                   (polls.is_reachable(now) || evidence.load.has_stayed_idle_since(
                                                                   polls.get_observed_time(), now));
  return !is_counter_complete ||
         !counter.matches_count(*poll.reading.counter,
                                evidence.movements.get_state().operation_count);
}

}  // namespace zomara

#include "devices/breakers/breaker_tracker.hpp"

#include <algorithm>

#include "devices/breakers/breaker_timing.hpp"
#include "devices/breakers/opening_attribution.hpp"

namespace zomara {
namespace {

/// Half of the time for which a relay reports that its unread breaker is opening.
constexpr Duration max_trip_delay = 2s;
/// A trip that waited for a failover is still written this late. Concentrators replace a silent
/// relay no sooner than 150 ms after its command's expiry.
constexpr Duration failover_allowance = 60ms;
/// From a response until the same thread sends its next request. It is less than a poll period.
constexpr Duration max_dispatch_delay = sample_period / 2;

bool is_automatic_trip(const BreakerCommand& command) {
  return command.operation == BreakerOperation::open && command.mode != TripMode::operator_command;
}

}  // namespace

BreakerTracker::BreakerTracker(const CounterRecord& saved, double peak_mw)
    : evidence_{MovementLedger(saved.movement_count), CurrentMonitor(peak_mw),
                CloseLockout(saved.close_time)},
      counter_(saved),
      verdict_(saved),
      is_coil_on_(saved.is_coil_on) {}

void BreakerTracker::add_measurement(GridTime time, const Measurement& measurement) {
  const std::optional<GridTime> opening_time = evidence_.load.add_sample(time, measurement);
  if (evidence_.load.get_interruption_time() == time) {
    verdict_.apply_event(OpeningVerdict::LoadStopped{evidence_.load.get_last_load_time(), time});
  }
  add_load_openings(time, cycles_.add_sample(time, opening_time, evidence_));
}

void BreakerTracker::add_reading(GridTime now, const BreakerReading& reading,
                                 Duration poll_duration) {
  const Poll poll{reading, now - poll_duration, now};
  const GridTime first_read_time = contacts_.get_first_read_time(now);
  add_load_openings(now, cycles_.take_gap_openings(now, evidence_));
  const bool is_outdated = cycles_.is_outdated(poll, evidence_);
  if (!is_outdated) {
    contacts_.apply_poll(poll, evidence_, counter_, cycles_);
  }
  if (is_outdated || !contacts_.is_trusted()) {
    evidence_.polls.add_response(now);
    return;
  }
  const std::uint32_t previous_count = evidence_.movements.get_count();
  apply_position(poll, first_read_time);
  add_load_openings(now, cycles_.take_fast_reclosings(poll, previous_count, evidence_));
  if (!reading.is_open) {
    verdict_.apply_event(OpeningVerdict::ClosingRead{});
  } else if (!is_close_supervised_ || reading.is_close_blocked ||
             may_have_reopened(poll, evidence_, counter_)) {
    verdict_.apply_event(OpeningVerdict::ObservationLost{});
  }
  apply_counter(poll);
  finish_poll(poll, previous_count);
}

void BreakerTracker::apply_position(const Poll& poll, GridTime first_read_time) {
  const std::uint32_t reopening_count = cycles_.take_reopening(poll, evidence_);
  if (poll.reading.is_open && !evidence_.movements.is_open()) {
    const OpeningAttribution attribution = attribute_opening(poll, first_read_time, evidence_);
    verdict_.apply_event(attribution.event);
    if (attribution.may_be_local) {
      verdict_.apply_event(OpeningVerdict::ObservationLost{});
    }
    if (attribution.event.is_explained) {
      evidence_.polls.add_observation(attribution.time);
    }
  }
  evidence_.movements.apply_event(MovementLedger::PositionRead{poll.reading.is_open});
  add_load_openings(poll.time, reopening_count);
}

void BreakerTracker::apply_counter(const Poll& poll) {
  const CounterFollower::Result result = counter_.apply_poll(poll, evidence_);
  add_missed_openings(result.missed_opening_count);
  if (result.was_ahead) {
    unknown_until_sample_ = evidence_.polls.get_read_time();
  }
  if (result.is_step_ambiguous) {
    verdict_.apply_event(OpeningVerdict::ObservationLost{});
  }
}

void BreakerTracker::finish_poll(const Poll& poll, std::uint32_t previous_count) {
  const GridTime now = poll.time;
  const GridTime previous_time = evidence_.polls.get_read_time();
  const bool has_moved = evidence_.movements.get_count() != previous_count;
  // The relay dates the end of a gap by the first known sample, and samples are later than polls.
  if (!has_moved && poll.reading.is_open &&
      now - evidence_.polls.get_observed_time() > device_timeout) {
    unknown_until_sample_ = poll.request_time - 1ns;
  }
  evidence_.polls.add_accepted_poll(poll);
  const bool has_trip_interrupted_load = evidence_.has_trip_interrupted_load();
  if (has_moved) {
    evidence_.movements.apply_event(
        MovementLedger::MovementPolled{previous_count, previous_time, now});
    evidence_.close_lockout.apply_event(now, CloseLockout::Event::breaker_moved);
    if (has_trip_interrupted_load || evidence_.command.invalidates_reading(previous_time, now)) {
      unknown_until_sample_ = previous_time;
    }
  }
  evidence_.trip_timer.apply_event(
      now, has_moved ? TripTimer::Event::attempt_ended : TripTimer::Event::poll_accepted);
  evidence_.command.apply_event(
      now, CommandProgress::PollAccepted{poll.request_time, has_moved, has_trip_interrupted_load});
}

void BreakerTracker::add_missed_openings(std::uint32_t opening_count) {
  if (opening_count > 0) {
    evidence_.movements.apply_event(MovementLedger::CyclesFound{opening_count});
    verdict_.apply_event(OpeningVerdict::OpeningMissed{});
  }
}

void BreakerTracker::add_load_openings(GridTime time, std::uint32_t opening_count) {
  add_missed_openings(opening_count);
  if (opening_count > 0) {
    evidence_.movements.apply_event(MovementLedger::MovementMeasured{time});
  }
}

void BreakerTracker::add_response(GridTime now) {
  if (is_reachable(now)) {
    evidence_.polls.add_response(now);
  }
}

void BreakerTracker::add_command(GridTime now, const BreakerCommand& command) {
  if (!matches_state(command)) {
    return;
  }
  if (command.operation == BreakerOperation::close && is_close_locked(now)) {
    evidence_.close_lockout.apply_event(now, CloseLockout::Event::command_repeated);
    return;
  }
  // An automatic trip is retried only after seconds, so each attempt is timed on its own.
  if (evidence_.command.is_idle() && is_automatic_trip(command)) {
    evidence_.trip_timer.apply_event(now, TripTimer::Event::attempt_ended);
  }
  evidence_.command.apply_event(now, CommandProgress::CommandReceived{command});
}

void BreakerTracker::set_write_result(GridTime now, WriteResult result) {
  const auto apply_events = [&](const CommandProgress::Event& command_event,
                                CloseLockout::Event close_event,
                                std::optional<TripTimer::Event> trip_event) {
    if (evidence_.command.has_operation(BreakerOperation::close)) {
      evidence_.close_lockout.apply_event(now, close_event);
    } else if (trip_event && !evidence_.command.is_idle()) {
      evidence_.trip_timer.apply_event(now, *trip_event);
    }
    evidence_.command.apply_event(now, command_event);
  };
  switch (result) {
    case WriteResult::unsent:
      return apply_events(CommandProgress::WriteRefused{}, CloseLockout::Event::write_refused, {});
    case WriteResult::unanswered: {
      // Before its first poll and sample, a gateway has only its predecessor's observation.
      const bool was_closed = !evidence_.has_trip_interrupted_load() &&
                              (evidence_.polls.is_observed(now) || evidence_.load.is_flowing(now));
      return apply_events(CommandProgress::WriteSent{was_closed}, CloseLockout::Event::write_sent,
                          TripTimer::Event::write_sent);
    }
    case WriteResult::acknowledged:
      return apply_events(CommandProgress::WriteAcknowledged{},
                          CloseLockout::Event::write_acknowledged,
                          TripTimer::Event::write_acknowledged);
  }
}

BreakerCommand BreakerTracker::inherit_command(GridTime now, BreakerCommand command) {
  // The previous gateway may not have saved the beginning of its pulse.
  if (now <= command.expiry + max_trip_delay + device_timeout) {
    set_coil_state(command.operation, true);
    // A command for another state may have replaced the one that was written.
    is_coil_on_ = matches_state(command) ? is_coil_on_ : std::array{true, true};
  }
  if (!matches_state(command)) {
    return command;
  }
  if (now <= command.expiry + device_timeout) {
    evidence_.command.apply_event(now, CommandProgress::CommandInherited{command});
  }
  if (command.operation == BreakerOperation::close) {
    evidence_.close_lockout.apply_event(std::min(now, command.expiry),
                                        CloseLockout::Event::write_sent);
  }
  command.expiry += is_automatic_trip(command) ? failover_allowance : 0s;
  return command;
}

void BreakerTracker::inherit_observation(GridTime time, bool is_known, bool is_unobserved) {
  if (is_known) {
    evidence_.polls.add_observation(time);
  }
  if (is_unobserved) {
    verdict_.apply_event(OpeningVerdict::ObservationLost{});
  }
}

void BreakerTracker::confirm_state(const BreakerState& fleet_state, bool is_saved) {
  if (evidence_.movements.is_superseded_by(fleet_state)) {
    verdict_.apply_event(OpeningVerdict::OpeningMissed{});
    evidence_.close_lockout.apply_event(GridTime(), CloseLockout::Event::breaker_moved);
  }
  evidence_.movements.apply_event(MovementLedger::FleetStateReceived{fleet_state, is_saved});
}

CounterRecord BreakerTracker::get_record() const {
  CounterRecord record{.movement_count = evidence_.movements.get_count(),
                       .is_opening_explained = verdict_.is_explained(),
                       .close_time = evidence_.close_lockout.get_pulse_time(),
                       .is_coil_on = is_coil_on_,
                       .is_unobserved = verdict_.is_unobserved()};
  counter_.write_record(record);
  return record;
}

void BreakerTracker::mark_saved(const CounterRecord& record) {
  evidence_.movements.apply_event(MovementLedger::CountSaved{record.movement_count});
}

BreakerStatus BreakerTracker::get_status(GridTime sample_time, GridTime now) const {
  // The counter of a closed breaker that is being polled may merely lead its contacts.
  const bool has_uncounted_opening =
      counter_.is_ahead(evidence_) &&
      (counter_.has_polling_gap() || evidence_.movements.was_open(sample_time));
  const bool is_reading_current =
      !evidence_.polls.has_gap(now) && sample_time > unknown_until_sample_ &&
      now - contacts_.get_first_read_time(now) <= max_interruption_delay &&
      !evidence_.has_trip_interrupted_load() &&
      !evidence_.command.invalidates_reading(evidence_.polls.get_request_time(),
                                             std::min(sample_time, now));
  BreakerStatus status = evidence_.movements.get_status(sample_time, now);
  status.is_known = status.is_known && is_reading_current && !has_uncounted_opening;
  return status;
}

bool BreakerTracker::is_interrupted() const {
  // It outlasts the poll that shows the opening, because delayed samples still show it closed.
  const bool has_tripped = evidence_.movements.is_open() && verdict_.is_explained();
  return evidence_.has_trip_interrupted_load() ||
         (has_tripped && evidence_.load.get_interruption_time());
}

bool BreakerTracker::accepts_command(GridTime now, const BreakerCommand& command) const {
  const BreakerStatus status = get_status(GridTime::max(), now);
  const bool is_close = command.operation == BreakerOperation::close;
  const bool is_queued_trip = is_automatic_trip(command) &&
                              evidence_.command.is_queued_since(command.expiry) &&
                              now <= command.expiry + max_trip_delay && is_reachable(now);
  // Rounds replace a breaker whose inputs are unusable, although its outputs may still work.
  const bool is_in_service = is_reachable(now) || evidence_.polls.is_observed(now);
  return is_in_service && (now <= command.expiry || is_queued_trip) &&
         status.state == BreakerState{command.operation_count, is_close} &&
         (!is_close || (status.is_saved && status.is_known && !is_close_locked(now) &&
                        !evidence_.polls.is_close_blocked() &&
                        (!verdict_.is_unobserved() || command.may_close_unobserved)));
}

bool BreakerTracker::has_fresh_reading(GridTime now) const {
  return now - evidence_.polls.get_request_time() < min_closed_time ||
         now - evidence_.polls.get_read_time() <= max_dispatch_delay;
}

bool BreakerTracker::is_close_locked(GridTime now) const {
  return evidence_.close_lockout.is_locked(now, evidence_.polls.get_counter().has_value());
}

bool BreakerTracker::matches_state(const BreakerCommand& command) const {
  return evidence_.movements.get_state() ==
         BreakerState{command.operation_count, command.operation == BreakerOperation::close};
}

}  // namespace zomara

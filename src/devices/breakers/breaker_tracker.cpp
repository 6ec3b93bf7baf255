#include "devices/breakers/breaker_tracker.hpp"

#include <algorithm>
#include <utility>

#include "common/core/frame_timing.hpp"
#include "common/protocol/report.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// A device updates its counter and its contacts at different moments, so they are compared only
/// once both have been unchanged for this long.
constexpr Duration counter_settling_time = 500ms;
/// A larger step, modulo 65,536, is a counter that was reset or replaced.
constexpr std::uint16_t max_counter_step = 100;
/// How late contacts can be, once the load and a trip or the counter show an opening.
constexpr Duration max_contact_delay = 3s;
/// A counter that has not followed the contacts within this time has missed the opening.
constexpr Duration max_counter_delay = 3s;
/// A stream connects within this time, unless it is down.
constexpr Duration first_sample_timeout = 6s;
constexpr Duration max_device_start_time = 10s;
/// It outlasts the attempts of one step of a manual shed.
constexpr Duration max_retry_time = 10s;
/// A breaker that takes this many times its setting has not obeyed.
constexpr double breaker_time_margin = 1.5;
/// The contacts stay closed for this long even if the breaker closes onto a fault.
constexpr Duration min_closed_time = 60ms;
/// Close commands with shorter intervals repeat one order, which gets one pulse.
constexpr Duration close_lockout_time = 2s;
/// Without a counter, a breaker that reads open after a pulse may have closed onto a fault. This
/// outlasts the retries of a restore.
constexpr Duration uncounted_lockout_time = std::chrono::minutes(10);
/// Half of the time for which a relay reports that its unread breaker is opening.
constexpr Duration max_trip_delay = 2s;
/// From an opening until the gateway has a sample without its load.
constexpr Duration max_interruption_delay = 160ms;
/// See `Sample::untimed_openings`.
constexpr Duration max_timing_error = 100ms;
/// A trip that waited for a failover is still written this late. Concentrators replace a silent
/// relay no sooner than 150 ms after its command's expiry.
constexpr Duration failover_allowance = 60ms;
/// The longest from a relay's command until its expiry.
constexpr Duration max_command_lifetime = 100ms;

std::uint32_t move_to_position(std::uint32_t movement_count, bool is_open) {
  return movement_count + ((movement_count % 2 == 1) == is_open ? 0 : 1);
}

BreakerState to_breaker_state(std::uint32_t movement_count) {
  return {(movement_count + 1) / 2, movement_count % 2 == 1};
}

/// Whether `counter` has counted exactly the openings from `baseline` until `state`.
bool matches_baseline(const std::optional<CounterBaseline>& baseline, std::uint16_t counter,
                      const BreakerState& state) {
  return baseline &&
         counter == static_cast<std::uint16_t>(baseline->counter + state.operation_count -
                                               baseline->operation_count);
}

}  // namespace

BreakerTracker::BreakerTracker(const CounterRecord& saved, double peak_mw)
    : record_(saved),
      initial_count_(saved.movement_count),
      saved_count_(saved.movement_count),
      previous_count_(saved.movement_count),
      current_(peak_mw) {}

void BreakerTracker::set_counter_id(std::uint32_t counter_id) {
  if (record_.counter_id != 0 && record_.counter_id != counter_id) {
    record_.baseline.reset();
  }
  record_.counter_id = counter_id;
}

void BreakerTracker::set_breaker_times(const SystemOptions& options) {
  min_trip_time_ = from_seconds(options.min_breaker_time_s / breaker_time_margin);
  max_trip_time_ = from_seconds(breaker_time_margin * options.max_breaker_time_s +
                                options.measurement_window_cycles / options.nominal_hz) +
                   get_interpolation_delay(options.frames_per_s);
}

void BreakerTracker::add_reading(GridTime now, const BreakerReading& reading,
                                 Duration poll_duration) {
  const GridTime first_read_time = debounce_start_.value_or(now);
  // Samples are later than polls, so `add_measurement` may not have seen this gap yet.
  if (is_confirmed_ && now - read_time_ > device_timeout) {
    add_unread_openings(now, unread_reclosing_count_);
  }
  // Late contacts repeat the movements that the load has already counted.
  const GridTime oldest_contact_time = now - poll_duration - device_timeout;
  const bool is_outdated = oldest_contact_time < load_movement_time_ &&
                           reading.is_open != (record_.movement_count % 2 == 1);
  if (is_outdated || debounce_opening(now, oldest_contact_time, reading)) {
    response_time_ = now;
    return;
  }
  has_polling_gap_ |= now - read_time_ > device_timeout;
  const std::uint32_t count = record_.movement_count;
  apply_position(now, first_read_time, reading);
  if (!reading.counter && reading_ && is_confirmed_) {
    const bool has_moved = record_.movement_count != count || movement_time_ >= oldest_contact_time;
    if (cycles_.add_poll(now, now - read_time_, oldest_contact_time, has_moved, reading.is_open)) {
      add_unread_openings(now, cycles_.take_missed_openings(count));
    }
  }
  if (reading_ && reading_->counter && reading.counter) {
    const std::uint16_t step = *reading.counter - *reading_->counter;
    has_counter_jumped_ |= step > 1 + (now - request_time_) / CurrentMonitor::min_reclosing_time;
  }
  if (!reading.is_open || may_have_reopened(now, reading)) {
    record_.is_unobserved = reading.is_open;
    interruption_deadline_.reset();
  }
  if (std::exchange(reading_, reading) != reading) {
    stable_since_ = now;
  } else if (reading.counter && is_confirmed_ && is_counter_settled(now)) {
    if (is_counter_ahead()) {
      unknown_until_sample_ = read_time_;
    }
    apply_counter(now, *reading.counter);
    has_polling_gap_ = has_counter_jumped_ = false;
  }
  if (record_.movement_count != count) {
    previous_count_ = count;
    change_time_ = read_time_;
    movement_time_ = now;
  }
  earlier_read_time_ = read_time_ == GridTime() ? now : read_time_;
  read_time_ = response_time_ = observed_time_ = now;
  request_time_ = now - poll_duration;
  resolve_command(now, record_.movement_count != count);
}

void BreakerTracker::add_measurement(GridTime time, const Measurement& measurement) {
  const std::optional<GridTime> opening_time = current_.add_sample(time, measurement);
  if (interruption_deadline_ && current_.get_interruption_time() == time) {
    record_.is_unobserved = time > std::exchange(interruption_deadline_, std::nullopt);
  }
  cycles_.add_sample(time, current_, opening_time);
  reclosing_time_ = opening_time ? time : reclosing_time_;
  // The load of an opening that is already counted can stop just after that, and late contacts can
  // read closed after it has stopped.
  const GridTime counted_until =
      record_.movement_count % 2 == 1
          ? std::max(observed_time_, movement_time_) + max_interruption_delay
          : std::max(observed_time_ - device_timeout, movement_time_);
  unread_reclosing_count_ += opening_time > counted_until ? 1 : 0;
  // Counting during the outage saves the evidence, which a failover would lose.
  if (is_confirmed_ && time - observed_time_ > device_timeout) {
    const bool has_reopened = current_.is_interruption_abrupt() && has_reclosed_unread(true);
    add_unread_openings(time, unread_reclosing_count_ + (has_reopened ? 1 : 0));
  }
}

void BreakerTracker::add_unread_openings(GridTime time, std::uint32_t opening_count) {
  unread_reclosing_count_ = 0;
  if (opening_count > 0) {
    record_.movement_count += 2 * opening_count;
    record_.is_opening_explained = is_opening_timed_ = false;
    movement_time_ = load_movement_time_ = time;
  }
}

void BreakerTracker::apply_position(GridTime now, GridTime first_read_time,
                                    const BreakerReading& reading) {
  const bool is_after_gap = now - read_time_ > device_timeout;
  const bool has_opened = reading.is_open && record_.movement_count % 2 == 0;
  // The load counts even with a counter, which misses the openings while its device has no power.
  const bool has_reopened =
      reading.is_open && (is_after_gap || !reading.counter) && has_reclosed_unread(is_after_gap);
  record_.movement_count = move_to_position(record_.movement_count, reading.is_open);
  first_read_count_ = first_read_count_.value_or(record_.movement_count);
  if (has_opened) {
    describe_opening(first_read_time);
  }
  add_unread_openings(now, has_reopened ? 1 : 0);
}

bool BreakerTracker::has_reclosed_unread(bool is_after_gap) const {
  if (record_.movement_count % 2 == 0) {
    return false;
  }
  // Samples are later than polls, so the load can have flowed before the previous polls too.
  const GridTime time =
      std::max(earlier_read_time_ - (is_after_gap ? max_interruption_delay : 0s), movement_time_);
  // After a failover, the first samples can precede an opening that the previous gateway read.
  return reading_ ? current_.has_pulsed_since(time, sample_period)
                  : is_confirmed_ && current_.has_pulsed_since(time, max_interruption_delay);
}

bool BreakerTracker::may_have_reopened(GridTime now, const BreakerReading& reading) const {
  if (!reading.counter) {
    // The load is no evidence, because a closing onto an isolated line draws none. Neither is a
    // previous gateway's sample, which does not show the time of its poll.
    const bool was_closed = reading_ && !reading_->is_open;
    const Duration dead_time = was_closed ? CurrentMonitor::min_reclosing_time : 0s;
    return now - request_time_ > dead_time + min_closed_time ||
           (!pending_ && record_.close_time != GridTime());
  }
  if (now - observed_time_ <= device_timeout) {
    return false;
  }
  if (now - observed_time_ > max_device_start_time) {
    return true;
  }
  // A device counts nothing while it has no power, and can restart from 0.
  const bool is_counter_complete =
      is_reachable(now) || current_.has_stayed_idle_since(observed_time_, now);
  return !is_counter_complete || !matches_baseline(record_.baseline, *reading.counter,
                                                   to_breaker_state(record_.movement_count));
}

bool BreakerTracker::debounce_opening(GridTime now, GridTime oldest_contact_time,
                                      const BreakerReading& reading) {
  const GridTime start_time = debounce_start_.value_or(now);
  const BreakerState state = to_breaker_state(record_.movement_count);
  const bool is_counted =
      reading.counter &&
      (reading_
           ? reading_->counter == static_cast<std::uint16_t>(*reading.counter - 1)
           : matches_baseline(record_.baseline, *reading.counter, {state.operation_count + 1}));
  const bool is_unsupported = !state.is_open && !pending_ && !is_counted && !is_counter_ahead() &&
                              !find_interruption_time() && reclosing_time_ <= oldest_contact_time;
  const bool has_load_returned =
      state.is_open && current_.is_flowing(now) && !current_.has_flowed_since(movement_time_, now);
  // A gateway's first poll precedes its first sample.
  const bool may_carry_load =
      current_.is_flowing(now) ||
      (!reading_ && current_.awaits_first_sample() && now - start_time < first_sample_timeout);
  // A device that restarts can report all its inputs as 0.
  const bool may_be_starting = !reading.has_two_contacts && reading.counter == 0 &&
                               !current_.has_stayed_idle_since(now, now);
  const bool may_be_refuted_by_counter =
      reading.counter && (reading_ || record_.baseline) &&
      now - start_time < (may_be_starting ? max_device_start_time : counter_settling_time);
  // Load has flowed while the contact read open, so the doubt outlasts a gap in the samples.
  const bool has_contact_failed =
      !is_counted && debounce_start_ &&
      current_.has_uninterrupted_flow_after(start_time + max_interruption_delay);
  const bool is_doubted =
      reading.is_open && ((!reading.has_two_contacts && (has_contact_failed || has_load_returned ||
                                                         (is_unsupported && may_carry_load))) ||
                          (is_unsupported && may_be_refuted_by_counter));
  debounce_start_ = is_doubted ? std::optional(start_time) : std::nullopt;
  return is_doubted;
}

std::optional<GridTime> BreakerTracker::find_interruption_time() const {
  const std::optional<GridTime> time = current_.get_interruption_time();
  const bool is_explained = time && pending_ && pending_->explains_opening(*time);
  return time > request_time_ - (is_explained ? max_contact_delay : device_timeout) ? time
                                                                                    : std::nullopt;
}

bool BreakerTracker::has_trip_interrupted_load() const {
  const std::optional<GridTime> time = find_interruption_time();
  return pending_ && time && pending_->explains_opening(*time);
}

bool BreakerTracker::is_interrupted() const {
  // It outlasts the poll that shows the opening, because delayed samples still show it closed.
  const bool has_tripped = record_.movement_count % 2 == 1 && record_.is_opening_explained;
  return has_trip_interrupted_load() || (has_tripped && current_.get_interruption_time());
}

GridTime BreakerTracker::find_trip_deadline(GridTime time) const {
  // A device can execute a write at its arrival, or as late as its response.
  const GridTime write_time = trip_response_time_ && time >= trip_request_time_
                                  ? *trip_response_time_
                                  : pending_->first_effect_time;
  return write_time + max_trip_time_;
}

bool BreakerTracker::is_opening_prompt(GridTime time) const {
  // Contacts can part long before the current stops, and be reported long after it. After a gap in
  // the samples, the first one without load is late too.
  const GridTime deadline = find_trip_deadline(time);
  const std::optional<GridTime> interruption_time = find_interruption_time();
  const bool is_refuted_by_load =
      interruption_time && (*interruption_time < pending_->first_effect_time + min_trip_time_ ||
                            (time > deadline && current_.get_last_flow_time() >= deadline));
  return !is_refuted_by_load && time <= deadline + device_timeout;
}

void BreakerTracker::describe_opening(GridTime read_time) {
  const GridTime time = std::min(read_time, find_interruption_time().value_or(read_time));
  record_.is_opening_explained =
      pending_ && pending_->explains_opening(time) && is_opening_prompt(time);
  // Without the load, late contacts cannot be told from a later local opening.
  if (record_.is_opening_explained && time > find_trip_deadline(time)) {
    record_.is_unobserved = true;
    interruption_deadline_ = find_trip_deadline(time);
  }
  // If the samples had a gap at the write, the load may have stopped before it.
  record_.is_unobserved |= record_.is_opening_explained && find_interruption_time() &&
                           current_.get_last_load_time() < pending_->first_effect_time;
  observed_time_ = record_.is_opening_explained ? std::max(observed_time_, time) : observed_time_;
  is_opening_timed_ = read_time - std::min(request_time_, time) <= max_timing_error;
}

void BreakerTracker::resolve_command(GridTime now, bool has_moved) {
  if (has_moved) {
    close_lockout_end_ = record_.close_time = {};
  }
  if (has_moved || now - trip_response_time_.value_or(now) > max_retry_time) {
    trip_response_time_.reset();
  }
  if (!pending_) {
    return;
  }
  if (pending_->result == WriteResult::unanswered) {
    pending_->execution_time = pending_->execution_time.value_or(now);
  }
  if (has_moved &&
      (pending_->invalidates_reading(change_time_, now) || has_trip_interrupted_load())) {
    unknown_until_sample_ = change_time_;
  }
  if (has_moved || (request_time_ > pending_->get_deadline() && !has_trip_interrupted_load())) {
    pending_.reset();
  }
}

void BreakerTracker::add_response(GridTime now) {
  if (is_reachable(now)) {
    response_time_ = now;
  }
}

void BreakerTracker::add_command(GridTime now, const BreakerCommand& command) {
  if (!matches_state(command)) {
    return;
  }
  if (command.operation == BreakerOperation::close && is_close_locked(now)) {
    if (!may_repeat_close_) {
      close_lockout_end_ = now + close_lockout_time;
    }
  } else if (!pending_) {
    pending_ = {command, now};
    // An automatic trip is retried only after seconds, so each attempt is timed on its own.
    if (command.mode != TripMode::operator_command) {
      trip_response_time_.reset();
    }
  } else if (pending_->result == WriteResult::unsent) {
    pending_->command = command;
  }
}

void BreakerTracker::set_write_result(GridTime now, WriteResult result) {
  if (!pending_) {
    return;
  }
  pending_->result = result;
  pending_->execution_time =
      result == WriteResult::acknowledged ? std::optional(now) : std::nullopt;
  if (pending_->command.operation == BreakerOperation::open && !trip_response_time_) {
    trip_request_time_ = result == WriteResult::unanswered ? now : trip_request_time_;
    trip_response_time_ = pending_->execution_time;
  }
  if (pending_->command.operation == BreakerOperation::close) {
    const bool is_sent = result != WriteResult::unsent;
    record_.close_time = is_sent ? now : GridTime();
    close_lockout_end_ = is_sent ? now + close_lockout_time : GridTime();
    may_repeat_close_ = result == WriteResult::unanswered;
  } else if (result == WriteResult::unsent) {
    pending_->first_effect_time = pending_->last_effect_time = {};
  } else if (now <= pending_->last_effect_time) {
    pending_->last_effect_time =
        now + max_travel_time + (result == WriteResult::unanswered ? response_timeout : 0s);
  } else if (result == WriteResult::unanswered && !has_trip_interrupted_load() &&
             (now - read_time_ <= device_timeout || current_.is_flowing(now))) {
    // Without a recent reading or load, the breaker may have been open before the write.
    pending_->first_effect_time = now;
    pending_->last_effect_time = now + response_timeout + max_travel_time;
  }
}

BreakerCommand BreakerTracker::inherit_command(GridTime now, BreakerCommand command) {
  // The previous gateway may not have saved the beginning of its pulse.
  if (now <= command.expiry + max_trip_delay + device_timeout) {
    set_coil_state(command.operation, true);
  }
  if (!matches_state(command)) {
    return command;
  }
  const GridTime write_time = std::min(now, command.expiry);
  if (now <= command.expiry + device_timeout) {
    pending_ = {.command = command,
                .arrival_time = now,
                .result = WriteResult::unanswered,
                .first_effect_time = command.expiry - max_command_lifetime,
                .last_effect_time = write_time + response_timeout + max_travel_time};
  }
  if (command.operation == BreakerOperation::close) {
    record_.close_time = std::max(record_.close_time, write_time);
    close_lockout_end_ = write_time + close_lockout_time;
    may_repeat_close_ = true;
  } else if (command.mode != TripMode::operator_command) {
    command.expiry += failover_allowance;
  }
  return command;
}

void BreakerTracker::inherit_observation(GridTime time, bool is_known, bool is_unobserved) {
  observed_time_ = is_known ? std::max(observed_time_, time) : observed_time_;
  record_.is_unobserved |= is_unobserved;
}

bool BreakerTracker::is_close_locked(GridTime now) const {
  const bool has_counter = reading_ && reading_->counter;
  return now < close_lockout_end_ || (!has_counter && record_.close_time != GridTime() &&
                                      now < record_.close_time + uncounted_lockout_time);
}

bool BreakerTracker::matches_state(const BreakerCommand& command) const {
  return to_breaker_state(record_.movement_count) ==
         BreakerState{command.operation_count, command.operation == BreakerOperation::close};
}

bool BreakerTracker::is_counter_ahead() const {
  if (!reading_ || !reading_->counter || !record_.baseline) {
    return false;
  }
  const std::uint16_t step = *reading_->counter - record_.baseline->counter;
  return step <= max_counter_step && record_.baseline->operation_count + step >
                                         to_breaker_state(record_.movement_count).operation_count;
}

bool BreakerTracker::is_counter_settled(GridTime now) const {
  const bool may_lead_contacts = record_.movement_count % 2 == 0 && is_counter_ahead() &&
                                 current_.has_stayed_idle_since(now, now);
  return now - stable_since_ >= (may_lead_contacts ? max_contact_delay : counter_settling_time);
}

bool BreakerTracker::is_counter_restored(std::uint16_t counter, std::uint32_t opening_count) const {
  const bool may_have_opened = has_polling_gap_ || record_.close_time != GridTime();
  return (opening_count > 1 || !may_have_opened) &&
         matches_baseline(record_.previous_baseline, counter,
                          to_breaker_state(record_.movement_count));
}

/// Adds the openings that were reclosed between two polls.
void BreakerTracker::apply_counter(GridTime now, std::uint16_t counter) {
  BreakerState state = to_breaker_state(record_.movement_count);
  CounterBaseline baseline{counter, state.operation_count};
  if (record_.baseline) {
    const std::uint16_t step = counter - record_.baseline->counter;
    const std::uint32_t device_count = record_.baseline->operation_count + step;
    const bool is_ahead = device_count > state.operation_count;
    if (is_ahead && is_counter_restored(counter, device_count - state.operation_count)) {
      record_.previous_baseline.reset();
      // A crew's closing onto a fault can be shorter than a poll interval, and also adds 1.
      record_.is_unobserved |= state.is_open && step == 1;
    } else if (step > max_counter_step || (step > 1 && has_counter_jumped_)) {
      record_.previous_baseline = record_.baseline;
      // A replacement's counter need not start from 0, so only the load confirms its openings.
      const std::uint32_t interruption_count =
          current_.get_interruption_count() - baseline_interruption_count_;
      baseline.operation_count =
          std::max(state.operation_count, record_.baseline->operation_count +
                                              std::min<std::uint32_t>(counter, interruption_count));
    } else if (device_count < state.operation_count && now - stable_since_ >= max_counter_delay) {
      record_.previous_baseline = record_.baseline;
    } else if (!is_ahead || !current_.has_flowed_since(
                                baseline_time_ - (step == 1 ? max_counter_delay : 0s), now)) {
      baseline.operation_count = device_count;
    }
  }
  if (baseline.operation_count > state.operation_count) {
    state.operation_count = baseline.operation_count;
    record_.is_opening_explained = is_opening_timed_ = false;
  }
  record_.movement_count = count_movements(state);
  record_.baseline = baseline;
  baseline_time_ = now;
  baseline_interruption_count_ = current_.get_interruption_count();
}

void BreakerTracker::confirm_state(const BreakerState& fleet_state, bool is_saved) {
  const std::uint32_t fleet_count = count_movements(fleet_state);
  if (std::exchange(is_confirmed_, true) || fleet_count <= initial_count_) {
    return;
  }
  if (record_.movement_count == initial_count_) {
    record_.is_opening_explained = false;
    record_.close_time = {};
  }
  record_.movement_count = first_read_count_
                               ? move_to_position(fleet_count, *first_read_count_ % 2 == 1) +
                                     (record_.movement_count - *first_read_count_)
                               : fleet_count;
  previous_count_ = record_.movement_count;
  saved_count_ = is_saved ? fleet_count : saved_count_;
}

void BreakerTracker::inherit_baseline(std::uint32_t counter_id, const CounterBaseline& baseline) {
  if (!is_confirmed_ && !record_.baseline && counter_id != 0 && counter_id == record_.counter_id) {
    record_.baseline = baseline;
  }
}

void BreakerTracker::mark_saved(const CounterRecord& record) {
  saved_count_ = std::max(saved_count_, record.movement_count);
}

bool BreakerTracker::is_reachable(GridTime now) const {
  return now - response_time_ <= device_timeout;
}

BreakerStatus BreakerTracker::get_status(GridTime sample_time, GridTime now) const {
  const std::uint32_t count = sample_time > change_time_ ? record_.movement_count : previous_count_;
  // A closing is withheld until it is saved. Otherwise a trip and a crash could follow it, and the
  // restarted tracker would take the open breaker for the previous opening. If the disk fails,
  // the breaker must still trip, and `confirm_state` recovers the closing from the coordinators.
  const std::uint32_t visible_count =
      now - movement_time_ > device_timeout ? count : std::min(count, saved_count_ | 1);
  // The counter of a closed breaker that is being polled may merely lead its contacts.
  const bool is_current =
      now - read_time_ <= device_timeout &&
      now - debounce_start_.value_or(now) <= max_interruption_delay &&
      !has_trip_interrupted_load() && sample_time > unknown_until_sample_ &&
      !(pending_ && pending_->invalidates_reading(request_time_, std::min(sample_time, now))) &&
      !(is_counter_ahead() && (has_polling_gap_ || count % 2 == 1));
  return {.state = to_breaker_state(visible_count),
          .is_saved = is_confirmed_ && visible_count <= saved_count_,
          .is_known = is_confirmed_ && visible_count == count && is_current};
}

bool BreakerTracker::accepts_command(GridTime now, const BreakerCommand& command) const {
  const BreakerStatus status = get_status(GridTime::max(), now);
  const bool is_close = command.operation == BreakerOperation::close;
  const bool is_queued_trip = command.mode != TripMode::operator_command && !is_close && pending_ &&
                              pending_->result == WriteResult::unsent &&
                              pending_->arrival_time <= command.expiry &&
                              now <= command.expiry + max_trip_delay && is_reachable(now);
  return (now <= command.expiry || is_queued_trip) &&
         status.state == BreakerState{command.operation_count, is_close} &&
         (!is_close || (status.is_saved && status.is_known && !is_close_locked(now) &&
                        (!record_.is_unobserved || command.may_close_unobserved)));
}

}  // namespace zomara

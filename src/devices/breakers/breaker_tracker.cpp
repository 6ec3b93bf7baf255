#include "devices/breakers/breaker_tracker.hpp"

#include <algorithm>
#include <utility>

#include "common/protocol/report.hpp"
#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// A device updates its counter and its contacts at different moments, so they are compared only
/// once both have been unchanged for this long.
constexpr Duration counter_settling_time = 500ms;
/// A larger step, modulo 65,536, is a counter that was reset or replaced.
constexpr std::uint16_t max_counter_step = 100;
/// Close commands with shorter intervals repeat one order, which gets one pulse.
constexpr Duration close_lockout_time = 2s;
/// Without a counter, a breaker that reads open after a pulse may have closed onto a fault. This
/// outlasts the retries of a restore.
constexpr Duration uncounted_lockout_time = std::chrono::minutes(10);
/// Half of the time for which a relay reports that its unread breaker is opening.
constexpr Duration max_trip_delay = 2s;

std::uint32_t move_to_position(std::uint32_t movement_count, bool is_open) {
  return movement_count + ((movement_count % 2 == 1) == is_open ? 0 : 1);
}

BreakerState to_breaker_state(std::uint32_t movement_count) {
  return {(movement_count + 1) / 2, movement_count % 2 == 1};
}

}  // namespace

BreakerTracker::BreakerTracker(const CounterRecord& saved)
    : record_(saved),
      initial_count_(saved.movement_count),
      saved_count_(saved.movement_count),
      previous_count_(saved.movement_count) {}

void BreakerTracker::add_reading(GridTime now, const BreakerReading& reading,
                                 Duration poll_duration) {
  if (debounce_opening(now, reading)) {
    response_time_ = now;
    return;
  }
  has_polling_gap_ |= now - read_time_ > device_timeout;
  const std::uint32_t count = record_.movement_count;
  record_.movement_count = move_to_position(count, reading.is_open);
  first_read_count_ = first_read_count_.value_or(record_.movement_count);
  if (std::exchange(reading_, reading) != reading) {
    stable_since_ = now;
  } else if (reading.counter && is_confirmed_ && now - stable_since_ >= counter_settling_time) {
    if (is_counter_ahead()) {
      unknown_until_sample_ = read_time_;
    }
    has_polling_gap_ = false;
    apply_counter(*reading.counter);
  }
  if (record_.movement_count != count) {
    previous_count_ = count;
    change_time_ = read_time_;
    movement_time_ = now;
  }
  read_time_ = response_time_ = now;
  request_time_ = now - poll_duration;
  resolve_command(now, record_.movement_count != count);
}

bool BreakerTracker::debounce_opening(GridTime now, const BreakerReading& reading) {
  if (pending_ || !reading.is_open || !reading.counter ||
      reading_ != BreakerReading{false, reading.counter} || is_counter_ahead()) {
    debounce_start_.reset();
    return false;
  }
  debounce_start_ = debounce_start_.value_or(now);
  if (now - *debounce_start_ >= counter_settling_time) {
    debounce_start_.reset();
  }
  return debounce_start_.has_value();
}

void BreakerTracker::resolve_command(GridTime now, bool has_moved) {
  if (has_moved) {
    close_lockout_end_ = {};
  }
  if (!pending_) {
    return;
  }
  // Nothing shows that the command caused this movement. A relay attributes no late opening that
  // it first sees as unknown.
  if (has_moved && pending_->result != WriteResult::acknowledged &&
      now > pending_->execution_time.value_or(pending_->command.expiry) + max_travel_time) {
    unknown_until_ = now + device_timeout;
  }
  if (pending_->result == WriteResult::unanswered) {
    pending_->execution_time = pending_->execution_time.value_or(now);
  }
  if (has_moved && pending_->invalidates_reading(change_time_, now)) {
    unknown_until_sample_ = change_time_;
  }
  if (has_moved || request_time_ > pending_->get_deadline()) {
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
  if (now < close_lockout_end_) {
    if (!may_repeat_close_) {
      close_lockout_end_ = std::max(close_lockout_end_, now + close_lockout_time);
    }
  } else if (!pending_) {
    pending_ = {command, now};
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
  if (pending_->command.operation == BreakerOperation::close) {
    const bool has_counter = reading_ && reading_->counter;
    close_lockout_end_ = result == WriteResult::unsent
                             ? GridTime()
                             : now + (has_counter ? close_lockout_time : uncounted_lockout_time);
    may_repeat_close_ = has_counter && result == WriteResult::unanswered;
  }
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

/// Adds the openings that were reclosed between two polls.
void BreakerTracker::apply_counter(std::uint16_t counter) {
  BreakerState state = to_breaker_state(record_.movement_count);
  CounterBaseline baseline{counter, state.operation_count};
  if (record_.baseline) {
    const std::uint16_t step = counter - record_.baseline->counter;
    const auto& old = baseline_before_reset_;
    const bool is_preset =
        old && step > 1 &&
        counter ==
            static_cast<std::uint16_t>(old->counter + state.operation_count - old->operation_count);
    if (is_preset) {
      baseline_before_reset_.reset();
    } else if (step > max_counter_step) {
      baseline_before_reset_ = record_.baseline;
    } else {
      baseline.operation_count = record_.baseline->operation_count + step;
    }
  }
  state.operation_count = std::max(state.operation_count, baseline.operation_count);
  record_ = {count_movements(state), baseline};
}

void BreakerTracker::confirm_state(const BreakerState& fleet_state) {
  const std::uint32_t fleet_count = count_movements(fleet_state);
  if (std::exchange(is_confirmed_, true) || fleet_count <= initial_count_) {
    return;
  }
  record_.movement_count = first_read_count_
                               ? move_to_position(fleet_count, *first_read_count_ % 2 == 1) +
                                     (record_.movement_count - *first_read_count_)
                               : fleet_count;
  previous_count_ = record_.movement_count;
  saved_count_ = fleet_count;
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
      now - read_time_ <= device_timeout && now >= unknown_until_ && !debounce_start_ &&
      sample_time > unknown_until_sample_ &&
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
         (!is_close || (status.is_saved && status.is_known && now >= close_lockout_end_));
}

}  // namespace zomara

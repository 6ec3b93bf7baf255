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

void BreakerTracker::add_reading(GridTime now, const BreakerReading& reading) {
  const std::uint32_t count = record_.movement_count;
  record_.movement_count = move_to_position(count, reading.is_open);
  first_read_count_ = first_read_count_.value_or(record_.movement_count);
  if (std::exchange(reading_, reading) != reading) {
    stable_since_ = now;
  } else if (reading.counter && is_confirmed_ && now - stable_since_ >= counter_settling_time) {
    apply_counter(*reading.counter);
  }
  if (record_.movement_count != count) {
    previous_count_ = count;
    change_time_ = read_time_;
  }
  read_time_ = now;
}

/// Adds the openings that were reclosed between two polls.
void BreakerTracker::apply_counter(std::uint16_t counter) {
  BreakerState state = to_breaker_state(record_.movement_count);
  CounterBaseline baseline{counter, state.operation_count};
  if (record_.baseline) {
    const std::uint16_t step = counter - record_.baseline->counter;
    if (step <= max_counter_step) {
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

bool BreakerTracker::is_reachable(GridTime now) const { return now - read_time_ <= device_timeout; }

BreakerStatus BreakerTracker::get_status(GridTime sample_time, GridTime now) const {
  const std::uint32_t count = sample_time > change_time_ ? record_.movement_count : previous_count_;
  // A closing is withheld until it is saved. Otherwise a trip and a crash could follow it, and the
  // restarted tracker would take the open breaker for the previous opening.
  const std::uint32_t visible_count = std::min(count, saved_count_ | 1);
  return {.state = to_breaker_state(visible_count),
          .is_saved = is_confirmed_ && visible_count <= saved_count_,
          .is_known = is_confirmed_ && visible_count == count && is_reachable(now)};
}

bool BreakerTracker::accepts_command(GridTime now, const BreakerCommand& command) const {
  const BreakerStatus status = get_status(GridTime::max(), now);
  const bool is_close = command.operation == BreakerOperation::close;
  return now <= command.expiry && status.state == BreakerState{command.operation_count, is_close} &&
         (!is_close || (status.is_saved && status.is_known));
}

}  // namespace zomara

#include "relay/log/movement_timer.hpp"

#include <utility>

#include "common/protocol/log_limits.hpp"

namespace zomara {
namespace {

/// After a longer gap between samples, the time of a movement is unknown.
constexpr Duration max_timing_gap = 100ms;
/// A commanded breaker is unknown during its travel, and until its contacts follow within 0.5 s.
constexpr Duration max_unknown_duration = max_travel_time + 500ms;

constexpr bool has_bit(std::uint64_t mask, std::size_t index) { return (mask >> index & 1) != 0; }

}  // namespace

void MovementTimer::add_sample(const Sample& sample) {
  const GridTime previous_time = std::exchange(time_, sample.time);
  is_continuous_ = time_ - previous_time <= max_timing_gap;
  previous_unknown_breakers_ = std::exchange(unknown_breakers_, sample.unknown_breakers);
  const std::uint64_t newly_unknown = unknown_breakers_ & ~previous_unknown_breakers_;
  const std::uint64_t interruption_changes =
      std::exchange(interrupted_breakers_, sample.interrupted_breakers) ^
      sample.interrupted_breakers;
  if ((newly_unknown | interruption_changes) == 0) {
    return;
  }
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    Breaker& breaker = breakers_[index];
    if (has_bit(newly_unknown, index)) {
      breaker.known_time = previous_time;
    }
    if (has_bit(interruption_changes, index) && !sample.breakers[index].is_open) {
      breaker.interruption_time = has_bit(interrupted_breakers_, index)
                                      ? std::optional(is_continuous_ ? time_ : GridTime())
                                      : std::nullopt;
    }
  }
}

std::optional<GridTime> MovementTimer::find_opening_time(const Sample& sample,
                                                         std::size_t index) const {
  const std::optional<GridTime>& interruption_time = breakers_[index].interruption_time;
  if (has_bit(sample.untimed_openings, index) || interruption_time == GridTime()) {
    return std::nullopt;
  }
  return interruption_time ? interruption_time : find_movement_time(index);
}

std::optional<GridTime> MovementTimer::find_closing_time(const Sample& sample,
                                                         std::size_t index) const {
  // It is open again, or a gateway has corrected a provisional count.
  const bool is_unseen =
      sample.breakers[index].is_open &&
      has_bit(previous_unknown_breakers_ | unknown_breakers_ | sample.untimed_openings, index);
  return is_unseen ? std::nullopt : find_movement_time(index);
}

void MovementTimer::finish_movement(const Sample& sample, std::size_t index) {
  Breaker& breaker = breakers_[index];
  breaker.interruption_time.reset();
  if (has_bit(sample.unknown_breakers, index)) {
    breaker.known_time = {};
  }
}

std::optional<GridTime> MovementTimer::find_movement_time(std::size_t index) const {
  const bool was_unread = has_bit(previous_unknown_breakers_, index) &&
                          time_ - breakers_[index].known_time > max_unknown_duration;
  return is_continuous_ && !was_unread ? std::optional(time_) : std::nullopt;
}

}  // namespace zomara

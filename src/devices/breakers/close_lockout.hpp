#pragma once

#include <cstdint>

#include "common/core/time.hpp"

namespace zomara {

/// Gives the repeated commands of one close order a single pulse.
///
///     any --write_sent--> unanswered --write_acknowledged--> acknowledged
///     any --write_refused, breaker_moved--> released
class CloseLockout {
 public:
  enum class Event : std::uint8_t {
    write_sent,
    write_acknowledged,
    write_refused,
    command_repeated,  ///< While `is_locked`.
    breaker_moved,
  };

  /// See `CounterRecord::close_time`.
  explicit CloseLockout(GridTime saved_pulse_time);

  void apply_event(GridTime time, Event event);

  bool is_locked(GridTime now, bool has_counter) const;
  /// Whether a pulse was sent, and the breaker has not been seen to move since.
  bool has_unresolved_pulse() const { return phase_ != Phase::released; }
  GridTime get_pulse_time() const { return pulse_time_; }

 private:
  enum class Phase : std::uint8_t { released, unanswered, acknowledged };

  Phase phase_;
  // Both are the epoch in `released`.
  GridTime pulse_time_;
  GridTime end_time_;
};

}  // namespace zomara

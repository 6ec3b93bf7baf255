#pragma once

#include <array>
#include <optional>
#include <utility>

#include "common/core/process_bus.hpp"

namespace zomara {

/// A breaker and its two coils, as they really are.
struct BreakerModel {
  static constexpr Duration travel_time = 60ms;
  /// Of a closing onto a fault.
  static constexpr Duration protection_time = 60ms;

  struct Movement {
    GridTime time;
    bool is_opening = false;
    bool is_local = false;  ///< A crew or a protection causes it.
  };

  void move_breaker(const Movement& movement) {
    if (state.is_open == movement.is_opening) {
      return;
    }
    state = {state.operation_count + (movement.is_opening ? 1 : 0), movement.is_opening};
    last_movement = movement;
    next_movement.reset();
    is_close_blocked = movement.is_opening && movement.is_local;
    if (!movement.is_opening && has_line_fault) {
      next_movement = {movement.time + protection_time, true, true};
    }
  }

  void advance_time(GridTime now) {
    if (next_movement && next_movement->time <= now) {
      move_breaker(*std::exchange(next_movement, std::nullopt));
    }
  }

  /// Returns true if the write begins a pulse.
  bool write_coil(GridTime now, BreakerOperation operation, bool is_on) {
    const bool was_on = std::exchange(is_coil_on.at(to_index(operation)), is_on);
    const bool is_opening = operation == BreakerOperation::open;
    if (is_on && !was_on && !std::exchange(ignores_next_pulse, false) &&
        state.is_open != is_opening && !next_movement) {
      next_movement = {now + travel_time, is_opening, false};
    }
    return is_on && !was_on;
  }

  BreakerState state;
  Movement last_movement;
  std::optional<Movement> next_movement;
  std::array<bool, 2> is_coil_on{};
  bool is_close_blocked = false;
  bool ignores_next_pulse = false;
  bool has_line_fault = false;
};

}  // namespace zomara

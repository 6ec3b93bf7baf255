#pragma once

#include <optional>

#include "common/core/time.hpp"

namespace zomara {

/// Rejects the readings of an auxiliary contact that bounces after a movement.
class ContactDebouncer {
 public:
  /// A real reversal, such as a trip after a closing onto a fault, lasts and is accepted
  /// afterwards.
  static constexpr Duration bounce_time = 50ms;

  /// Returns false if `is_open` reverses a movement that was read less than `bounce_time` ago.
  bool accept_position(GridTime now, bool is_open) {
    if (is_open_ && *is_open_ != is_open) {
      if (now - movement_time_ < bounce_time) {
        return false;
      }
      movement_time_ = now;
    }
    is_open_ = is_open;
    return true;
  }

 private:
  std::optional<bool> is_open_;
  GridTime movement_time_;
};

}  // namespace zomara

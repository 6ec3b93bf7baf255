#include "concentrator/incident/movement_ledger.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// No breaker moves away and back this quickly, so nearer dates are those of one movement.
constexpr int min_cycle_count = count_samples(100ms);

constexpr double rounding_error_mw = 1e-6;

}  // namespace

void MovementLedger::add_movements(GridTime now, const std::vector<Movement>& movements) {
  for (const Movement& movement : movements) {
    add_movement(movement);
  }
  openings_.erase(openings_.begin(),
                  openings_.lower_bound(to_sample_index(now - opening_retention)));
}

void MovementLedger::add_movement(const Movement& movement) {
  Movement& known = newest_movements_[movement.feeder];
  const bool has_same_direction = movement.is_open == known.is_open;
  if (has_same_direction ? movement.previous_index > known.index + min_cycle_count
                         : movement.index > known.index) {
    known = movement;
    count_movement(known, 1);
  } else if (has_same_direction && movement.index >= known.previous_index - min_cycle_count &&
             (movement.index < known.index || (movement.is_ordered && !known.is_ordered))) {
    count_movement(known, -1);
    known.index = std::min(known.index, movement.index);
    known.is_ordered |= movement.is_ordered;
    count_movement(known, 1);
  }
}

void MovementLedger::count_movement(const Movement& movement, double sign) {
  OpenedLoad& opened = openings_[movement.index];
  (movement.is_open && !movement.is_ordered ? opened.automatic_mw : opened.manual_mw) +=
      sign * (movement.is_open ? movement.load_mw : -movement.load_mw);
  if (std::abs(opened.automatic_mw) + std::abs(opened.manual_mw) < rounding_error_mw) {
    openings_.erase(movement.index);
  }
}

}  // namespace zomara

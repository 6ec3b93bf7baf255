#pragma once

#include <algorithm>

// The limits by which both a run's verdict and an operator's incident report judge an incident.
// Node logic has its own, tighter limits, so that changing one of those cannot move the check.

namespace zomara {

/// Frequency is back in the steady band this long after a loss. Closer losses form one incident.
inline constexpr double loss_recovery_s = 10;

/// A smaller loss may shed nothing.
inline constexpr double optional_loss_mw = 10;

/// From a table's oldest input to a trip command that uses the table.
inline constexpr double table_max_age_s = 30;

/// The largest allowed difference between the total shed and `deficit_mw`.
constexpr double get_shed_tolerance_mw(double deficit_mw) {
  return std::max(0.1 * deficit_mw, 3.0);
}

}  // namespace zomara

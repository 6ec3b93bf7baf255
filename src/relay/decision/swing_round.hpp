#pragma once

#include "relay/decision/slow_round.hpp"
#include "relay/decision/timing.hpp"

namespace zomara {

/// A step may take the covered share, which is exact even if the deficit is not, this far past 1.
inline constexpr double max_excess_share = 0.06;

/// Damps the governors' swing after a loss with one step of shed load. A step does that best as
/// frequency falls through nominal, and adds to the swing while it rises (journal/shed-policy.md).
class SwingRound {
 public:
  /// Whether `take_step_mw` needs the sample at `elapsed` after the newest onset.
  static bool is_due(Duration elapsed);

  /// Returns the load to shed now, or 0. A relay that `is_disconnected` waits for one more round,
  /// to see whether connected relays shed it.
  double take_step_mw(const ShedPolicy& policy, const SlowRound& frequency, bool is_disconnected);

 private:
  GridTime onset_ = distant_past;
  double covered_share_ = 0;  ///< At the previous round.
  double pending_mw_ = 0;
  Duration step_delay_{};  ///< From the onset to the round that sheds `pending_mw_`.
  bool is_complete_ = false;
};

}  // namespace zomara

#include "relay/decision/swing_round.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

constexpr Duration round_period = 500ms;
constexpr Duration first_round_delay = 5240ms;
/// One round after it, a step still opens its breakers within the incident.
constexpr Duration last_round_delay = 9240ms;

// A table of this age at the onset can expire before those rounds. A deep fall then gets its step
// once the cut is complete, which shortens the time for which the governors wind up.
constexpr Duration expiring_table_age = 17s;
constexpr Duration early_round_delay = 1160ms;
constexpr double min_completed_share = 0.95;

double compute_early_step_mw(const ShedPolicy& policy, const SlowRound& frequency) {
  const double share = policy.get_covered_share();
  if (policy.get_table_age() + (policy.get_estimate().last_onset - policy.get_estimate().onset) <
          expiring_table_age ||
      share < min_completed_share) {
    return 0;
  }
  // It grows with the fall, so that relays at different buses nearly agree.
  const double gain = std::clamp(2 * (frequency.get_fall_ratio() - 1.5), 0.0, 1.0);
  return gain * std::max(0.0, 1 + max_excess_share - share) * policy.get_deficit_mw();
}

}  // namespace

bool SwingRound::is_due(Duration elapsed) {
  return elapsed == early_round_delay ||
         (elapsed >= first_round_delay && elapsed <= last_round_delay + round_period &&
          (elapsed - first_round_delay) % round_period == 0s);
}

double SwingRound::take_step_mw(const ShedPolicy& policy, const SlowRound& frequency,
                                bool is_disconnected) {
  const Duration elapsed = policy.get_elapsed_time();
  if (elapsed == early_round_delay) {
    return compute_early_step_mw(policy, frequency);
  }
  const double share = policy.get_covered_share();
  if (policy.get_estimate().last_onset != onset_) {
    *this = {};
    onset_ = policy.get_estimate().last_onset;
    covered_share_ = share;
  }
  const double step_mw = frequency.compute_swing_step_mw(policy);
  const bool has_other_step = share - std::exchange(covered_share_, share) > min_progress;
  is_complete_ = is_complete_ || (has_other_step && step_mw + pending_mw_ > 0);
  if (is_complete_) {
    return 0;
  }
  if (pending_mw_ == 0 && elapsed <= last_round_delay &&
      (elapsed == last_round_delay || frequency.is_passing_nominal())) {
    pending_mw_ = step_mw;
    step_delay_ = elapsed + (is_disconnected ? round_period : 0s);
  }
  is_complete_ = pending_mw_ > 0 && elapsed >= step_delay_;
  return is_complete_ ? pending_mw_ : 0;
}

}  // namespace zomara

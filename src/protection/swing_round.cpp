#include "protection/swing_round.hpp"

#include <utility>

namespace zomara {
namespace {

constexpr Duration round_period = 500ms;
constexpr Duration first_round_delay = 5240ms;
/// One round after it, a step still opens its breakers within the incident.
constexpr Duration last_round_delay = 9240ms;

}  // namespace

bool SwingRound::is_due(Duration elapsed) {
  return elapsed >= first_round_delay && elapsed <= last_round_delay + round_period &&
         (elapsed - first_round_delay) % round_period == 0s;
}

double SwingRound::take_step_mw(const ShedPolicy& policy, const SlowRound& frequency,
                                bool is_disconnected) {
  const Duration elapsed = policy.get_elapsed_time();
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

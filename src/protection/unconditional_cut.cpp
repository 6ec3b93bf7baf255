#include "protection/unconditional_cut.hpp"

#include <algorithm>
#include <numeric>

#include "protection/promise_odds.hpp"

namespace zomara {
namespace {

/// It ends as the first breakers open.
constexpr Duration window_duration = 120ms;
// A smaller loss is confirmed later, so the start of the ranking has a longer window. That part is
// this share of the smallest large loss.
constexpr Duration long_window_duration = 240ms;
constexpr double long_window_share = 0.575;
// A loss with no measured step is confirmed after the window. A relay then acts until the first
// multiple of its time to confirm, and expects other relays to until the second.
constexpr double own_confirmation_ratio = 1.2;
constexpr double other_confirmation_ratio = 1.6;
/// Of this relay's median, so that the fleet stays inside `max_unconditional_share`.
constexpr double max_median_share = 0.87;

// A relay that stayed closed in the first share of an earlier cut has been replaced, and does not
// open for a further loss. Other relays, whose estimates differ, assume so of the second.
constexpr double own_replaced_share = 1.0 / 2;
constexpr double other_replaced_share = 1.0 / 3;
/// Most relays confirm a large loss at once. If this share of it opens after all, the cut stays
/// within the promised band.
constexpr double early_absent_share = 0.05;

/// Stricter than the connected relays' limit, so their first cut includes this relay's rank.
constexpr PromiseOdds first_odds = {0.45, 3e-4, 0.6};
/// At the last sample of the window, openings are calibrating the connected relays, which then
/// complete the cut.
constexpr PromiseOdds last_odds = {1e-3, 0.1, 0.9};
/// In the long window those odds apply from this sample on.
constexpr Duration max_last_odds_delay = 180ms;

Duration get_window_duration(const ShedPolicy& policy, double preceding_mw) {
  const double first_part_mw = long_window_share * policy.get_large_loss_mw();
  return preceding_mw < first_part_mw &&
                 UnconditionalCut::certain_share * policy.get_deficit_mw() < first_part_mw
             ? long_window_duration
             : window_duration;
}

}  // namespace

void UnconditionalCut::update_loss(const ShedPolicy& policy) {
  const DeficitEstimate& estimate = policy.get_estimate();
  if (estimate.last_onset > onset_) {
    if (estimate.last_onset > std::max(estimate.onset, onset_) + max_joint_loss_gap) {
      earlier_shed_mw_ = estimate.shed_mw;
      offset_mw_ = std::max(promised_share * earlier_shed_mw_, round_reach_mw_);
    }
    onset_ = estimate.last_onset;
    confirmation_delay_ = policy.get_elapsed_time();
    own_reach_mw_.reset();
  }
  const double loss_mw = policy.get_deficit_mw() - earlier_shed_mw_;
  if (is_window_open(policy, 0) &&
      loss_mw > first_odds.min_loss_ratio * policy.get_standalone_loss_mw()) {
    reach_mw_ = offset_mw_ + promised_share * std::max(0.0, loss_mw - policy.get_credit_mw());
  }
}

bool UnconditionalCut::covers_position(const ShedPolicy& policy, const ArmedPosition& position,
                                       bool is_connected) const {
  const DeficitEstimate& estimate = policy.get_estimate();
  const double loss_mw = policy.get_deficit_mw() - earlier_shed_mw_;
  const double preceding_mw = std::max(0.0, position.preceding_mw - offset_mw_);

  if (!is_window_open(policy, position.preceding_mw) ||
      position.preceding_mw + position.load_mw < own_replaced_share * earlier_shed_mw_ ||
      preceding_mw > max_median_share * loss_mw) {
    return false;
  }
  const Duration elapsed = policy.get_elapsed_time();
  const Duration duration = get_window_duration(policy, position.preceding_mw);
  if (!is_connected && elapsed >= std::min(duration, max_last_odds_delay) && elapsed <= duration &&
      last_odds.allows_opening(
          policy, {estimate.total_mw, earlier_shed_mw_, preceding_mw, position.load_mw})) {
    return true;
  }
  return first_odds.allows_opening(policy,
                                   {estimate.missing_mw, 0, preceding_mw, position.load_mw});
}

RankingRange UnconditionalCut::get_uncertain_range(const ShedPolicy& policy, double deficit_mw,
                                                   GridTime settled_time) const {
  const Duration settled = settled_time - onset_;
  const double end_mw = max_unconditional_share * deficit_mw;
  if (settled < window_duration || settled < other_confirmation_ratio * confirmation_delay_) {
    return {other_replaced_share * earlier_shed_mw_, end_mw};
  }
  if (settled < long_window_duration) {
    // A loss that is large enough to be confirmed at once has opened the whole first part.
    const double first_part_mw = long_window_share * policy.get_large_loss_mw();
    return {std::max(0.0, deficit_mw - first_part_mw), std::min(first_part_mw, end_mw)};
  }
  return {};
}

double UnconditionalCut::get_absent_mw(const ShedPolicy& policy, double first_ranks_mw,
                                       GridTime settled_time) const {
  const double loss_mw = policy.compute_total().lower_mw - earlier_shed_mw_;
  const Duration settled =
      settled_time - onset_ - (earlier_shed_mw_ > 0 ? status_delay - first_cut_delay : 0s);
  if (loss_mw < policy.get_large_loss_mw() || settled < confirmation_delay_) {
    return 0;
  }
  return settled >= 2 * confirmation_delay_
             ? first_ranks_mw
             : std::min(first_ranks_mw, early_absent_share * loss_mw);
}

void UnconditionalCut::record_own_reach(const ShedPolicy& policy, ArmedPosition position) {
  constexpr int bisection_count = 6;
  if (policy.get_elapsed_time() != window_duration &&
      policy.get_elapsed_time() != long_window_duration) {
    return;
  }
  double low_mw = own_reach_mw_.value_or(offset_mw_);
  double high_mw = offset_mw_ + policy.get_deficit_mw() - earlier_shed_mw_;
  for (int count = 0; count < bisection_count && low_mw < high_mw; ++count) {
    position.preceding_mw = std::midpoint(low_mw, high_mw);
    (covers_position(policy, position, false) ? low_mw : high_mw) = position.preceding_mw;
  }
  own_reach_mw_ = low_mw;
}

bool UnconditionalCut::is_window_open(const ShedPolicy& policy, double preceding_mw) const {
  const Duration elapsed = policy.get_elapsed_time();
  return elapsed <= get_window_duration(policy, preceding_mw) ||
         elapsed <= own_confirmation_ratio * confirmation_delay_;
}

}  // namespace zomara

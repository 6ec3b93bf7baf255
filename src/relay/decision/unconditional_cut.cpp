#include "relay/decision/unconditional_cut.hpp"

#include <algorithm>
#include <numeric>

#include "relay/decision/promise_odds.hpp"

namespace zomara {
namespace {

/// By then the first openings have calibrated the connected relays, which are completing the cut.
constexpr Duration window_duration = 180ms;
// If the first cut of a large loss sheds little, a block of ranks has failed. The window is then
// short, so that connected relays can replace the block sooner. A relay ends its own below the
// first share, and expects other relays to below the second.
constexpr double own_failed_cut_share = 0.58;
constexpr double other_failed_cut_share = 0.54;
/// A loss that is this many times the smallest large loss is large to other relays too.
constexpr double other_large_loss_ratio = 1.2;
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
/// Connected relays pass this share of any relay's median before they are calibrated.
constexpr double early_median_share = 0.66;
/// A relay that is not open before this share is soon taken to be dead.
constexpr double first_median_share = 0.5;
static_assert(first_median_share > UnconditionalCut::certain_share);

// A relay that stayed closed in the first share of an earlier cut has been replaced, and does not
// open for a further loss. Its table can predate an earlier incident, so other relays assume so
// only up to the second, a share of the load, before that position.
constexpr double replaced_share = 0.5;
constexpr double position_error_share = 0.04;
/// Most relays confirm a large loss at once. If this share of it opens after all, the cut stays
/// within the promised band.
constexpr double early_absent_share = 0.05;

/// Relative to the standalone loss. A smaller step can be load switching, and gets no cut.
constexpr double min_cut_ratio = 0.2;
constexpr Duration max_cut_duration = 1200ms;
constexpr double incomplete_cut_share = 0.6;
/// After this, only late openings add to the cut, because they take turns.
constexpr double completed_cut_share = 0.93;

/// The total includes a further loss a few samples before the onsets do. The shed share then falls.
constexpr double min_share_ratio = 0.85;

/// Stricter than the connected relays' limit, so their first cut includes this relay's rank.
constexpr PromiseOdds first_odds = {0.45, 3e-4, 0.6};
/// For a position that is probably, but not certainly, beyond the promised share.
constexpr PromiseOdds last_odds = {1e-3, 0.1, 0.9};

}  // namespace

void UnconditionalCut::record_estimate(GridTime time, const DeficitEstimate& estimate) {
  if (estimate.last_onset <= std::max(estimate.onset, onset_)) {
    earlier_losses_.record_estimate(time, estimate);
  }
}

void UnconditionalCut::update_loss(const ShedPolicy& policy) {
  const DeficitEstimate& estimate = policy.get_estimate();
  if (estimate.last_onset > onset_) {
    if (estimate.last_onset > std::max(estimate.onset, onset_) + max_joint_loss_gap) {
      // Connected relays may have commanded the rest of the earlier cut.
      const double earlier_mw =
          earlier_losses_.get_total_before_mw(estimate.last_onset).get_quantile_mw(0.5) -
          policy.get_credit_mw();
      const bool is_cut_pending =
          earlier_mw > min_cut_ratio * policy.get_standalone_loss_mw() &&
          estimate.shed_mw < incomplete_cut_share * earlier_mw &&
          estimate.last_onset < std::max(estimate.onset, onset_) + max_cut_duration;
      earlier_shed_mw_ = is_cut_pending ? earlier_mw : estimate.shed_mw;
      offset_mw_ = std::max(promised_share * earlier_shed_mw_, round_reach_mw_);
    }
    onset_ = estimate.last_onset;
    confirmation_delay_ = policy.get_elapsed_time();
    own_reach_mw_.reset();
    growth_time_ = distant_past;
  } else if (estimate.shed_share < min_share_ratio * shed_share_ - min_progress) {
    growth_time_ = estimate.last_onset + policy.get_elapsed_time();
  }
  shed_share_ = estimate.shed_share;
  const double loss_mw = policy.get_deficit_mw() - earlier_shed_mw_;
  if (policy.get_elapsed_time() <= window_duration && loss_mw > 0) {
    first_cut_share_ = 1 - (1 - policy.get_covered_share()) * policy.get_deficit_mw() / loss_mw;
  }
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

  // Connected relays may be replacing this one, so only a loss that cannot wait for them counts.
  const bool is_fleet_ahead = policy.get_elapsed_time() > long_window_duration ||
                              earlier_shed_mw_ > min_cut_ratio * policy.get_standalone_loss_mw();
  if (is_fleet_ahead && loss_mw < policy.get_standalone_loss_mw()) {
    return false;
  }
  if (!is_window_open(policy, position.preceding_mw) ||
      policy.get_covered_share() > completed_cut_share ||
      position.preceding_mw + position.load_mw < replaced_share * earlier_shed_mw_ ||
      preceding_mw > max_median_share * loss_mw) {
    return false;
  }
  if (!is_connected &&
      policy.get_elapsed_time() <= get_window_duration(policy, position.preceding_mw) &&
      preceding_mw + position.load_mw / 2 < get_max_doubtful_mw(policy, position.preceding_mw) &&
      last_odds.allows_opening(
          policy, {estimate.total_mw, earlier_shed_mw_, preceding_mw, position.load_mw})) {
    return true;
  }
  return first_odds.allows_opening(policy,
                                   {estimate.missing_mw, 0, preceding_mw, position.load_mw});
}

RankingRange UnconditionalCut::get_uncertain_range(const ShedPolicy& policy, double end_mw,
                                                   GridTime settled_time) const {
  const Duration settled = settled_time - onset_;
  const double large_loss_mw = other_large_loss_ratio * policy.get_large_loss_mw();
  const bool is_window_short = first_cut_share_ < other_failed_cut_share &&
                               policy.get_deficit_mw() - earlier_shed_mw_ > large_loss_mw;
  if (settled_time < growth_time_ + short_window_duration ||
      settled < (is_window_short ? short_window_duration : window_duration) ||
      settled < other_confirmation_ratio * confirmation_delay_) {
    return {std::max(0.0, replaced_share * earlier_shed_mw_ -
                              position_error_share * policy.get_header().load_mw()),
            end_mw};
  }
  // A loss that is large enough to be confirmed at once has opened the whole first part.
  if (settled < long_window_duration && policy.get_deficit_mw() < large_loss_mw) {
    return {0, std::min(long_window_share * policy.get_large_loss_mw(), end_mw)};
  }
  return {};
}

double UnconditionalCut::get_absent_mw(const ShedPolicy& policy, double first_ranks_mw,
                                       GridTime settled_time) const {
  const double loss_mw = policy.compute_total().lower_mw - earlier_shed_mw_;
  const Duration settled =
      settled_time - onset_ - (earlier_shed_mw_ > 0 ? status_delay - first_cut_delay : 0s);
  if (loss_mw < policy.get_large_loss_mw() || settled < confirmation_delay_ ||
      settled_time < growth_time_ + short_window_duration) {
    return 0;
  }
  return settled >= 2 * confirmation_delay_
             ? first_ranks_mw
             : std::min(first_ranks_mw, early_absent_share * loss_mw);
}

double UnconditionalCut::get_own_reach_mw() const {
  constexpr double usual_share = 0.75;
  return own_reach_mw_.value_or(offset_mw_ > 0 ? offset_mw_
                                               : usual_share / promised_share * reach_mw_);
}

void UnconditionalCut::record_own_reach(const ShedPolicy& policy, ArmedPosition position) {
  constexpr int bisection_count = 6;
  const Duration elapsed = policy.get_elapsed_time();
  if (elapsed != short_window_duration && elapsed != window_duration &&
      elapsed != long_window_duration) {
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

Duration UnconditionalCut::get_window_duration(const ShedPolicy& policy,
                                               double preceding_mw) const {
  const double first_part_mw = long_window_share * policy.get_large_loss_mw();
  if (preceding_mw < first_part_mw && certain_share * policy.get_deficit_mw() < first_part_mw) {
    return long_window_duration;
  }
  const bool is_large = policy.get_deficit_mw() - earlier_shed_mw_ > policy.get_large_loss_mw();
  return is_large && first_cut_share_ < own_failed_cut_share ? short_window_duration
                                                             : window_duration;
}

double UnconditionalCut::get_max_doubtful_mw(const ShedPolicy& policy, double preceding_mw) const {
  const double loss_mw = policy.get_deficit_mw() - earlier_shed_mw_;
  const Duration delay = first_cut_share_ > calibrating_share
                             ? window_duration
                             : std::max(window_duration, get_window_duration(policy, preceding_mw));
  if (policy.get_elapsed_time() >= delay) {
    return loss_mw;
  }
  if (policy.get_elapsed_time() <= first_cut_delay ||
      other_large_loss_ratio * loss_mw < policy.get_large_loss_mw()) {
    return 0;
  }
  if (policy.get_elapsed_time() < short_window_duration) {
    return loss_mw > policy.get_large_loss_mw() ? first_median_share * loss_mw : 0;
  }
  // The connected relays' first cut passes the lower bound too, if they also find the loss large.
  const double early_mw = early_median_share * loss_mw;
  return std::max(early_mw, std::min(policy.compute_total().lower_mw - earlier_shed_mw_,
                                     early_mw + loss_mw - policy.get_large_loss_mw()));
}

bool UnconditionalCut::is_window_open(const ShedPolicy& policy, double preceding_mw) const {
  const Duration elapsed = policy.get_elapsed_time();
  return elapsed <= get_window_duration(policy, preceding_mw) ||
         elapsed <= own_confirmation_ratio * confirmation_delay_;
}

}  // namespace zomara

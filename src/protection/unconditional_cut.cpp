#include "protection/unconditional_cut.hpp"

#include <algorithm>
#include <array>
#include <span>

namespace zomara {
namespace {

/// 60%, with a margin for the difference between two table versions.
constexpr double promised_share = 0.62;

/// Long enough for the first openings to show in the trace.
constexpr Duration window_duration = 120ms;
// A smaller loss is confirmed later, so the start of the ranking has a longer window. That part is
// this many times the standalone loss.
constexpr Duration long_window_duration = 160ms;
constexpr double long_window_ratio = 1.15;
// A loss with no measured step is confirmed after the window. A relay then acts until the first
// multiple of its time to confirm, and expects other relays to until the second.
constexpr double own_confirmation_ratio = 1.2;
constexpr double other_confirmation_ratio = 1.6;
/// Of the deficit: at this relay's median, and at the true value.
constexpr double max_median_share = 0.87;
constexpr double max_reach_share = 0.9;
/// Most relays confirm a large loss at once. If this share of it opens after all, the cut stays
/// within the promised band.
constexpr double early_absent_share = 0.05;

/// How a relay weighs two errors: staying closed inside the promised share, and opening beyond the
/// end of the cut, which breaks the order.
struct Odds {
  double min_promised_probability = 0;
  double max_beyond_odds = 0;  ///< Against lying inside the promised share.
  double min_loss_ratio = 1;   ///< The smallest loss that counts, relative to the standalone loss.
};

/// Stricter than the connected relays' limit, so their first cut includes this relay's rank.
constexpr Odds first_odds = {0.45, 1e-3, 0.6};
/// Once `calibrating_share` is shed.
constexpr Odds calibrated_odds = {1e-3, 0.1, 0.9};

struct LatePass {
  Odds odds;
  double max_covered_share = 0;
};

// Each pass gives every rank one slot, and the last slot opens its breakers within 2 s.
constexpr std::array<LatePass, 3> late_passes = {
    {{{0.2, 1}, 1.09}, {{0.01, 1}, 1.08}, {{1e-4, 0.5}, 1.05}}};
constexpr Duration first_late_slot = 700ms;
constexpr std::int64_t late_slot_count = 4;
/// Of the deficit: what adjacent cut-off ranks can open in one slot.
constexpr double late_slot_share = 0.04;
constexpr double min_completed_share = 0.88;

/// The loss is `posterior` less `base_mw`, and its cut reaches the feeder after `preceding_mw`.
bool has_odds(const Odds& odds, const ShedPolicy& policy, const Mixture& posterior, double base_mw,
              double preceding_mw, double feeder_mw) {
  const double drift = policy.get_drift_ratio();
  const double min_promised_mw =
      std::max((preceding_mw + feeder_mw) / (promised_share * drift) + policy.get_credit_mw(),
               odds.min_loss_ratio * policy.get_standalone_loss_mw());
  const double promised = 1 - posterior.get_probability_below(base_mw + min_promised_mw);
  return promised > odds.min_promised_probability &&
         posterior.get_probability_below(base_mw + policy.get_credit_mw() + drift * preceding_mw +
                                         feeder_mw / 2) < odds.max_beyond_odds * promised;
}

}  // namespace

void UnconditionalCut::update_loss(const ShedPolicy& policy) {
  const DeficitEstimate& estimate = policy.get_estimate();
  if (estimate.last_onset > onset_) {
    if (estimate.last_onset > std::max(estimate.onset, onset_ + breaker_confirmation_time)) {
      earlier_shed_mw_ = estimate.shed_mw;
      offset_mw_ = std::max(promised_share * earlier_shed_mw_, round_reach_mw_);
    }
    onset_ = estimate.last_onset;
    confirmation_delay_ = policy.get_elapsed_time();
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
  // A relay that an earlier cut passed over has been replaced.
  if (!is_window_open(policy, position.preceding_mw) ||
      position.preceding_mw + position.load_mw < earlier_shed_mw_ / 2 ||
      preceding_mw > max_median_share * loss_mw) {
    return false;
  }
  if (!is_connected && policy.get_elapsed_time() <= long_window_duration &&
      estimate.shed_mw - earlier_shed_mw_ > calibrating_share * loss_mw) {
    return has_odds(calibrated_odds, policy, estimate.total_mw, earlier_shed_mw_, preceding_mw,
                    position.load_mw);
  }
  return has_odds(first_odds, policy, estimate.missing_mw, 0, preceding_mw, position.load_mw);
}

RankingRange UnconditionalCut::get_doubtful_range(const ShedPolicy& policy, double deficit_mw,
                                                  GridTime settled_time) const {
  const Duration settled = settled_time - onset_;
  const double end_mw = max_reach_share * deficit_mw;
  if (settled < window_duration || settled < other_confirmation_ratio * confirmation_delay_) {
    return {earlier_shed_mw_ / 3, end_mw};
  }
  if (settled < long_window_duration) {
    // A loss that is large enough to be confirmed at once has opened the whole first part.
    const double first_part_mw = long_window_ratio * policy.get_standalone_loss_mw();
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

double UnconditionalCut::compute_max_reach_mw(const ShedPolicy& policy) const {
  const double loss_mw =
      policy.get_estimate().total_mw.get_quantile_mw(1 - calibrated_odds.min_promised_probability) -
      earlier_shed_mw_;
  if (loss_mw < calibrated_odds.min_loss_ratio * policy.get_standalone_loss_mw()) {
    return reach_mw_;
  }
  return offset_mw_ + std::min(promised_share * loss_mw,
                               max_median_share * (policy.get_deficit_mw() - earlier_shed_mw_));
}

bool UnconditionalCut::is_window_open(const ShedPolicy& policy, double preceding_mw) const {
  const Duration elapsed = policy.get_elapsed_time();
  const bool is_long = preceding_mw < long_window_ratio * policy.get_standalone_loss_mw();
  return elapsed <= (is_long ? long_window_duration : window_duration) ||
         elapsed <= own_confirmation_ratio * confirmation_delay_;
}

bool is_late_opening_due(const ShedPolicy& policy, const ArmedPosition& position) {
  const DeficitEstimate& estimate = policy.get_estimate();
  const Duration delay =
      estimate.last_onset + policy.get_elapsed_time() - estimate.onset - first_late_slot;
  const std::int64_t slot = delay / breaker_confirmation_time;
  // The posterior of a sum of losses says little about the first.
  if (estimate.last_onset - estimate.onset > long_window_duration || delay < 0s ||
      slot / late_slot_count >= std::ssize(late_passes) ||
      slot % late_slot_count != position.rank % late_slot_count) {
    return false;
  }
  const double covered_share = policy.get_covered_share();
  if (covered_share < min_completed_share ||
      position.preceding_mw > max_reach_share * policy.get_deficit_mw()) {
    return false;
  }
  const double added_share = std::max(late_slot_share, position.load_mw / policy.get_deficit_mw());
  return std::ranges::any_of(std::span(late_passes).first(slot / late_slot_count + 1),
                             [&](const LatePass& pass) {
                               return covered_share + added_share < pass.max_covered_share &&
                                      has_odds(pass.odds, policy, estimate.total_mw, 0,
                                               position.preceding_mw, position.load_mw);
                             });
}

}  // namespace zomara

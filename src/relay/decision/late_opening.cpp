#include "relay/decision/late_opening.hpp"

#include <algorithm>
#include <array>

#include "relay/decision/promise_odds.hpp"

namespace zomara {
namespace {

struct LatePass {
  std::int64_t index = 0;
  PromiseOdds odds;
  double max_covered_share = 0;
  double slot_share = 0.04;  ///< Of the deficit: what adjacent cut-off ranks can open in one slot.
};

constexpr PromiseOdds make_odds(double min_promised_probability, double max_beyond_odds) {
  // Connected relays stop short of the deficit.
  return {.min_promised_probability = min_promised_probability,
          .max_beyond_odds = max_beyond_odds,
          .cut_share = 0.95};
}

// Each pass gives every rank one slot, and the last slot opens its breakers within 2 s.
// The less probable the promise, the further the cut must be from its limit.
constexpr std::array<LatePass, 5> passes = {{{0, make_odds(0.4, 1), 1.09},
                                             {1, make_odds(0.03, 1), 1.08},
                                             {2, make_odds(0.03, 1), 1.09, 0.02},
                                             {2, make_odds(3e-3, 0.5), 1.065},
                                             {2, make_odds(1e-4, 0.5), 1.035}}};
constexpr Duration first_slot_delay = 700ms;
/// The cut for a further loss can be in transit for this long.
constexpr Duration further_cut_duration = 500ms;
constexpr std::int64_t slot_count = 4;

/// Until the last pass, a relay waits for connected relays to complete the cut this far.
constexpr double min_completed_share = 0.88;

}  // namespace

void LateOpening::update_loss(const ShedPolicy& policy) {
  const DeficitEstimate& estimate = policy.get_estimate();
  // Close losses can be confirmed together, and then only their sum is known.
  const Duration loss_gap = estimate.last_onset - estimate.onset;
  first_gap_ = first_loss_.is_empty() && loss_gap <= max_joint_loss_gap ? loss_gap : first_gap_;
  if (loss_gap <= first_gap_) {
    first_loss_.record_estimate(estimate.last_onset + policy.get_elapsed_time(), estimate);
  }
}

bool LateOpening::is_due(const ShedPolicy& policy, const ArmedPosition& position) const {
  const DeficitEstimate& estimate = policy.get_estimate();
  const Duration loss_gap = estimate.last_onset - estimate.onset;
  const Duration delay = loss_gap + policy.get_elapsed_time() - first_slot_delay;
  const std::int64_t slot_index = delay / breaker_confirmation_time;
  const std::int64_t pass_index = slot_index / slot_count;
  const double covered_share = policy.get_covered_share();
  if (delay < 0s || policy.get_elapsed_time() < further_cut_duration ||
      pass_index > passes.back().index || slot_index % slot_count != position.rank % slot_count ||
      (covered_share < min_completed_share && pass_index < passes.back().index) ||
      position.preceding_mw > max_unconditional_share * policy.get_deficit_mw()) {
    return false;
  }
  const double own_share = position.load_mw / policy.get_deficit_mw();
  const LossPosition loss_position{
      loss_gap > 0s ? first_loss_.get_total_before_mw(estimate.last_onset) : estimate.total_mw, 0,
      position.preceding_mw, position.load_mw};
  // After a further loss the covered share is less exact, so only a probable promise counts.
  return std::ranges::any_of(passes, [&](const LatePass& pass) {
    return pass.index <= (loss_gap > first_gap_ ? 0 : pass_index) &&
           covered_share + std::max(pass.slot_share, own_share) < pass.max_covered_share &&
           pass.odds.allows_opening(policy, loss_position);
  });
}

}  // namespace zomara

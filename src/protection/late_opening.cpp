#include "protection/late_opening.hpp"

#include <algorithm>
#include <array>
#include <span>

#include "protection/promise_odds.hpp"

namespace zomara {
namespace {

struct LatePass {
  PromiseOdds odds;
  double max_covered_share = 0;
};

// Each pass gives every rank one slot, and the last slot opens its breakers within 2 s.
constexpr std::array<LatePass, 3> passes = {
    {{{0.4, 1}, 1.09}, {{0.03, 1}, 1.08}, {{1e-4, 0.5}, 1.05}}};
constexpr Duration first_slot_delay = 700ms;
constexpr std::int64_t slot_count = 4;

// Shares of the deficit.
constexpr double slot_share = 0.04;  ///< What adjacent cut-off ranks can open in one slot.
/// Until the last pass, a relay waits for connected relays to complete the cut this far.
constexpr double min_completed_share = 0.88;

}  // namespace

bool is_late_opening_due(const ShedPolicy& policy, const ArmedPosition& position,
                         double earlier_shed_mw) {
  const DeficitEstimate& estimate = policy.get_estimate();
  const Duration loss_gap = estimate.last_onset - estimate.onset;
  const Duration delay = loss_gap + policy.get_elapsed_time() - first_slot_delay;
  const std::int64_t slot_index = delay / breaker_confirmation_time;
  const std::int64_t pass_count = slot_index / slot_count + 1;
  const double covered_share = policy.get_covered_share();
  if (delay < 0s || pass_count > std::ssize(passes) ||
      slot_index % slot_count != position.rank % slot_count ||
      (covered_share < min_completed_share && pass_count < std::ssize(passes)) ||
      position.preceding_mw > max_unconditional_share * policy.get_deficit_mw()) {
    return false;
  }
  const double added_share = std::max(slot_share, position.load_mw / policy.get_deficit_mw());
  // The promise is for the first loss. After a further one, only its cut shows how large it was.
  const double later_loss_mw =
      loss_gap > max_joint_loss_gap ? std::max(0.0, policy.get_deficit_mw() - earlier_shed_mw) : 0;
  const LossPosition loss_position{estimate.total_mw, later_loss_mw, position.preceding_mw,
                                   position.load_mw};
  return std::ranges::any_of(std::span(passes).first(later_loss_mw > 0 ? 1 : pass_count),
                             [&](const LatePass& pass) {
                               return covered_share + added_share < pass.max_covered_share &&
                                      pass.odds.allows_opening(policy, loss_position);
                             });
}

}  // namespace zomara

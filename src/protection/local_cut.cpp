#include "protection/local_cut.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// The first round comes when a connected fleet would have finished, and each waits for the trace
/// to show the effect of the last.
constexpr Duration first_round_delay = 420ms;
/// A connected fleet that meets further faults needs longer, and gets it while frequency allows.
constexpr Duration relaxed_round_delay = 1500ms;
constexpr double urgent_fall_share = 0.3;
constexpr Duration local_round_period = 200ms;
/// Once breakers have confirmed this share of the deficit, a lost network starts no rounds.
constexpr double sufficient_opened_share = 0.85;
/// Tabled MW passed for each MW shed: between no failed relay and the whole fault budget.
constexpr double reach_per_shed_mw = 1.05;
constexpr std::size_t max_history_size = 64;

}  // namespace

void LocalCut::extend_unconditional_cut(GridTime now, const ShedPolicy& policy) {
  const GridTime last_onset = now - policy.get_elapsed_time();
  if (std::exchange(last_onset_, last_onset) + breaker_confirmation_time < last_onset &&
      policy.has_earlier_loss()) {
    earlier_shed_mw_ = policy.get_shed_mw();
    earlier_cut_mw_ = get_unconditional_mw_at(last_onset - sample_period);
  }
  const double cut_mw = scale_to_newest_loss(policy.get_unconditional_mw(), policy);
  const double increase_mw = cut_mw - get_unconditional_mw();
  if (increase_mw <= 0) {
    return;
  }
  if (history_.size() == max_history_size) {
    history_.erase(history_.begin());
  }
  history_.emplace_back(now, cut_mw);
  if (!is_fleet_disconnected_) {
    reach_mw_ = std::max(reach_mw_, cut_mw);
  } else if (policy.get_elapsed_time() < first_round_delay) {
    // A further loss adds to a reach that has already passed the unconditional cut.
    reach_mw_ += increase_mw;
  }
}

double LocalCut::scale_to_newest_loss(double cut_mw, const ShedPolicy& policy) const {
  const double new_share =
      1 - earlier_shed_mw_ / std::max(policy.get_deficit_mw(), earlier_shed_mw_ + 1);
  return std::min(cut_mw, earlier_cut_mw_ + new_share * cut_mw);
}

void LocalCut::run_round(GridTime now, const ShedPolicy& policy, double opened_mw,
                         double fall_share) {
  if (policy.get_elapsed_time() < first_round_delay || now - round_time_ < local_round_period) {
    return;
  }
  if (!is_fleet_disconnected_) {
    const double delay_s = std::lerp(to_seconds(relaxed_round_delay), to_seconds(first_round_delay),
                                     fall_share / urgent_fall_share);
    if (to_seconds(policy.get_elapsed_time()) < delay_s ||
        opened_mw >= sufficient_opened_share * policy.get_deficit_mw() ||
        !policy.is_cut_abandoned()) {
      return;
    }
    // Relays agree better on what was shed than their first estimates did.
    is_fleet_disconnected_ = true;
    reach_mw_ = reach_per_shed_mw * policy.get_shed_mw();
  }
  const double in_transit_mw =
      get_unconditional_mw() - get_unconditional_mw_at(now - breaker_confirmation_time);
  reach_mw_ = std::min(reach_mw_ + std::max(0.0, policy.get_top_up_mw() - in_transit_mw),
                       policy.get_max_reach_mw());
  round_time_ = now;
}

double LocalCut::get_unconditional_mw_at(GridTime time) const {
  const auto step = std::find_if(history_.rbegin(), history_.rend(),
                                 [&](const auto& entry) { return entry.first <= time; });
  return step == history_.rend() ? 0 : step->second;
}

}  // namespace zomara

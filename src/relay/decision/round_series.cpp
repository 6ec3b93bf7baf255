#include "relay/decision/round_series.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

constexpr int max_round_count = 11;
/// Relays with a low estimate need these further rounds to catch up with the common reach.
constexpr int max_completed_count = 3;

// Shares of the deficit.
constexpr double min_fleet_progress = 0.03;
constexpr double max_probe_progress = 0.5;  ///< After more, the last slot has hidden the positions.
constexpr double max_probe_share = 1.5;     ///< No probe sheds load at a higher mean position.
/// The probe leaves less shed only past a block of failed ranks, which connected relays replace.
constexpr double min_probed_share = 0.62;
constexpr double passed_share = 0.75;  ///< Running relays before it open by the first common round.
constexpr double completed_share = 0.96;
constexpr double target_share = 0.99;
/// Higher, so that the common reach moves quickly through feeders that have already opened.
constexpr double idle_target_share = 1.04;
constexpr double max_reach_share = 1.5;
constexpr double min_completed_share = 0.93;  ///< Connected relays can leave a feeder missing.

/// The probe understates the reach by less, so a reach that grows more and sheds nothing is false.
constexpr double max_idle_ratio = 1.4;

}  // namespace

RoundSeries::RoundSeries(const ShedPolicy& policy, Duration start, double probe_reach_mw)
    : probe_(policy, start), probe_reach_mw_(probe_reach_mw) {}

double RoundSeries::run_round(const ShedPolicy& policy, double threshold_mw, double reach_mw) {
  const Duration elapsed = policy.get_elapsed_time();
  const double share = policy.get_covered_share();
  retracted_share_ += std::max(0.0, std::exchange(sample_share_, share) - share);
  if (is_probing()) {
    covered_share_ = share;
    probe_.record_share(elapsed, covered_share_);
    has_ended_ = is_fleet_acting(policy);
    if (!has_ended_ && !probe_.has_ended(elapsed, policy.get_deficit_mw())) {
      const bool is_due = probe_.is_due(elapsed, threshold_mw, probe_reach_mw_);
      return is_due && covered_share_ < min_completed_share ? probe_reach_mw_ : 0;
    }
    has_ended_ = has_ended_ || !probe_.has_progress() || probe_.get_progress() > max_probe_progress;
  }
  if (has_ended_ ||
      elapsed < round_time_ + (is_share_exact() ? 1 : 3) * breaker_confirmation_time) {
    return 0;
  }
  has_ended_ = !advance_common_reach(policy);
  // Whatever the common reach, a round adds no more than this relay's own trace shows missing.
  const double max_mw = reach_mw + (idle_target_share - covered_share_) * policy.get_deficit_mw();
  return has_ended_ || is_predicted() ? 0 : std::min(common_reach_mw_, max_mw);
}

double RoundSeries::get_highest_deficit_mw(const ShedPolicy& policy) const {
  return (is_predicted() ? estimate_spread_ratio : 1) * policy.get_deficit_mw();
}

bool RoundSeries::is_fleet_acting(const ShedPolicy& policy) const {
  const double min_share = min_fleet_progress + (is_predicted() ? min_progress : 0);
  return probe_.get_early_progress() > min_share ||
         (probe_.get_progress() > min_share &&
          probe_.compute_position_mw() > max_probe_share * get_highest_deficit_mw(policy));
}

bool RoundSeries::advance_common_reach(const ShedPolicy& policy) {
  const double share = policy.get_covered_share();
  const bool has_progress = share - std::exchange(covered_share_, share) > min_progress;
  has_shed_ = has_shed_ || has_progress;
  if (share < min_probed_share || round_count_ == max_round_count) {
    return false;
  }
  if (round_count_ == 0) {
    idle_start_mw_ = probe_.compute_reach_mw();
    common_reach_mw_ = probe_.compute_margin_ratio(idle_start_mw_) * idle_start_mw_;
  } else if (has_progress) {
    idle_start_mw_ = std::max(idle_start_mw_, common_reach_mw_);
  }
  if (common_reach_mw_ >
      std::min(max_idle_ratio * idle_start_mw_, max_reach_share * get_highest_deficit_mw(policy))) {
    return false;
  }
  const double feeder_share = feeder_load_share * policy.get_header().load_mw() / common_reach_mw_;
  if (share < std::clamp(1 - feeder_share, min_completed_share, completed_share)) {
    const double idle_share = std::max(target_share, idle_target_share - feeder_share);
    common_reach_mw_ *= 1 + (has_shed_ ? target_share : idle_share) - share;
  } else if (!has_shed_ || !is_share_exact() || share + feeder_share > idle_target_share ||
             ++completed_count_ > max_completed_count) {
    return false;
  }
  ++round_count_;
  round_time_ = policy.get_elapsed_time();
  return true;
}

RankingRange RoundSeries::get_uncertain_range(const ShedPolicy& policy, Duration settled) const {
  const double deficit_mw = policy.get_deficit_mw();
  if (has_ended_ && round_time_ <= settled) {
    return {};
  }
  if (is_probing() && !probe_.has_progress()) {
    return probe_.get_slot_range(settled, policy.get_elapsed_time() + visibility_delay)
        .intersect_with({0, estimate_spread_ratio * deficit_mw});
  }
  return {round_count_ > 1 ? passed_share * std::min(deficit_mw, common_reach_mw_) : 0,
          estimate_spread_ratio * std::max(deficit_mw, common_reach_mw_)};
}

}  // namespace zomara

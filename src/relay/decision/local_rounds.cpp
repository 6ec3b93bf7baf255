#include "relay/decision/local_rounds.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace zomara {
namespace {

// A series can begin at 440 ms, when a connected fleet has replaced its failed relays, and then
// every 800 ms. One that sheds nothing ends at once, which leaves connected relays a window.
constexpr std::int64_t first_series_tick = 4;
constexpr std::int64_t series_tick_count = 8;

/// Relative to the standalone loss: no relay runs rounds if this one's median is lower.
constexpr double min_deficit_ratio = 0.5;

// Shares of the deficit.
constexpr double first_min_missing_share = 0.1;  ///< A connected fleet leaves less missing.
constexpr double min_missing_share = 0.07;
/// With no network, unconditional cuts shed more. Less shows a block of failed ranks, which
/// connected relays are probably replacing.
constexpr double min_unconditional_share = 0.3;
constexpr double share_spread = 0.01;  ///< Between relays.
constexpr double max_stalled_progress = 0.03;

// The initial reach is the lower of two multiples of low quantiles of the deficit.
constexpr double initial_reach_ratio = 1.04;
constexpr double initial_reach_quantile = 0.15;
constexpr double initial_limit_ratio = 1.1;
constexpr double initial_limit_quantile = 0.05;
/// Tabled MW passed for each MW shed, with the whole fault budget.
constexpr double usual_reach_ratio = 1.1;
/// A further round on the relay's own posterior adds this share of what is missing.
constexpr double repeated_step_gain = 0.8;

Duration get_tick_time(std::int64_t tick) {
  return LocalRounds::tick_offset + tick * LocalRounds::tick_period;
}

bool may_be_standalone_loss(const ShedPolicy& policy) {
  constexpr double min_median_ratio = 0.6;
  constexpr double min_probability = 1e-3;
  const double standalone_mw = policy.get_standalone_loss_mw();
  return policy.get_deficit_mw() > min_median_ratio * standalone_mw &&
         policy.get_estimate().total_mw.get_probability_below(standalone_mw) < 1 - min_probability;
}

/// In a small loss, the trace can explain a complete cut almost as well as one that is short.
bool may_be_completed_small_loss(const ShedPolicy& policy) {
  constexpr double min_probability = 0.02;
  return policy.get_deficit_mw() < policy.get_standalone_loss_mw() &&
         policy.get_estimate().missing_mw.get_probability_below(0) > min_probability;
}

/// Whether a series can begin at `tick`, for a covered share within `margin` of `share`.
bool can_begin_series(std::int64_t tick, double share, double margin) {
  if (tick == first_series_tick) {
    return share + margin > min_unconditional_share && share - margin < 1 - first_min_missing_share;
  }
  return tick % series_tick_count == first_series_tick && share - margin < 1 - min_missing_share;
}

}  // namespace

bool LocalRounds::advance_schedule(const RoundInput& input) {
  const ShedPolicy& policy = input.policy;
  if (policy.get_estimate().last_onset > onset_) {
    onset_ = policy.get_estimate().last_onset;
    tick_ = -1;
    search_.reset();
    series_.reset();
  }
  const bool is_new_tick = advance_tick(input);
  double reach_mw =
      series_ ? series_->run_round(policy, input.position.get_threshold_mw(),
                                   std::max(reach_mw_, input.unconditional.get_own_reach_mw()))
              : 0;
  if (!input.is_disconnected) {
    if (input.is_frequency_critical) {
      series_.reset();
    }
    search_.reset();
    return false;
  }
  reach_mw = std::max(reach_mw, is_new_tick ? run_search(input) : 0);
  // Inside a series, an extra round at any other sample would not show before the next round.
  const bool is_round_time = is_running() && !series_->is_predicted()
                                 ? reach_mw > 0 && !series_->is_probing()
                                 : is_new_tick && tick_ >= first_series_tick && tick_ % 2 == 0;
  if (is_round_time && input.is_frequency_critical &&
      policy.get_covered_share() < 1 - first_min_missing_share) {
    reach_mw = std::max(reach_mw, compute_own_reach_mw(input));
  }
  reach_mw_ = std::max(reach_mw_, std::min(reach_mw, policy.get_max_reach_mw()));
  has_passed_gap_ =
      has_passed_gap_ || (reach_mw > 0 && covered_shares_.back() < min_unconditional_share);
  return reach_mw > 0;
}

bool LocalRounds::advance_tick(const RoundInput& input) {
  const std::int64_t tick = (input.policy.get_elapsed_time() - tick_offset) / tick_period;
  if (tick <= tick_) {
    return false;
  }
  const std::int64_t previous_tick = std::exchange(tick_, tick);
  // A connected relay that had no estimate when a series could begin assumes that it did.
  const std::int64_t series_tick =
      tick - (tick + series_tick_count - first_series_tick) % series_tick_count;
  if (!input.is_disconnected && !is_running() && previous_tick < series_tick - 1) {
    series_.emplace(input.policy, get_tick_time(series_tick), 0);
  }
  std::shift_left(covered_shares_.begin(), covered_shares_.end(), 1);
  covered_shares_.back() = input.policy.get_covered_share();
  if (!is_running() && !search_ && tick == series_tick && input.is_disconnected &&
      input.was_connected && SearchSeries::is_due(input.policy)) {
    search_.emplace(input.policy);
  }
  if (!is_running() && !search_ && is_series_due(input, previous_tick)) {
    series_.emplace(input.policy, get_tick_time(tick),
                    input.is_disconnected ? compute_own_reach_mw(input) : 0);
  }
  return true;
}

double LocalRounds::run_search(const RoundInput& input) {
  const double reach_mw = search_ ? search_->run_round(input.policy) : 0;
  if (reach_mw == 0) {
    search_.reset();
  }
  has_passed_gap_ = has_passed_gap_ || reach_mw > 0;
  return reach_mw;
}

double LocalRounds::add_step(GridTime time, double unconditional_mw, double step_mw) {
  if (std::exchange(step_time_, time) != time) {
    reach_mw_ = std::max(reach_mw_, unconditional_mw) + step_mw;
  }
  return reach_mw_;
}

bool LocalRounds::is_series_due(const RoundInput& input, std::int64_t previous_tick) const {
  // A connected relay only predicts the others, so it errs toward a series.
  const double margin = input.is_disconnected ? 0 : share_spread;
  const double missing_share = 1 - covered_shares_.back();
  // Before the first series, the unconditional cut ends only just before the previous tick.
  const double earlier_share =
      covered_shares_[input.is_disconnected && tick_ > first_series_tick ? 0 : 1];
  if (!can_begin_series(tick_, covered_shares_.back(), margin) ||
      covered_shares_.back() - earlier_share > max_stalled_progress + margin) {
    return false;
  }
  const ShedPolicy& policy = input.policy;
  // A small loss is left to the governors. Connected relays can leave half of a feeder missing.
  return !input.is_disconnected ||
         (previous_tick >= 0 && !(input.has_missed_samples && tick_ == first_series_tick) &&
          may_be_standalone_loss(policy) && !may_be_completed_small_loss(policy) &&
          missing_share * policy.get_deficit_mw() >
              policy.get_tolerance_mw(2 * input.position.load_mw));
}

double LocalRounds::compute_own_reach_mw(const RoundInput& input) const {
  const ShedPolicy& policy = input.policy;
  const double top_up_mw = policy.get_top_up_mw(input.position.load_mw);
  // Relays start from different reaches, so the number of feeders that a step opens is random.
  const double sigma_mw = std::sqrt(top_up_mw * std::max(0.0, input.position.load_mw));
  const double step_mw = usual_reach_ratio * std::max(top_up_mw - sigma_mw, top_up_mw / 2);
  const Mixture& total = policy.get_estimate().total_mw;
  if (reach_mw_ > 0) {
    // Notices can have taken the cut further before the network failed.
    const bool was_idle = series_ && !series_->has_probe_progress();
    const double shed_mw = was_idle ? std::midpoint(1.0, usual_reach_ratio) *
                                          policy.get_estimate().shed_share *
                                          total.get_quantile_mw(initial_reach_quantile)
                                    : 0;
    return std::max({reach_mw_, input.unconditional.get_own_reach_mw(), shed_mw}) +
           repeated_step_gain * step_mw;
  }
  const double cut_mw =
      std::min(initial_reach_ratio * total.get_quantile_mw(initial_reach_quantile),
               initial_limit_ratio * total.get_quantile_mw(initial_limit_quantile) -
                   input.position.load_mw / 2);
  // Connected relays may have shed part of the load, so the round adds only what is missing.
  return std::min(cut_mw / policy.get_drift_ratio() - policy.get_credit_mw(),
                  input.unconditional.get_own_reach_mw() + input.position.load_mw / 2 + step_mw);
}

RankingRange LocalRounds::get_uncertain_range(const ShedPolicy& policy,
                                              GridTime settled_time) const {
  const double deficit_mw = policy.get_deficit_mw();
  if (deficit_mw < min_deficit_ratio * policy.get_standalone_loss_mw()) {
    return {};
  }
  const Duration settled = settled_time - onset_;
  RankingRange range = series_ ? series_->get_uncertain_range(policy, settled) : RankingRange{};
  const Duration horizon = policy.get_elapsed_time() + visibility_delay - 1ms;
  for (std::int64_t tick = tick_ + 1; get_tick_time(tick) < horizon; ++tick) {
    if (can_begin_series(tick, policy.get_covered_share(), share_spread)) {
      const ProbeRound probe(policy, get_tick_time(tick));
      range = range.join_with(probe.get_slot_range(settled, horizon)
                                  .intersect_with({0, estimate_spread_ratio * deficit_mw}));
    }
  }
  // In a large loss, a running relay in the first half has opened unconditionally.
  const bool is_large = deficit_mw > estimate_spread_ratio * policy.get_standalone_loss_mw();
  return range.intersect_with({(is_large ? 0.5 : min_unconditional_share) * deficit_mw,
                               std::numeric_limits<double>::infinity()});
}

}  // namespace zomara

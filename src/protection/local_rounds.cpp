#include "protection/local_rounds.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

// A series can begin at 440 ms, when a connected fleet has replaced its failed relays, and then
// every 800 ms. One that sheds nothing ends at once, which leaves connected relays a window.
constexpr std::int64_t first_series_tick = 4;
constexpr std::int64_t series_tick_count = 8;

/// From a connected relay's decision until the trace shows most of its effect.
constexpr Duration visibility_delay = 120ms;
/// Another relay's estimate can be this many times this one's.
constexpr double estimate_spread_ratio = 1.25;
/// Relative to the standalone loss: no relay runs rounds if this one's median is lower.
constexpr double min_deficit_ratio = 0.5;

// Shares of the deficit.
constexpr double first_min_missing_share = 0.12;  ///< A connected fleet leaves less missing.
constexpr double min_missing_share = 0.07;
/// With no network, unconditional cuts shed more. Less shows a block of failed ranks, which
/// connected relays are probably replacing.
constexpr double min_unconditional_share = 0.3;
constexpr double initial_passed_share = 0.75;  ///< Running relays before it have opened by round 3.
constexpr double share_spread = 0.01;          ///< Between relays.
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

bool may_be_standalone_loss(const ShedPolicy& policy, double earlier_shed_mw) {
  constexpr double min_probability = 1e-3;
  return policy.get_estimate().total_mw.get_probability_below(
             earlier_shed_mw + policy.get_standalone_loss_mw()) < 1 - min_probability;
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
    series_.reset();
    round_time_ = distant_past;
  }
  const std::int64_t tick = (policy.get_elapsed_time() - tick_offset) / tick_period;
  if (tick <= tick_) {
    return false;
  }
  const std::int64_t previous_tick = std::exchange(tick_, tick);
  std::shift_left(covered_shares_.begin(), covered_shares_.end(), 1);
  covered_shares_.back() = policy.get_covered_share();
  if (!series_ && is_series_due(input, previous_tick)) {
    is_in_series_ = input.is_disconnected;
    series_.emplace(is_in_series_ ? compute_initial_reach_mw(input) : 0);
  }
  const double reach_mw = run_round(input);
  reach_mw_ = std::max(reach_mw_, std::min(reach_mw, policy.get_max_reach_mw()));
  has_passed_gap_ =
      has_passed_gap_ || (reach_mw > 0 && covered_shares_.back() < min_unconditional_share);
  return reach_mw > 0;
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
  // The unconditional cut for a smaller loss can end just before the previous tick.
  const bool is_window_short =
      input.is_disconnected &&
      (tick_ > first_series_tick ||
       input.policy.get_deficit_mw() > estimate_spread_ratio * input.policy.get_large_loss_mw());
  if (!can_begin_series(tick_, covered_shares_.back(), margin) ||
      covered_shares_.back() - covered_shares_[is_window_short ? 0 : 1] >
          max_stalled_progress + margin) {
    return false;
  }
  const ShedPolicy& policy = input.policy;
  // A small loss is left to the governors. Connected relays can leave half of a feeder missing.
  return !input.is_disconnected ||
         (previous_tick >= 0 && input.unconditional.get_reach_mw() > 0 &&
          may_be_standalone_loss(policy,
                                 reach_mw_ > 0 ? 0 : input.unconditional.get_earlier_shed_mw()) &&
          missing_share * policy.get_deficit_mw() >
              policy.get_tolerance_mw(2 * input.position.load_mw));
}

double LocalRounds::compute_initial_reach_mw(const RoundInput& input) const {
  const ShedPolicy& policy = input.policy;
  const double step_mw = usual_reach_ratio * policy.get_top_up_mw(input.position.load_mw);
  if (reach_mw_ > 0) {
    return std::max(reach_mw_, input.unconditional.get_reach_mw()) + repeated_step_gain * step_mw;
  }
  const Mixture& total = policy.get_estimate().total_mw;
  const double cut_mw =
      std::min(initial_reach_ratio * total.get_quantile_mw(initial_reach_quantile),
               initial_limit_ratio * total.get_quantile_mw(initial_limit_quantile) -
                   input.position.load_mw / 2);
  // Connected relays may have shed part of the load, so the round adds only what is missing.
  return std::min(cut_mw / policy.get_drift_ratio() - policy.get_credit_mw(),
                  input.unconditional.get_own_reach_mw() + input.position.load_mw / 2 + step_mw);
}

double LocalRounds::run_round(const RoundInput& input) {
  const std::optional<double> round_mw =
      series_ ? series_->run_round(input.policy, input.position.get_threshold_mw(), reach_mw_)
              : std::nullopt;
  if (round_mw) {
    round_time_ = get_tick_time(tick_);
  }
  if (!round_mw || (input.is_frequency_critical && !input.is_disconnected)) {
    series_.reset();
    is_in_series_ = false;
  }
  if (!input.is_disconnected) {
    return 0;
  }
  const bool is_extra_round_due = input.is_frequency_critical && tick_ >= first_series_tick &&
                                  tick_ % 2 == 0 &&
                                  covered_shares_.back() < 1 - first_min_missing_share &&
                                  !(is_in_series_ && series_ && !series_->has_common_reach());
  return std::max(is_in_series_ ? round_mw.value_or(0) : 0,
                  is_extra_round_due ? compute_initial_reach_mw(input) : 0);
}

RankingRange LocalRounds::get_uncertain_range(const ShedPolicy& policy,
                                              GridTime settled_time) const {
  const double deficit_mw = policy.get_deficit_mw();
  bool may_overlap = series_ || round_time_ > settled_time;
  for (std::int64_t tick =
           (policy.get_elapsed_time() + visibility_delay - tick_offset - 1ms) / tick_period;
       !may_overlap && tick >= 0 && get_tick_time(tick) > settled_time; --tick) {
    may_overlap = can_begin_series(tick, policy.get_covered_share(), share_spread);
  }
  if (!may_overlap || deficit_mw < min_deficit_ratio * policy.get_standalone_loss_mw()) {
    return {};
  }
  if (series_ && series_->has_common_reach()) {
    return {initial_passed_share * deficit_mw, estimate_spread_ratio * deficit_mw};
  }
  // In a large loss, a running relay in the first half has opened unconditionally.
  return {deficit_mw > estimate_spread_ratio * policy.get_standalone_loss_mw()
              ? deficit_mw / 2
              : min_unconditional_share * deficit_mw,
          estimate_spread_ratio * deficit_mw};
}

}  // namespace zomara

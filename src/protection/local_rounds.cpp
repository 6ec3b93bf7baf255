#include "protection/local_rounds.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

// A series can begin at 440 ms, when a connected fleet has replaced its failed relays, and then
// every 600 ms.
constexpr std::int64_t first_series_tick = 4;
constexpr std::int64_t series_tick_count = 6;
/// Connected relays have at least this long between two series.
constexpr Duration series_gap = 500ms;
/// The smallest deficit for the first series, relative to the standalone loss.
constexpr double min_first_series_ratio = 0.7;
/// Another relay's estimate can be this many times this one's.
constexpr double estimate_spread_ratio = 1.25;
/// From a connected relay's decision until the trace shows most of its effect.
constexpr Duration visibility_delay = 120ms;

// Shares of the deficit.
constexpr double first_abandoned_share = 0.12;  ///< A connected fleet leaves less missing.
constexpr double abandoned_share = 0.07;
constexpr double max_stalled_progress = 0.03;
constexpr double min_progress = 0.004;
constexpr double max_settled_progress = 0.12;  ///< After more, slow breakers get another tick.
constexpr double completed_share = 0.96;
constexpr double aimed_share = 0.99;
/// Higher, so that the common reach moves quickly through feeders that have already opened.
constexpr double idle_aimed_share = 1.04;
/// Below 1, because the next feeders may include fewer failed relays than the earlier ones did.
constexpr double idle_gain = 0.8;

/// The first round of a series passes this share of a low quantile of the deficit.
constexpr double private_reach_share = 1.04;
constexpr double private_reach_quantile = 0.1;
/// Unconditional cuts end between the promised share and this many times it.
constexpr double max_unconditional_ratio = 1.35;
/// Tabled MW passed for each MW shed, with the whole fault budget.
constexpr double reach_per_shed_mw = 1.1;
constexpr double max_reach_per_shed_mw = 1.6;

// The common reach starts at this share of the load, times a power of `start_ratio`. The ratio
// exceeds the disagreement between relays, so each can tell which power is shedding load.
constexpr double start_load_share = 0.11;
constexpr double start_ratio = 2.2;
/// Of the first round's reach.
constexpr double max_start_share = 0.85;
constexpr double max_idle_growth = 1.2 * start_ratio / max_start_share;
/// Of the median deficit. A lower common reach cannot be the one that sheds load.
constexpr double min_shedding_reach_share = 0.48;

double get_start_reach_mw(const wire::TableHeader& header, double max_mw) {
  const double base_mw = start_load_share * header.load_mw();
  return base_mw *
         std::pow(start_ratio, std::floor(std::log(max_mw / base_mw) / std::log(start_ratio)));
}

}  // namespace

bool LocalRounds::advance_schedule(const RoundInput& input) {
  const ShedPolicy& policy = input.policy;
  if (policy.get_estimate().last_onset > onset_) {
    onset_ = policy.get_estimate().last_onset;
    tick_ = -1;
    series_.reset();
    round_time_ = std::min(round_time_, onset_ - series_gap);
  }
  const std::int64_t tick = (policy.get_elapsed_time() - tick_offset) / tick_period;
  if (tick <= tick_) {
    return false;
  }
  tick_ = tick;
  std::shift_left(covered_shares_.begin(), covered_shares_.end(), 1);
  covered_shares_.back() = policy.get_covered_share();

  double reach_mw = 0;
  if (is_running()) {
    reach_mw = advance_common_reach(policy);
  } else if (is_cut_abandoned(input)) {
    reach_mw = compute_private_reach_mw(input);
    if (reach_mw > 0) {
      series_ = Series{get_start_reach_mw(policy.get_header(), max_start_share * reach_mw)};
    }
  }
  if (input.is_urgent && tick >= first_series_tick && tick % 2 == 0 &&
      covered_shares_.back() < 1 - first_abandoned_share) {
    reach_mw = std::max(reach_mw, compute_private_reach_mw(input));
  }
  if (reach_mw <= 0) {
    return false;
  }
  round_time_ = get_tick_time(tick);
  if (input.is_disconnected) {
    reach_mw_ = std::max(reach_mw_, std::min(reach_mw, policy.get_max_reach_mw()));
  }
  return input.is_disconnected;
}

bool LocalRounds::is_cut_abandoned(const RoundInput& input) const {
  const ShedPolicy& policy = input.policy;
  const double missing_mw = (1 - covered_shares_.back()) * policy.get_deficit_mw();
  return may_begin_series(policy, tick_, 1) &&
         covered_shares_.back() - covered_shares_.front() < max_stalled_progress &&
         missing_mw > policy.get_tolerance_mw(input.is_disconnected ? 2 * input.feeder_mw : 0);
}

double LocalRounds::compute_private_reach_mw(const RoundInput& input) const {
  const ShedPolicy& policy = input.policy;
  const double step_mw = reach_per_shed_mw * policy.get_top_up_mw(input.feeder_mw);
  if (reach_mw_ > 0) {
    return std::max(reach_mw_, input.unconditional_mw) + step_mw;
  }
  const double deficit_mw = policy.get_estimate().total_mw.get_quantile_mw(private_reach_quantile);
  return std::min(private_reach_share * (deficit_mw - policy.get_credit_mw()),
                  max_unconditional_ratio * input.unconditional_mw + step_mw);
}

double LocalRounds::advance_common_reach(const ShedPolicy& policy) {
  auto& [common_mw, idle_growth, round_count, has_shed] = *series_;
  const double share = covered_shares_[2];
  const double progress = round_count++ > 0 ? share - covered_shares_[1] : 0;
  const double deficit_mw = policy.get_deficit_mw();
  if (progress > min_progress) {
    has_shed = true;
    idle_growth = 1;
    common_mw *= common_mw < min_shedding_reach_share * deficit_mw ? start_ratio : 1;
  }
  if (share >= completed_share || idle_growth > max_idle_growth) {
    series_.reset();
    return 0;
  }
  // Whatever the common reach, a round adds no more than this relay's own trace shows missing.
  const double max_mw =
      std::max(reach_mw_, std::min(common_mw, max_reach_per_shed_mw * share * deficit_mw)) +
      (idle_aimed_share - share) * deficit_mw;
  if (progress < max_settled_progress) {
    const double growth =
        1 + (has_shed ? aimed_share - share : idle_gain * (idle_aimed_share - share));
    common_mw *= growth;
    idle_growth *= growth;
  }
  return std::min(common_mw, max_mw);
}

bool LocalRounds::may_begin_series(const ShedPolicy& policy, std::int64_t tick,
                                   double margin_ratio) const {
  if (tick % series_tick_count != first_series_tick ||
      get_tick_time(tick) - round_time_ < series_gap) {
    return false;
  }
  const double missing_share = margin_ratio * (1 - policy.get_covered_share());
  // Connected relays are slow to confirm a small loss, and frequency is slow to fall.
  return tick == first_series_tick
             ? missing_share > first_abandoned_share &&
                   margin_ratio * policy.get_deficit_mw() >
                       min_first_series_ratio * policy.get_standalone_loss_mw()
             : missing_share > abandoned_share;
}

RankingRange LocalRounds::get_doubtful_range(const ShedPolicy& policy,
                                             GridTime settled_time) const {
  const std::int64_t last_tick =
      (policy.get_elapsed_time() + visibility_delay - tick_offset - 1ms) / tick_period;
  bool may_overlap = is_running() || round_time_ > settled_time;
  for (std::int64_t tick = tick_ + 1; tick <= last_tick; ++tick) {
    may_overlap = may_overlap || may_begin_series(policy, tick, estimate_spread_ratio);
  }
  if (!may_overlap) {
    return {};
  }
  // In a large loss, a running relay in the first half has opened unconditionally.
  const double deficit_mw = policy.get_deficit_mw();
  return {deficit_mw > estimate_spread_ratio * policy.get_standalone_loss_mw() ? deficit_mw / 2 : 0,
          estimate_spread_ratio * deficit_mw};
}

}  // namespace zomara

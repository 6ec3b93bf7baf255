#include "protection/local_rounds.hpp"

#include <algorithm>
#include <cmath>

#include <utility>

namespace zomara {
namespace {

// A series can begin at 440 ms, when a connected fleet has replaced its failed relays, and then
// every 800 ms. One that sheds nothing ends at once, which leaves connected relays a window.
constexpr std::int64_t first_series_tick = 4;
constexpr std::int64_t series_tick_count = 8;
constexpr int max_round_count = 13;
/// From a connected relay's decision until the trace shows most of its effect.
constexpr Duration visibility_delay = 120ms;
/// Another relay's estimate can be this many times this one's.
constexpr double estimate_spread_ratio = 1.25;
/// Relative to the standalone loss: no relay runs rounds if this one's median is lower.
constexpr double min_deficit_ratio = 0.4;

// Shares of the deficit.
constexpr double first_abandoned_share = 0.12;  ///< A connected fleet leaves less missing.
constexpr double abandoned_share = 0.07;
/// With no network, unconditional cuts shed the first share, and private rounds the second. Less
/// shows a block of failed ranks, which connected relays are probably replacing.
constexpr double min_unconditional_share = 0.3;
constexpr double min_private_share = 0.62;
constexpr double share_spread = 0.01;  ///< Between relays.
constexpr double max_stalled_progress = 0.03;
constexpr double min_progress = 0.006;
constexpr double max_settled_progress = 0.12;  ///< After more, slow breakers get another tick.
constexpr double completed_share = 0.96;
constexpr double aimed_share = 0.99;
/// Higher, so that the common reach moves quickly through feeders that have already opened.
constexpr double idle_aimed_share = 1.04;
/// Below 1, because the next feeders may include fewer failed relays than the earlier ones did.
constexpr double idle_gain = 0.8;
/// Past this share of the load, a step has so many feeders that their failures average out.
constexpr double many_feeders_load_share = 0.14;
constexpr double many_feeders_idle_gain = 1.15;

/// A further private round adds this share of what is missing.
constexpr double repeated_step_gain = 0.8;
/// The private reach is this share of a low quantile of the deficit.
constexpr double private_reach_share = 1.04;
constexpr double private_reach_quantile = 0.15;
constexpr double private_limit_share = 1.1;
constexpr double private_limit_quantile = 0.05;
/// Tabled MW passed for each MW shed, with the whole fault budget.
constexpr double usual_reach_ratio = 1.1;
constexpr double max_reach_ratio = 1.2;

// The ranking is divided into bands that begin at this share of the load times a power of
// `band_ratio`. Even bands open in the first round and odd ones in the second, so every trace shows
// the parity of the band in which the cut ends. Any posterior is narrow enough to tell the rest.
constexpr double base_band_load_share = 0.15;
constexpr double band_ratio = 2;
/// That band begins below this share of the median deficit, and the next of its parity above.
constexpr double max_band_begin_share = 1.25;

/// Whether a series can begin at `tick`, for a covered share within `margin` of `share`.
bool can_begin_series(std::int64_t tick, double share, double margin) {
  if (tick == first_series_tick) {
    return share + margin > min_unconditional_share && share - margin < 1 - first_abandoned_share;
  }
  return tick % series_tick_count == first_series_tick && share - margin < 1 - abandoned_share;
}

double get_band_begin_mw(const wire::TableHeader& header, double band) {
  return base_band_load_share * header.load_mw() * std::pow(band_ratio, band);
}

double get_band(const wire::TableHeader& header, double reach_mw) {
  return std::floor(std::log(reach_mw / get_band_begin_mw(header, 0)) / std::log(band_ratio));
}

bool is_even_band(double band) { return std::fmod(band, 2) == 0; }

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
    series_ = Series{input.is_disconnected ? compute_private_reach_mw(input) : 0};
  }
  const bool takes_part = series_ && series_->private_reach_mw > 0;
  const double round_mw = series_ ? run_round(input) : 0;
  double reach_mw = takes_part ? round_mw : 0;
  if (!input.is_disconnected) {
    if (input.is_urgent) {
      series_.reset();
    }
    return false;
  }
  // An extra round among the first two would falsify the parity.
  if (input.is_urgent && !(takes_part && series_ && series_->round_count <= 2) &&
      tick >= first_series_tick && tick % 2 == 0 &&
      covered_shares_.back() < 1 - first_abandoned_share) {
    reach_mw = std::max(reach_mw, compute_private_reach_mw(input));
  }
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
  if (!can_begin_series(tick_, covered_shares_.back(), margin) ||
      covered_shares_.back() - covered_shares_.front() > max_stalled_progress + margin) {
    return false;
  }
  const ShedPolicy& policy = input.policy;
  // A small loss is left to the governors. Connected relays can leave half of a feeder missing.
  return !input.is_disconnected || (previous_tick >= 0 && input.unconditional.get_reach_mw() > 0 &&
                                    missing_share * policy.get_deficit_mw() >
                                        policy.get_tolerance_mw(2 * input.position.load_mw));
}

double LocalRounds::compute_private_reach_mw(const RoundInput& input) const {
  const ShedPolicy& policy = input.policy;
  const double step_mw = usual_reach_ratio * policy.get_top_up_mw(input.position.load_mw);
  if (reach_mw_ > 0) {
    return std::max(reach_mw_, input.unconditional.get_reach_mw()) + repeated_step_gain * step_mw;
  }
  const Mixture& total = policy.get_estimate().total_mw;
  const double cut_mw =
      std::min(private_reach_share * total.get_quantile_mw(private_reach_quantile),
               private_limit_share * total.get_quantile_mw(private_limit_quantile) -
                   input.position.load_mw / 2);
  // Connected relays may have shed part of the load, so the round adds only what is missing.
  return std::min(cut_mw / policy.get_drift_ratio() - policy.get_credit_mw(),
                  input.unconditional.compute_max_reach_mw(policy) + step_mw);
}

double LocalRounds::run_round(const RoundInput& input) {
  const wire::TableHeader& header = input.policy.get_header();
  const int round_index = series_->round_count++;
  if (round_index < 2) {
    round_time_ = get_tick_time(tick_);
    const bool is_due =
        round_index == 1 || is_even_band(get_band(header, input.position.get_threshold_mw()));
    return is_due ? series_->private_reach_mw : 0;
  }
  if (round_index == 2) {
    const auto [initial_share, even_share, share] = covered_shares_;
    if (share - initial_share < min_progress) {
      series_.reset();
      return 0;
    }
    const bool is_even = even_share - initial_share > share - even_share;
    const double band = get_band(header, max_band_begin_share * input.policy.get_deficit_mw());

    series_->common_reach_mw =
        get_band_begin_mw(header, is_even_band(band) == is_even ? band : band - 1);
  }
  return advance_common_reach(input.policy);
}

double LocalRounds::advance_common_reach(const ShedPolicy& policy) {
  Series& series = *series_;
  const double share = covered_shares_[2];
  const double progress = share - covered_shares_[1];
  if (progress > min_progress && series.round_count > 3) {
    series.has_shed = true;
  }
  if (share >= completed_share || share < min_private_share ||
      series.round_count > max_round_count) {
    series_.reset();
    return 0;
  }
  // Whatever the common reach, a round adds no more than this relay's own trace shows missing.
  const double deficit_mw = policy.get_deficit_mw();
  const double passed_mw = std::min(series.common_reach_mw, max_reach_ratio * share * deficit_mw);
  const double max_mw = std::max(reach_mw_, passed_mw) + (idle_aimed_share - share) * deficit_mw;
  if (progress < max_settled_progress || !series.has_shed) {
    const double gain =
        series.common_reach_mw > many_feeders_load_share * policy.get_header().load_mw()
            ? many_feeders_idle_gain
            : idle_gain;
    const double growth =
        1 + (series.has_shed ? aimed_share - share : gain * (idle_aimed_share - share));
    series.common_reach_mw *= growth;
  }
  round_time_ = get_tick_time(tick_);
  return std::min(series.common_reach_mw, max_mw);
}

RankingRange LocalRounds::get_doubtful_range(const ShedPolicy& policy,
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
  // In a large loss, a running relay in the first half has opened unconditionally.
  return {deficit_mw > estimate_spread_ratio * policy.get_standalone_loss_mw() ? deficit_mw / 2 : 0,
          estimate_spread_ratio * deficit_mw};
}

}  // namespace zomara

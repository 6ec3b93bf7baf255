#include "relay/decision/probe_round.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

#include "relay/decision/scope.hpp"

namespace zomara {
namespace {

/// Of the scope: the first slot is for the end of the largest loss's cut, and for all beyond it.
constexpr double first_position_share = 0.6;
/// A smaller loss has more time, so its slots come after connected relays have completed the cut.
constexpr Duration halving_time = 100ms;
/// From the middle of a slot to the first sample that shows its opening, on average.
constexpr Duration mean_opening_delay = 85ms;
constexpr Duration min_opening_delay = 60ms;
constexpr Duration max_step_gap = 2 * sample_period;
/// After a small step, the openings of other relays can follow this much later.
constexpr Duration max_outlier_lead = 140ms;

/// Running relays before this share of the deficit are usually open, so they share the last slot.
constexpr double lowest_position_share = 0.45;

/// Of what was missing. Less can come from a few relays beyond the end of the cut.
constexpr double min_decisive_share = 0.25;
/// Of the logarithm of a position that one feeder gives: its breaker's time and its relay's
/// estimate both vary.
constexpr double max_feeder_error = 0.3;

double compute_decay(Duration time) {
  return std::exp2(-to_seconds(time) / to_seconds(halving_time));
}

}  // namespace

ProbeRound::ProbeRound(const ShedPolicy& policy, Duration start)
    : load_mw_(policy.get_header().load_mw()),
      first_position_mw_(std::max(first_position_share * get_scope_mw(policy.get_header()),
                                  2 * policy.get_large_loss_mw()) *
                         std::min(policy.get_estimate().loss_count, 2)),
      start_(start),
      initial_share_(policy.get_covered_share()),
      covered_share_(initial_share_) {}

void ProbeRound::record_share(Duration elapsed, double covered_share) {
  const double step = covered_share - std::exchange(covered_share_, covered_share);
  if (elapsed < start_ + min_opening_delay) {
    initial_share_ = covered_share;
    early_progress_ += step;
    return;
  }
  weighted_time_s_ += step * to_seconds(elapsed);
  step_time_ = step > min_progress ? elapsed : step_time_;
}

double ProbeRound::get_front_mw(Duration elapsed) const {
  return elapsed < start_ ? std::numeric_limits<double>::infinity()
                          : first_position_mw_ * compute_decay(elapsed - start_);
}

RankingRange ProbeRound::get_slot_range(Duration from, Duration to) const {
  // Another relay's onset can differ by a sample.
  return {get_front_mw(to) * compute_decay(sample_period), get_front_mw(from - sample_period)};
}

bool ProbeRound::is_due(Duration elapsed, double threshold_mw, double reach_mw) const {
  return get_front_mw(elapsed) <=
         std::min(std::max(threshold_mw, lowest_position_share * reach_mw), reach_mw);
}

bool ProbeRound::has_progress() const { return get_progress() > min_progress; }

bool ProbeRound::has_ended(Duration elapsed, double deficit_mw) const {
  const auto has_passed = [&](Duration delay) {
    return get_front_mw(elapsed - delay) < lowest_position_share * deficit_mw;
  };
  if (!has_progress() || has_passed(2 * breaker_confirmation_time)) {
    return has_passed(breaker_confirmation_time);
  }
  const bool is_decisive = get_progress() > min_decisive_share * (1 - initial_share_);
  return elapsed - step_time_ >= max_step_gap &&
         (is_decisive || elapsed - get_mean_time() >= max_outlier_lead);
}

Duration ProbeRound::get_mean_time() const {
  // A revised estimate gives a negative step, which can move the mean outside the steps.
  return std::max(start_ + mean_opening_delay,
                  std::min(step_time_, from_seconds(weighted_time_s_ / get_progress())));
}

double ProbeRound::compute_position_mw() const {
  return get_front_mw(get_mean_time() - mean_opening_delay);
}

double ProbeRound::compute_reach_mw() const {
  return compute_position_mw() * covered_share_ / std::midpoint(initial_share_, covered_share_);
}

double ProbeRound::compute_margin_ratio(double reach_mw) const {
  const double shed_mw = reach_mw * get_progress() / covered_share_;
  const double feeder_count = std::max(1.0, shed_mw / (feeder_load_share * load_mw_));
  return std::exp(-max_feeder_error / std::sqrt(feeder_count));
}

}  // namespace zomara

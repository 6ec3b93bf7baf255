#include "relay/decision/slow_round.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr Duration block_duration = 500ms;
constexpr Duration round_period = 1500ms;
/// Covers the swing between substations and the wander of load.
constexpr double recovery_margin_hz = 0.04;
/// After the incident, only a frequency this close to the band's edge justifies an opening.
constexpr double late_margin_hz = 0.015;

constexpr Duration recovery_deadline = 9s;
constexpr Duration last_incident_round_delay = 9800ms;
constexpr Duration min_horizon = 3s;
constexpr double max_step_share = 0.01;

constexpr Duration crest_lifetime = 9s;
/// Each half period of the governors' swing keeps at most this share of its amplitude.
constexpr double swing_decay_ratio = 0.85;
/// The swing has about 0.6 rad/s. The rest allows for a later trough and for failed relays.
constexpr double swing_gain_per_s = 0.9;
/// Above the usual 5%, because units at full output do not respond.
constexpr double effective_droop_pu = 0.065;

}  // namespace

SlowRound::SlowRound(const SystemOptions& options)
    : nominal_hz_(options.nominal_hz), steady_minimum_hz_(options.steady_minimum_hz) {}

bool SlowRound::handle_sample(const Sample& sample) {
  sum_hz_ += sample.frequency_hz;
  ++sample_count_;
  if (sample.time.time_since_epoch() % block_duration != Duration::zero()) {
    return false;
  }
  std::shift_left(blocks_hz_.begin(), blocks_hz_.end(), 1);
  blocks_hz_.back() = sum_hz_ / sample_count_;
  sum_hz_ = 0;
  sample_count_ = 0;
  ++block_count_;
  const double mean_hz = get_mean_of_three_hz(2);
  if (mean_hz > crest_hz_ || sample.time - crest_time_ > crest_lifetime) {
    crest_hz_ = mean_hz;
    crest_time_ = sample.time;
  }
  low_duration_ = blocks_hz_.back() < steady_minimum_hz_ ? low_duration_ + block_duration : 0s;
  return sample.time.time_since_epoch() % round_period == Duration::zero();
}

bool SlowRound::is_frequency_low() const {
  return block_count_ > 0 && blocks_hz_.back() < steady_minimum_hz_ + 2 * recovery_margin_hz;
}

double SlowRound::get_mean_of_three_hz(std::size_t first_index) const {
  return (blocks_hz_[first_index] + blocks_hz_[first_index + 1] + blocks_hz_[first_index + 2]) / 3;
}

double SlowRound::extrapolate_hz(Duration horizon) const {
  // The two means are centred 1.75 s and 0.75 s ago.
  const double later_hz = get_mean_of_three_hz(2);
  return later_hz + (later_hz - get_mean_of_three_hz(0)) * (to_seconds(horizon) + 0.75);
}

double SlowRound::compute_trend_step_mw(Duration elapsed, const wire::TableHeader& header) const {
  const double margin_hz =
      elapsed > last_incident_round_delay ? late_margin_hz : recovery_margin_hz;
  if (elapsed < first_round_delay || block_count_ < blocks_hz_.size() ||
      !(blocks_hz_.back() < steady_minimum_hz_ + margin_hz)) {
    return 0;
  }
  const Duration horizon = std::max(recovery_deadline - elapsed, min_horizon);
  const double rocof_hz_per_s =
      (steady_minimum_hz_ + recovery_margin_hz - extrapolate_hz(horizon)) / to_seconds(horizon);
  return std::clamp(2 * header.kinetic_energy_mw_s() / nominal_hz_ * rocof_hz_per_s, 0.0,
                    max_step_share * std::abs(header.load_mw()));
}

bool SlowRound::is_passing_nominal() const {
  // The newest block is centred half a second ago, on average.
  return blocks_hz_[4] + 2 * (blocks_hz_[4] - blocks_hz_[3]) < nominal_hz_;
}

double SlowRound::compute_swing_step_mw(const ShedPolicy& policy) const {
  const wire::TableHeader& header = policy.get_header();
  if (crest_time_ < policy.get_estimate().last_onset || crest_hz_ <= nominal_hz_ ||
      blocks_hz_[4] >= blocks_hz_[3]) {
    return 0;
  }
  const double missing_mw =
      std::max(0.0, 1 - policy.get_estimate().shed_share) * policy.get_deficit_mw();
  const double generation_mw =
      std::max<double>(header.load_mw() - policy.get_deficit_mw(), header.load_mw() / 2);
  const double centre_hz = nominal_hz_ * (1 - effective_droop_pu * missing_mw / generation_mw);
  // An earlier incident can have left the centre lower, which only the trend shows.
  const double trough_hz =
      std::min(centre_hz - swing_decay_ratio * (crest_hz_ - centre_hz), extrapolate_hz(1s));
  const double rocof_hz_per_s =
      swing_gain_per_s * (steady_minimum_hz_ + recovery_margin_hz - trough_hz);
  // Tripped units take about their share of the inertia with them.
  const double energy_mw_s =
      header.kinetic_energy_mw_s() * (1 - policy.get_deficit_mw() / header.load_mw());
  return trough_hz < steady_minimum_hz_
             ? std::max(0.0, 2 * energy_mw_s / nominal_hz_ * rocof_hz_per_s)
             : 0;
}

}  // namespace zomara

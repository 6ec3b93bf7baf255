#include "protection/slow_round.hpp"

#include <algorithm>

namespace zomara {
namespace {

constexpr Duration block_duration = 500ms;
constexpr Duration round_period = 1500ms;
/// Covers the swing between substations and the wander of load.
constexpr double recovery_margin_hz = 0.04;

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
  low_duration_ = blocks_hz_.back() < steady_minimum_hz_ ? low_duration_ + block_duration : 0s;
  return sample.time.time_since_epoch() % round_period == Duration::zero();
}

bool SlowRound::is_frequency_low() const {
  return block_count_ > 0 && blocks_hz_.back() < steady_minimum_hz_ + 2 * recovery_margin_hz;
}

double SlowRound::get_shortfall_mw(Duration horizon, double kinetic_energy_mw_s) const {
  const double goal_hz = steady_minimum_hz_ + recovery_margin_hz;
  if (block_count_ < blocks_hz_.size() || !(blocks_hz_.back() < goal_hz)) {
    return 0;
  }
  // The two means are centred 1.75 s and 0.75 s ago.
  const double earlier_hz = (blocks_hz_[0] + blocks_hz_[1] + blocks_hz_[2]) / 3;
  const double later_hz = (blocks_hz_[2] + blocks_hz_[3] + blocks_hz_[4]) / 3;
  const double horizon_s = to_seconds(horizon);
  const double predicted_hz = later_hz + (later_hz - earlier_hz) * (horizon_s + 0.75);
  return std::max(0.0,
                  2 * kinetic_energy_mw_s / nominal_hz_ * (goal_hz - predicted_hz) / horizon_s);
}

}  // namespace zomara

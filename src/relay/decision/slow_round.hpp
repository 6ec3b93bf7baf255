#pragma once

#include <array>
#include <cstddef>

#include "common/core/options.hpp"
#include "common/core/process_bus.hpp"
#include "relay/decision/shed_policy.hpp"

namespace zomara {

/// Watches the recovery of frequency, for the last rounds of shedding.
class SlowRound {
 public:
  static constexpr Duration first_round_delay = 3s;

  explicit SlowRound(const SystemOptions& options);

  /// Returns whether a round is due. Rounds fall on the same samples for every relay.
  bool handle_sample(const Sample& sample);

  /// The mean of the last half second.
  double get_mean_hz() const { return blocks_hz_.back(); }

  /// Its distance below nominal, relative to that of the edge of the steady band.
  double get_fall_ratio() const {
    return (nominal_hz_ - get_mean_hz()) / (nominal_hz_ - steady_minimum_hz_);
  }

  /// Whether frequency is below the steady band or near its edge.
  bool is_frequency_low() const;

  /// How long frequency has been below the steady band.
  Duration get_low_duration() const { return low_duration_; }

  /// The load to shed, `elapsed` after the newest onset, so that frequency on its present trend is
  /// inside the steady band in time. It is 0 if the trend suffices.
  double compute_trend_step_mw(Duration elapsed, const wire::TableHeader& header) const;

  /// The load to shed so that the trough that follows the governors' overshoot stays inside the
  /// steady band. It is 0 while frequency rises.
  double compute_swing_step_mw(const ShedPolicy& policy) const;

  /// Whether frequency, on its newest slope, is below nominal by the next half second.
  bool is_passing_nominal() const;

 private:
  double extrapolate_hz(Duration horizon) const;
  double get_mean_of_three_hz(std::size_t first_index) const;

  double nominal_hz_;
  double steady_minimum_hz_;
  /// Means of half-second blocks, oldest first. Three blocks average out generator swings.
  std::array<double, 5> blocks_hz_{};
  std::size_t block_count_ = 0;
  double sum_hz_ = 0;
  int sample_count_ = 0;
  Duration low_duration_{};
  double crest_hz_ = 0;  ///< The highest mean of three blocks in the last 9 s.
  GridTime crest_time_;
};

}  // namespace zomara

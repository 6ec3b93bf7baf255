#pragma once

#include <array>
#include <cstddef>

#include "core/options.hpp"
#include "core/process_bus.hpp"

namespace zomara {

/// Watches the recovery of frequency, for the last round of shedding. It needs no deficit estimate.
class SlowRound {
 public:
  explicit SlowRound(const SystemOptions& options);

  /// Returns whether a round is due. Rounds fall on the same samples for every relay.
  bool handle_sample(const Sample& sample);

  /// The mean of the last half second.
  double get_mean_hz() const { return blocks_hz_.back(); }

  /// Whether frequency is below the steady band or near its edge.
  bool is_frequency_low() const;

  /// How long frequency has been below the steady band.
  Duration get_low_duration() const { return low_duration_; }

  /// The load to shed so that frequency, on its present trend, is inside the steady band within
  /// `horizon`. It is 0 if the trend suffices.
  double get_shortfall_mw(Duration horizon, double kinetic_energy_mw_s) const;

 private:
  double nominal_hz_;
  double steady_minimum_hz_;
  /// Means of half-second blocks, oldest first. Three blocks average out generator swings.
  std::array<double, 5> blocks_hz_{};
  std::size_t block_count_ = 0;
  double sum_hz_ = 0;
  int sample_count_ = 0;
  Duration low_duration_{};
};

}  // namespace zomara

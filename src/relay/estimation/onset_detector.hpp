#pragma once

#include <optional>

#include "relay/estimation/voltage_track.hpp"

namespace zomara {

/// The state of the bus while nothing is happening.
struct Baseline {
  double frequency_hz = 0;
  double rocof_hz_per_s = 0;
  VoltageTrack voltage;
  double swing_hz = 0;  ///< The root mean square of a swing left by an earlier event.
  /// The frequency at which the governors would be settled, less `frequency_hz`.
  double governor_lag_hz = 0;

  static Baseline from_observation(const Observation& observation) {
    return {observation.frequency_hz, 0, VoltageTrack::from_observation(observation)};
  }
};

/// Follows the baseline at a few operations a sample, and says when a sample departs from it.
class OnsetDetector {
 public:
  explicit OnsetDetector(const SystemOptions& options) : law_(options) {}

  Baseline compute_baseline(double frequency_noise_hz) const;
  void reset_baseline(const Baseline& baseline);

  bool has_voltage_step(const Observation& observation) const;
  bool has_frequency_departure(const Observation& observation) const;

  void update_baseline(const Observation& observation);

  /// Call it at every sample, in a disturbance too.
  void update_governor_lag(double frequency_hz);

 private:
  double compute_residual_hz(const Observation& observation) const;

  StepLaw law_;
  Baseline baseline_;
  std::optional<double> lagging_hz_;
  double mean_residual_hz_ = 0;
  double residual_power_hz2_ = 0;  ///< A slow moving mean of the square of `mean_residual_hz_`.
};

}  // namespace zomara

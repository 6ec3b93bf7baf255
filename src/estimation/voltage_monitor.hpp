#pragma once

#include <array>
#include <optional>

#include "estimation/onset_detector.hpp"

namespace zomara {

/// Checks the voltage of one disturbance against `StepLaw`, whatever events caused it.
class VoltageMonitor {
 public:
  VoltageMonitor(const StepLaw& law, const VoltageTrack& initial);

  void add_sample(const Observation& observation);

  /// If the three newest voltages recover toward one level: that track, as of the previous sample.
  const std::optional<VoltageTrack>& get_smooth_track() const { return smooth_track_; }

  /// The scale of the phase shift that goes with the newest departure from a smooth recovery.
  double get_phase_noise_hz() const { return phase_noise_hz_; }

  /// True if a sample has had a step as large as that of the smallest loss.
  bool has_step() const { return samples_since_step_.has_value(); }

  /// True while the ramp of a loss hidden in such a step could still be under the noise.
  bool has_recent_step() const { return has_step() && *samples_since_step_ < 25; }

  /// True, and then for good, if voltage kept moving before it ever recovered as the law says.
  bool has_law_failed() const { return rough_sample_count_ >= max_rough_sample_count; }

 private:
  /// Each step disturbs two samples, and a loss may come with both edges of a sag.
  static constexpr int max_rough_sample_count = 7;

  StepLaw law_;
  double normal_level_pu_;
  std::array<double, 2> recent_pu_;  ///< Oldest first.
  std::optional<VoltageTrack> smooth_track_;
  double phase_noise_hz_ = 0;
  int rough_sample_count_ = 0;
  std::optional<int> samples_since_step_;
  bool has_recovered_ = false;
};

}  // namespace zomara

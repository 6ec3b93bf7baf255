#pragma once

#include <array>
#include <optional>

#include "estimation/onset_detector.hpp"

namespace zomara {

/// Checks the voltage of one disturbance against `StepLaw`, whatever events caused it.
class VoltageMonitor {
 public:
  VoltageMonitor(const SystemOptions& options, const VoltageTrack& initial,
                 const Observation& first);

  void add_sample(const Observation& observation);

  /// If the three newest voltages recover toward one level: that track, as of the previous sample.
  const std::optional<VoltageTrack>& get_smooth_track() const { return smooth_track_; }

  /// The newest departure from a smooth recovery beyond the noise, in coupled MW.
  double get_roughness_mw() const { return roughness_mw_; }

  /// The newest rise beyond both the recovery and the noise, in coupled MW.
  double get_rise_mw() const { return rise_mw_; }

  bool has_recent_step() const { return samples_since_step_ < recent_sample_count; }

  /// The largest loss that the recent steps could hide.
  double get_max_hidden_loss_mw() const;

  /// Whether steps of voltage count as measurements of power. Once false, it stays false.
  bool measures_steps() const { return measuring_sample_count_ > 0 && !has_law_failed(); }

  /// True, and then for good, if voltage kept moving before it ever recovered as the law says.
  bool has_law_failed() const { return rough_sample_count_ >= max_rough_sample_count; }

 private:
  /// Each step disturbs two samples, and a loss may come with both edges of a sag.
  static constexpr int max_rough_sample_count = 7;
  static constexpr int recent_sample_count = 25;

  double predict_recovery_pu() const {
    return StepLaw::dip_decay * (recent_pu_[1] - recent_pu_[0]);
  }

  StepLaw law_;
  double normal_level_pu_;
  std::array<double, 2> recent_pu_;  ///< Oldest first.
  std::optional<VoltageTrack> smooth_track_;
  double roughness_mw_ = 0;
  double rise_mw_ = 0;
  double largest_recent_step_mw_ = 0;
  int measuring_sample_count_;  ///< How many remain.
  int rough_sample_count_ = 0;
  int samples_since_step_ = recent_sample_count;
  bool has_recovered_ = false;
};

}  // namespace zomara

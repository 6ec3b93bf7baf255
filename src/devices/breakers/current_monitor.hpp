#pragma once

#include <cstdint>
#include <optional>

#include "devices/streams/measurement.hpp"

namespace zomara {

/// Follows whether a feeder carries load. That shows when its breaker opened, while the breaker's
/// device is slow or unreachable.
class CurrentMonitor {
 public:
  /// From an opening until the fastest automatic reclosing, less the measurement's window.
  static constexpr Duration min_reclosing_time = 240ms;
  /// A frame's longest latency, and its interpolation.
  static constexpr Duration max_sample_age = 160ms;

  /// With a `peak_mw` of 0, it reports no flow and no interruption.
  explicit CurrentMonitor(double peak_mw = 0) : peak_mw_(std::abs(peak_mw)) {}

  /// If the sample ends an interruption that was abrupt and lasted for `min_reclosing_time`, as a
  /// breaker's does, returns the time at which it began.
  std::optional<GridTime> add_sample(GridTime time, const Measurement& measurement);

  bool awaits_first_sample() const { return peak_mw_ != 0 && !has_sample_; }

  /// Whether a sample that is recent at `now` shows load.
  bool is_flowing(GridTime now) const;
  /// Whether the samples from `time` until `now` show load, and have no long gap.
  bool has_flowed_since(GridTime time, GridTime now) const;
  /// Whether the samples from `time` until `now` show no load, and have no long gap.
  bool has_stayed_idle_since(GridTime time, GridTime now) const;
  /// Returns the first sample without load after the newest flow, unless the load has returned.
  std::optional<GridTime> get_interruption_time() const { return interruption_time_; }
  /// Returns the newest sample with load, or the epoch.
  GridTime get_last_flow_time() const { return flow_end_; }
  /// The same for any load above that of an open feeder, however light.
  GridTime get_last_load_time() const { return load_end_; }
  /// Whether a sample after `time` shows load, and no later one shows that it has stopped.
  bool has_uninterrupted_flow_after(GridTime time) const {
    return !interruption_time_ && flow_end_ > time;
  }
  /// Whether the load has stopped, and did not fade.
  bool is_interruption_abrupt() const;
  /// Whether load appeared after `time`, lasted for `min_duration`, and was interrupted.
  bool has_pulsed_since(GridTime time, Duration min_duration) const;
  /// It wraps.
  std::uint32_t get_interruption_count() const { return interruption_count_; }

 private:
  double peak_mw_;
  bool has_sample_ = false;
  GridTime load_end_;
  // The newest run of samples with load.
  GridTime flow_start_;
  GridTime flow_end_;
  // The newest run of samples without load.
  GridTime idle_start_;
  GridTime idle_end_;
  bool is_idle_ = false;
  std::optional<GridTime> interruption_time_;
  std::uint32_t interruption_count_ = 0;
};

}  // namespace zomara

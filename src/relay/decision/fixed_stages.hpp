#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "relay/decision/local_trend.hpp"
#include "relay/supervision/sample_supervisor.hpp"

namespace zomara {

/// The relay opens at the latest once frequency has stayed below `threshold_hz` for `delay_s`.
struct FixedStage {
  double threshold_hz = 0;
  double delay_s = 0;
  /// False for thresholds that were not spaced for compensation, and would over-shed with it.
  bool is_compensated = true;
};

/// Returns each feeder's stage, or nothing for a feeder that is in none. The result depends only on
/// the arguments, so it needs no table and no server.
std::vector<std::optional<FixedStage>> assign_fixed_stages(const Grid& grid,
                                                           const SystemOptions& options);

/// The peak MW that the stages lack, without `blocked_feeders`, to stop the trip of the largest
/// unit within the frequency limit of fallback. It is 0 if they suffice. The feeder indexes ascend.
double compute_stage_shortfall_mw(const Grid& grid, const SystemOptions& options,
                                  std::span<const std::uint32_t> blocked_feeders);

/// An under-frequency element whose threshold is compensated for RoCoF and voltage. It never
/// operates above the pickup frequency, which all stages share.
class FixedStageElement {
 public:
  FixedStageElement(std::optional<FixedStage> stage, const SystemOptions& options);

  /// Takes every sample. Returns whether the element operates. `is_relay_shedding` suspends the
  /// compensation, which would anticipate the same fall as the relay's own steps.
  bool handle_sample(const Sample& sample, SampleQuality quality, bool is_relay_shedding = false);

  /// Call it after `handle_sample`. Returns whether a loss is collapsing the voltage, which sheds
  /// so much load that frequency reaches no stage before machines slip.
  bool detect_voltage_collapse(const Sample& sample, SampleQuality quality);

  /// Call it after a trip command. If the breaker stays closed, later stages replace its load.
  void record_trip();

  /// Whether the voltage has risen so far that its restraint of the threshold is at its limit.
  bool has_overvoltage() const;

 private:
  double get_depth_hz() const;
  void reset_thresholds(double frequency_hz);
  bool compare_thresholds(double reading_hz, bool is_compensated);

  std::optional<FixedStage> stage_;
  double scale_;  ///< `nominal_hz` over 50 Hz.
  double pickup_hz_;
  double steady_minimum_hz_;
  double reset_hz_;  ///< Above it, the element is in its initial state.
  int max_blocked_count_;
  LocalTrend trend_;
  GridTime sample_time_;
  GridTime invalid_time_;  ///< Of the newest sample that was not valid.

  double compensated_threshold_hz_ = 0;
  double plain_threshold_hz_ = 0;
  int below_count_ = 0;
  int blocked_count_ = 0;
  int collapse_count_ = 0;
  double previous_dip_ = 0;
  bool is_dip_abrupt_ = false;
  int hold_count_ = 0;      ///< Samples for which the element only observes.
  Duration pickup_time_{};  ///< How long frequency has been below `pickup_hz_`.
};

/// A two-out-of-three vote against a failed sensor: the stage is blocked only while two
/// concentrators report a normal frequency for the relay's island, so one faulty concentrator
/// blocks nothing.
class StageBlocking {
 public:
  explicit StageBlocking(const SystemOptions& options);

  void add_report(GridTime now, std::uint32_t concentrator, double deviation_hz);
  bool is_blocking(GridTime now) const;

 private:
  double min_normal_deviation_hz_;  ///< Half of the way to the pickup.
  std::map<std::uint32_t, GridTime> expiry_by_concentrator_;
};

}  // namespace zomara

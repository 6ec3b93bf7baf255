#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/core/steady_monitor.hpp"
#include "common/protocol/field.pb.h"
#include "coordinator/node/fall_detector.hpp"

namespace zomara {

inline constexpr Duration trace_retention = 120s;

/// Merges the concentrators' frequency traces, and tracks since when frequency has been steady.
class FrequencyMonitor {
 public:
  FrequencyMonitor(const SystemOptions& options, std::size_t concentrator_count)
      : nominal_hz_(options.nominal_hz),
        steady_fall_hz_(options.nominal_hz - options.steady_minimum_hz),
        steady_monitors_(concentrator_count, SteadyMonitor(options)),
        points_(trace_retention / sample_period) {}

  /// Returns false, and ignores `trace`, if it is invalid.
  bool add_trace(GridTime now, std::uint32_t concentrator, const wire::FrequencyTrace& trace);

  /// Returns the retained samples in [begin, end]. A missing sample is NaN.
  wire::FrequencyTrace get_trace(GridTime begin, GridTime end) const;

  /// Returns 0 before the first sample.
  double get_newest_hz() const { return get_point(newest_sample_).mean_hz; }
  /// Returns the slope of mean frequency over the last 500 ms, or 0 if samples are missing.
  double get_rocof_hz_per_s() const;
  /// False if frequency in [begin, end] shows an imbalance or a step of power, or has a gap.
  bool is_undisturbed(GridTime begin, GridTime end) const;
  /// True while relays report and none of them measures a supply voltage.
  bool is_deenergized(GridTime now) const;
  /// Returns a message if no grid with the configured nominal frequency runs at the measured one.
  std::optional<std::string> describe_nominal_mismatch() const;
  /// Returns nothing without a current trace.
  std::optional<GridTime> get_steady_since(GridTime now) const;
  std::optional<GridTime> get_last_excursion() const;
  const FallDetector& get_fall_detector() const { return fall_detector_; }

 private:
  struct Point {
    std::int64_t sample = 0;    ///< On the sample clock, in periods.
    std::uint64_t sources = 0;  ///< Bit i is concentrator i, modulo 64.
    float mean_hz = 0;
    float min_hz = 0;
    float max_hz = 0;
    float mean_voltage_pu = 0;
    float min_voltage_pu = 0;
  };

  const Point& get_point(std::int64_t sample) const { return points_[sample % points_.size()]; }
  void merge_point(const Point& point);
  /// Returns the median of mean frequency just before `end`, or NaN without a sample.
  double find_level_hz(GridTime end) const;

  double nominal_hz_;
  double steady_fall_hz_;
  /// One for each concentrator, so that an excursion counts as soon as any of them reports it.
  std::vector<SteadyMonitor> steady_monitors_;
  std::vector<Point> points_;  ///< A ring, by sample.
  std::int64_t first_sample_ = 0;
  std::int64_t newest_sample_ = 0;
  FallDetector fall_detector_{nominal_hz_};
  GridTime deenergized_time_;        ///< Of the newest sample in which no bus had a frequency.
  Duration implausible_duration_{};  ///< Of the samples since one agreed with `nominal_hz_`.
};

}  // namespace zomara

#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "coordinator/inertia/recorded_trip.hpp"

namespace zomara {

/// The last ten seconds of one concentrator's trace. Samples are numbered on the sample clock.
class TraceHistory {
 public:
  void add_trace(const wire::FrequencyTrace& trace);

  /// Returns the sample in [first, last] at which frequency starts its steepest fall.
  std::optional<std::int64_t> find_onset(std::int64_t first, std::int64_t last) const;

  /// Returns `trip_sample_count` samples from `onset`. The result is empty if the grid was not
  /// steady before it, or if too many samples are missing.
  std::vector<std::optional<TraceDeviation>> extract_deviations(std::int64_t onset) const;

  /// The slope of frequency just before `onset`, for which `extract_deviations` has a result.
  double fit_initial_rocof_hz_per_s(std::int64_t onset) const;

 private:
  struct Point {
    std::int64_t sample = -1;
    float frequency_hz = 0;
    float voltage_pu = 0;
    float load_ratio = 0;
  };

  const Point* find_point(std::int64_t sample) const;

  std::array<Point, 512> points_;  ///< A ring, by sample.
};

}  // namespace zomara

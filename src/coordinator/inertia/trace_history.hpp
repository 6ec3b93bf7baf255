#pragma once

#include <cstdint>
#include <optional>

#include "common/protocol/field.pb.h"
#include "coordinator/inertia/recorded_trip.hpp"

namespace zomara {

/// The last 40 s of one concentrator's trace. Samples are numbered on the sample clock.
class TraceHistory {
 public:
  void add_trace(const wire::FrequencyTrace& trace);

  /// Returns the sample in [first, last] at which frequency starts its steepest fall.
  std::optional<std::int64_t> find_onset(std::int64_t first, std::int64_t last) const;

  /// Returns nothing if the grid was not steady before sample `first`, or if a sample is missing.
  /// `peak_mw` is the sum over the closed feeders.
  std::optional<TripTrace> extract_trace(std::int64_t first, double peak_mw) const;

  /// Returns false if the concentrator stated that `bus` is not in the means of `sample`.
  bool is_measured(std::int64_t sample, BusId bus) const;

 private:
  struct Point {
    std::int64_t sample = -1;
    float frequency_hz = 0;
    float voltage_pu = 0;
    float load_ratio = 0;
    float spread_hz = 0;
    std::string measured_buses;  ///< As in `FrequencyTrace`, or empty.
  };

  const Point* find_point(std::int64_t sample) const;

  std::vector<Point> points_ = std::vector<Point>(40s / sample_period);  ///< A ring, by sample.
};

}  // namespace zomara

#pragma once

#include <array>
#include <cmath>
#include <limits>
#include <optional>
#include <vector>

#include "common/core/prefetch.hpp"
#include "model/signatures/shed_schedule.hpp"

namespace zomara {

struct TracePoint {
  float deviation_hz = std::numeric_limits<float>::quiet_NaN();  ///< From nominal frequency.
  float voltage_pu = 0;
  bool is_jump = false;  ///< A jump of phase or voltage begins at this sample.
  float load_mw = 0;     ///< Of a relay's own feeder, or 0 if it is unknown.

  bool is_valid() const { return !std::isnan(deviation_hz); }
};

/// The recent samples of one bus, or of the fleet's mean.
class Trace {
 public:
  static constexpr SampleIndex capacity = 1024;

  /// `index` is later than the newest. The samples between them become invalid.
  void add_point(SampleIndex index, const TracePoint& point);

  /// Prefetches the points from `first` to `last`, or to the end of the ring.
  void prefetch_points(SampleIndex first, SampleIndex last) const {
    const SampleIndex offset = first & (capacity - 1);
    prefetch_range(
        std::span(points_).subspan(offset, std::min(last + 1 - first, capacity - offset)));
  }

  /// Returns an invalid point for a sample that is missing, blocked or no longer held.
  const TracePoint& get_point(SampleIndex index) const {
    static constexpr TracePoint missing;
    return index < get_oldest_index() || index > newest_index_ ? missing
                                                               : points_[index & (capacity - 1)];
  }

  SampleIndex get_newest_index() const { return newest_index_; }
  SampleIndex get_oldest_index() const {
    return std::max(first_index_, newest_index_ - capacity + 1);
  }

  /// The median of one member over the valid samples from `first` to `last`.
  std::optional<double> find_median(float TracePoint::*member, SampleIndex first,
                                    SampleIndex last) const;

  /// The rate at which frequency falls from `first` to `last`: a median of differences, which a
  /// phase jump does not move. Returns nothing if half of them are missing.
  std::optional<double> find_fall_hz_per_s(SampleIndex first, SampleIndex last) const;

 private:
  std::vector<TracePoint> points_ = std::vector<TracePoint>(capacity);
  SampleIndex first_index_ = std::numeric_limits<SampleIndex>::max();
  SampleIndex newest_index_ = to_sample_index(distant_past);
};

/// Reorders `values`, which is not empty.
double select_middle(std::span<double> values);

/// The number of samples before `onset` that are valid and free of jumps, up to half a second.
int count_baseline_samples(const Trace& trace, SampleIndex onset, int jump_count);

}  // namespace zomara

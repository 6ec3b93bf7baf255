#pragma once

#include "devices/streams/measurement.hpp"

namespace zomara {

/// Finds the buses of a stream whose values a PMU or a phasor data concentrator repeats.
class FreezeDetector {
 public:
  /// On a live bus, the angle or some load changes sooner, even in the integer formats.
  static constexpr Duration max_repeat_time = 200ms;

  /// Invalidates each of a frame's `measurements` whose voltage phasor, and the load of every
  /// feeder that shares it, have not changed for `max_repeat_time`. Returns true if there was one.
  bool invalidate_repeats(GridTime time, std::vector<Measurement>& measurements);

 private:
  std::vector<Measurement> previous_;
  std::vector<GridTime> change_times_;
};

}  // namespace zomara

#pragma once

#include <deque>

#include "common/core/time.hpp"
#include "model/ac/parameters.hpp"

namespace zomara {

/// The mean of each bus's complex voltage over a window, with triangular weights.
class PhasorFilter {
 public:
  /// Every voltage is 1 until `start_time`. The window ends `delay` before the newest voltages.
  PhasorFilter(std::size_t bus_count, GridTime start_time, Duration window, Duration delay);

  /// Returns the voltages at `time`, for the caller to fill. Voltages are linear between two times;
  /// two calls with equal times make a step.
  std::vector<Complex>& append_voltages(GridTime time);

  /// The result is valid until the next call.
  const std::vector<Complex>& compute_phasors();

 private:
  struct Point {
    GridTime time;
    std::vector<Complex> voltages_pu;
  };

  Duration window_;
  Duration delay_;
  std::deque<Point> points_;
  std::vector<Complex> phasors_pu_;
};

}  // namespace zomara

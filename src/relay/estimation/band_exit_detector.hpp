#pragma once

#include "common/core/time.hpp"

namespace zomara {

/// Recognizes frequency that leaves the steady band at speed, with nothing else to explain it.
class BandExitDetector {
 public:
  BandExitDetector(double steady_minimum_hz, double initial_hz, double min_rocof_hz_per_s)
      : steady_minimum_hz_(steady_minimum_hz),
        min_fall_hz_(min_rocof_hz_per_s * lag_s),
        lagging_hz_(initial_hz),
        // A relay that starts below the band is in an incident, whose swing is no new loss.
        began_in_band_(initial_hz >= steady_minimum_hz) {}

  void add_sample(double frequency_hz, bool is_explained) {
    const double fall_hz = lagging_hz_ - frequency_hz;
    lagging_hz_ -= fall_hz * to_seconds(sample_period) / lag_s;
    const bool is_exit =
        began_in_band_ && frequency_hz < steady_minimum_hz_ && fall_hz > min_fall_hz_;
    sample_count_ = is_exit && !is_explained ? sample_count_ + 1 : 0;
  }

  bool has_exit() const { return sample_count_ > 2; }

 private:
  static constexpr double lag_s = 0.2;

  double steady_minimum_hz_;
  double min_fall_hz_;
  double lagging_hz_;  ///< A moving mean of frequency.
  bool began_in_band_;
  int sample_count_ = 0;
};

}  // namespace zomara

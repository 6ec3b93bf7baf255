#pragma once

#include <array>

namespace zomara {

/// Recognizes a steady fall of frequency with no model of the grid. A phase jump cannot produce
/// one: it leaves the 40 ms measurement window, and frequency returns to where it was.
class RampDetector {
 public:
  /// `load_rocof_hz_per_s` is the RoCoF of a deficit equal to the whole load.
  explicit RampDetector(double load_rocof_hz_per_s);

  /// `change_hz` is the frequency less its value before the disturbance.
  void add_sample(double change_hz);

  bool has_sustained_ramp() const;

 private:
  static constexpr int pair_count = 4;

  std::array<double, 2 * pair_count> changes_hz_{};  ///< Oldest first.
  double min_depth_hz_;
  int low_sample_count_ = 0;
};

}  // namespace zomara

#include "estimation/ramp_detector.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

constexpr double min_depth_hz = 0.06;

/// The slope of a small loss is under the noise of eight samples, but its depth lasts.
constexpr int sustained_sample_count = 25;

}  // namespace

void RampDetector::add_sample(double change_hz) {
  std::shift_left(changes_hz_.begin(), changes_hz_.end(), 1);
  changes_hz_.back() = change_hz;
  low_sample_count_ = change_hz < -min_depth_hz ? low_sample_count_ + 1 : 0;
}

bool RampDetector::has_sustained_ramp() const {
  constexpr double max_relative_curvature = 0.35;
  const auto get_pair_hz = [&](int pair) {
    return (changes_hz_[2 * pair] + changes_hz_[2 * pair + 1]) / 2;
  };
  if (low_sample_count_ >= sustained_sample_count) {
    return true;
  }
  if (get_pair_hz(0) >= 0 || get_pair_hz(pair_count - 1) > -min_depth_hz) {
    return false;
  }
  const double mean_fall_hz = (get_pair_hz(0) - get_pair_hz(pair_count - 1)) / (pair_count - 1);
  for (int pair = 1; pair < pair_count; ++pair) {
    const double fall_hz = get_pair_hz(pair - 1) - get_pair_hz(pair);
    if (std::abs(fall_hz - mean_fall_hz) >= max_relative_curvature * mean_fall_hz) {
      return false;
    }
  }
  return true;
}

}  // namespace zomara

#include "relay/estimation/ramp_detector.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// The slope of a small loss is under the noise of eight samples, but its depth lasts.
constexpr int sustained_sample_count = 25;

}  // namespace

RampDetector::RampDetector(double load_rocof_hz_per_s) {
  // The fall that 1.1% of the load causes in a second. A grid with more inertia wanders less.
  constexpr double load_share_s = 0.011;
  min_depth_hz_ = std::clamp(load_share_s * load_rocof_hz_per_s, 0.02, 0.06);
}

void RampDetector::add_sample(double change_hz) {
  std::shift_left(changes_hz_.begin(), changes_hz_.end(), 1);
  changes_hz_.back() = change_hz;
  low_sample_count_ = change_hz < -min_depth_hz_ ? low_sample_count_ + 1 : 0;
}

bool RampDetector::has_sustained_ramp() const {
  constexpr double max_relative_curvature = 0.35;
  const auto get_pair_hz = [&](int pair) {
    return (changes_hz_[2 * pair] + changes_hz_[2 * pair + 1]) / 2;
  };
  if (low_sample_count_ >= sustained_sample_count) {
    return true;
  }
  if (get_pair_hz(0) >= 0 || get_pair_hz(pair_count - 1) > -min_depth_hz_) {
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

#pragma once

#include <algorithm>
#include <cmath>

namespace zomara {

/// False for a reading that only a failed or wrongly scaled channel gives. The limit is wide,
/// because a feeder's `peak_mw` may be outdated, or near 0 where generation offsets load.
inline bool is_plausible_load(double load_mw, double peak_mw) {
  constexpr double max_peak_ratio = 12;
  constexpr double min_peak_mw = 0.25;
  return std::abs(load_mw) <= max_peak_ratio * std::max(std::abs(peak_mw), min_peak_mw);
}

}  // namespace zomara

#pragma once

#include <algorithm>

namespace zomara {

/// The speed error that a governor acts on, after its deadband. It is positive below nominal.
inline double compute_governor_error_hz(double deviation_hz) {
  constexpr double deadband_hz = 0.015;
  return std::clamp(deviation_hz, -deadband_hz, deadband_hz) - deviation_hz;
}

}  // namespace zomara

#include "concentrator/facts/voltage_correction.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {

float VoltageCorrection::correct_reading(float voltage_pu, float bus_voltage_pu) {
  // A larger difference is a change of the voltage itself.
  constexpr float max_ratio_error = 0.03F;
  constexpr int averaged_count = 250;
  if (const float gain = bus_voltage_pu / voltage_pu; std::abs(gain - 1) < max_ratio_error) {
    reading_count_ = std::min(reading_count_ + 1, averaged_count);
    gain_ += (gain - gain_) / reading_count_;
  }
  // The relays of a bus correct each other, so only this keeps them from drifting together.
  gain_ += (1 - gain_) / (100 * averaged_count);
  return gain_ * voltage_pu;
}

}  // namespace zomara

#pragma once

#include <optional>
#include <vector>

#include "model/signatures/shed_schedule.hpp"

namespace zomara {

/// A frame waits at most this long, if most relays are late as on overloaded hosts.
inline constexpr Duration overload_report_delay_limit = 1s;

/// Every bus at one sample. A bus with no valid reading is NaN.
struct BusFrame {
  SampleIndex index = 0;
  std::vector<float> deviations_hz;
  std::vector<float> voltages_pu;
};

}  // namespace zomara

#include "concentrator/islands/membership_check.hpp"

#include <cmath>

#include "common/core/time.hpp"

namespace zomara {
namespace {

/// A change of the flow moves the angle across one line by less than this.
constexpr double max_line_angle_deg = 10;

/// No bus swings this far against its island and stays synchronous.
constexpr double min_slip_angle_deg = 180;

}  // namespace

bool MembershipCheck::add_slips(std::size_t bus, std::size_t other_bus, double other_slip_hz,
                                double own_slip_hz) {
  constexpr double deg_per_hz = 360 * to_seconds(sample_period);
  Angles& angles = angles_[{bus, other_bus}];
  if (!std::isnan(other_slip_hz + own_slip_hz)) {
    angles.other_deg += deg_per_hz * other_slip_hz;
    angles.own_deg += deg_per_hz * own_slip_hz;
  }
  if (std::abs(angles.other_deg) > max_line_angle_deg) {
    angles = {};
  }
  return std::abs(angles.own_deg) > min_slip_angle_deg;
}

}  // namespace zomara

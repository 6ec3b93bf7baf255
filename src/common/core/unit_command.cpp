#include "common/core/unit_command.hpp"

#include <algorithm>
#include <cmath>

namespace zomara {
namespace {

/// Half of the smallest usual range up to `maximum_hz`. No deficit raises a bus's frequency so far.
constexpr double max_relief_deviation_pu = 0.01;

}  // namespace

UnitCommandLatch::UnitCommandLatch(const Unit& unit, double nominal_hz)
    : control_(unit.control), span_mw_(unit.max_mw - unit.get_min_mw()), nominal_hz_(nominal_hz) {}

void UnitCommandLatch::add_command(GridTime now, const UnitCommand& command, double frequency_hz) {
  if (control_ == UnitControl::none || now > command.expiry ||
      command.expiry > now + 5 * unit_command_lifetime ||
      !std::isfinite(command.offset_mw + command.held_mw)) {
    return;
  }
  const bool is_relief = control_ == UnitControl::relief;
  const double sign = is_relief ? 1 : -1;
  const bool is_supported = is_relief
                                ? !(frequency_hz > (1 + max_relief_deviation_pu) * nominal_hz_)
                                : frequency_hz > nominal_hz_;
  if (command.is_trip && control_ == UnitControl::trip && is_supported) {
    trip_expiry_ = command.expiry;
  }
  const double present_mw = std::abs(get_offset_mw(now));
  const double mw = std::clamp(sign * command.offset_mw, 0.0, is_supported ? span_mw_ : present_mw);
  // The hand-back reverses in smaller steps.
  if (constexpr double min_step_share = 0.1; mw > (1 + min_step_share) * present_mw) {
    hold_end_ = now + offset_hold_time;
  }
  offset_mw_ = sign * mw;
  held_mw_ = sign * std::clamp(sign * command.held_mw, 0.0, mw);
  peak_mw_ = std::max(present_mw > 0 ? peak_mw_ : 0, std::abs(held_mw_));
  expiry_ = command.expiry;
}

void UnitCommandLatch::resume_offset(GridTime now, double mw) {
  offset_mw_ = held_mw_ = control_ == UnitControl::relief ? std::clamp(mw, 0.0, span_mw_)
                                                          : std::clamp(mw, -span_mw_, 0.0);
  peak_mw_ = std::abs(held_mw_);
  expiry_ = now;
}

void UnitCommandLatch::clear_offset() { offset_mw_ = held_mw_ = peak_mw_ = 0; }

double UnitCommandLatch::get_offset_mw(GridTime now) const {
  if (now <= expiry_) {
    return offset_mw_;
  }
  const double faded_mw = peak_mw_ *
                          to_seconds(std::max(now - std::max(expiry_, hold_end_), Duration())) /
                          to_seconds(offset_fade_time);
  return held_mw_ - std::clamp(held_mw_, -faded_mw, faded_mw);
}

}  // namespace zomara

#pragma once

#include "common/core/grid.hpp"
#include "model/ac/simd.hpp"
#include "model/ac/state_variable.hpp"

namespace zomara {

/// A unit's droop, and the servo and turbine lags between that and its output.
template <typename Real = double>
class Governor {
 public:
  Governor(const Unit& unit, double nominal_hz)
      : gain_mw_per_hz_(unit.max_mw / (unit.droop_pu * nominal_hz)),
        min_mw_(unit.get_min_mw()),
        max_mw_(unit.max_mw),
        max_response_mw_(unit.primary_response_mw),
        servo_mw_{0, 1 / unit.servo_time_s},
        turbine_mw_{0, 1 / unit.turbine_time_s} {}

  /// The change of output at which the droop settles, after its deadband and limits.
  Real compute_droop_response_mw(Real setpoint_mw, Real deviation_hz) const {
    constexpr double deadband_hz = 0.015;
    Real error_hz = simd::clamp(deviation_hz, -deadband_hz, deadband_hz) - deviation_hz;
    return simd::clamp(error_hz * gain_mw_per_hz_,
                       -simd::clamp(setpoint_mw - min_mw_, 0, max_response_mw_),
                       simd::clamp(max_mw_ - setpoint_mw, 0, max_response_mw_));
  }

  Real get_response_mw() const { return turbine_mw_.value; }

  /// The output is continuous. `update_derivatives` must precede the next `advance_time`.
  void set_turbine_time_s(double time_s) { turbine_mw_ = {turbine_mw_.value, 1 / time_s}; }

  void advance_time(Real step_s) {
    servo_mw_.advance_time(step_s);
    turbine_mw_.advance_time(step_s);
  }

  void update_derivatives(Real setpoint_mw, Real deviation_hz, Real slope_gain_per_s) {
    // A lag that decays to 0 reaches subnormal numbers, on which arithmetic is slow.
    constexpr double offset_mw = std::is_same_v<Real, double> ? 1e-100 : 1e-20;
    servo_mw_.follow_input(compute_droop_response_mw(setpoint_mw, deviation_hz) + offset_mw,
                           slope_gain_per_s);
    turbine_mw_.follow_input(servo_mw_.value, slope_gain_per_s);
  }

 private:
  Real gain_mw_per_hz_;
  Real min_mw_;
  Real max_mw_;
  Real max_response_mw_;
  StateVariable<Real> servo_mw_;
  StateVariable<Real> turbine_mw_;
};

}  // namespace zomara

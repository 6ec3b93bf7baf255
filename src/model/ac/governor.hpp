#pragma once

#include <algorithm>

#include "common/core/grid.hpp"
#include "model/ac/state_variable.hpp"

namespace zomara {

/// The change of output at which a unit's droop settles, after its deadband and limits.
inline double compute_droop_response_mw(const Unit& unit, double setpoint_mw, double deviation_hz,
                                        double nominal_hz) {
  constexpr double deadband_hz = 0.015;
  const double error_hz = std::clamp(deviation_hz, -deadband_hz, deadband_hz) - deviation_hz;
  return std::clamp(error_hz * unit.max_mw / (unit.droop_pu * nominal_hz),
                    -std::clamp(setpoint_mw - unit.get_min_mw(), 0.0, unit.primary_response_mw),
                    std::clamp(unit.max_mw - setpoint_mw, 0.0, unit.primary_response_mw));
}

/// The servo and turbine lags between a unit's droop and its output.
class GovernorLags {
 public:
  explicit GovernorLags(const Unit& unit)
      : servo_mw_{0, 1 / unit.servo_time_s}, turbine_mw_{0, 1 / unit.turbine_time_s} {}

  double get_response_mw() const { return turbine_mw_.value; }

  void advance_time(double step_s) {
    servo_mw_.advance_time(step_s);
    turbine_mw_.advance_time(step_s);
  }

  void update_derivatives(double demand_mw, double slope_gain_per_s) {
    // A lag that decays to 0 reaches subnormal numbers, on which arithmetic is slow.
    constexpr double offset_mw = 1e-100;
    servo_mw_.follow_input(demand_mw + offset_mw, slope_gain_per_s);
    turbine_mw_.follow_input(servo_mw_.value, slope_gain_per_s);
  }

 private:
  StateVariable<> servo_mw_;
  StateVariable<> turbine_mw_;
};

}  // namespace zomara

#pragma once

#include "model/ac/machine.hpp"

namespace zomara {

struct MotorState {
  StateVariable<Complex> emf_pu;
  StateVariable<> speed_pu;  ///< 1 is synchronous speed at nominal frequency.
};

/// The equations of a third-order induction motor whose load torque is proportional to its speed
/// squared, in per unit of its rating. To the network it is an EMF behind `get_admittance_pu`.
class MotorModel {
 public:
  MotorModel(const MotorParameters& motor, double nominal_rad_per_s);

  Complex get_admittance_pu() const { return admittance_pu_; }

  /// The Mvar that the motor draws at nominal voltage and frequency.
  double get_nominal_reactive_pu() const {
    return -(admittance_pu_ * (1.0 - nominal_emf_pu_)).imag();
  }

  /// `voltage_pu` has a magnitude of 1.
  MotorState make_steady_state(Complex voltage_pu) const {
    return {{nominal_emf_pu_ * voltage_pu, self_rate_per_s_.real()}, {nominal_speed_pu_}};
  }

  void update_derivatives(MotorState& state, Complex voltage_pu,
                          const DerivativeContext& context) const {
    const Complex emf_pu = state.emf_pu.value;
    const double speed_pu = state.speed_pu.value;
    const Complex slip_rate_per_s(
        0, context.nominal_rad_per_s * (1 + context.frame_speed_pu - speed_pu));
    state.emf_pu.set_derivative(
        voltage_rate_per_s_ * voltage_pu - (self_rate_per_s_ + slip_rate_per_s) * emf_pu,
        context.slope_gain_per_s);
    const Complex current_pu = admittance_pu_ * (voltage_pu - emf_pu);
    const double torque_pu = emf_pu.real() * current_pu.real() + emf_pu.imag() * current_pu.imag();
    state.speed_pu.set_derivative(
        (torque_pu - load_torque_pu_ * speed_pu * std::abs(speed_pu)) * acceleration_per_s_,
        context.slope_gain_per_s);
  }

 private:
  Complex admittance_pu_;
  // dE/dt = voltage_rate V - (self_rate + j slip) E.
  Complex voltage_rate_per_s_;
  Complex self_rate_per_s_;
  double acceleration_per_s_;  ///< 1 / 2H.
  double load_torque_pu_ = 0;  ///< At a speed of 1.
  Complex nominal_emf_pu_;
  double nominal_speed_pu_ = 1;
};

}  // namespace zomara

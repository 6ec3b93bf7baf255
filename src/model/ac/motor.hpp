#pragma once

#include "model/ac/machine.hpp"

namespace zomara {

template <typename Real>
struct MotorState {
  StateVariable<Real, std::complex<Real>> emf_pu;
  StateVariable<Real> speed_pu;  ///< 1 is synchronous speed at nominal frequency.
};

/// The equations of a third-order induction motor whose load torque is proportional to its speed
/// squared, in per unit of its rating. To the network it is an EMF behind `get_admittance_pu`.
template <typename Real>
class MotorModel {
 public:
  using Phasor = std::complex<Real>;

  /// Defined for `double`; `simd::gather_lanes` makes the other types.
  MotorModel(const MotorParameters& motor, double nominal_rad_per_s);

  const Phasor& get_admittance_pu() const { return admittance_pu_; }

  /// The Mvar that the motor draws at nominal voltage and frequency.
  Real get_nominal_reactive_pu() const {
    return (admittance_pu_ * nominal_emf_pu_ - admittance_pu_).imag();
  }

  /// `voltage_pu` has a magnitude of 1.
  MotorState<Real> make_steady_state(const Phasor& voltage_pu) const {
    return {{nominal_emf_pu_ * voltage_pu, self_rate_per_s_.real()}, {nominal_speed_pu_}};
  }

  /// The EMF turns at the slip frequency. The explicit rule of `StateVariable` is unstable for more
  /// than about 0.9 rad a step, which a stalling motor exceeds. The trapezoidal rule then
  /// integrates the turn.
  static void advance_time(MotorState<Real>& state, Real step_s, Real nominal_rad_per_s,
                           Real frame_speed_pu) {
    constexpr double max_explicit_angle_rad = 0.8;
    Real slip_rad_per_s = nominal_rad_per_s * (1 - state.speed_pu.value + frame_speed_pu);
    simd::Mask<Real> is_implicit = step_s * slip_rad_per_s > max_explicit_angle_rad;
    auto& emf_pu = state.emf_pu;
    Phasor start_pu = emf_pu.value;
    emf_pu.advance_time(step_s);
    if (simd::is_any_set(is_implicit)) {
      Real rate_per_s = simd::select(is_implicit, slip_rad_per_s, 0);
      Real ratio = 0.5 * step_s * rate_per_s / (1 + 0.5 * step_s * emf_pu.decay_per_s);
      emf_pu.add_change((emf_pu.value - start_pu) * (invert_complex(Phasor(1, ratio)) - Phasor(1)));
      emf_pu.derivative -= Phasor(0, rate_per_s) * (emf_pu.value - start_pu);
    }
    state.speed_pu.advance_time(step_s);
  }

  void update_derivatives(MotorState<Real>& state, const Phasor& voltage_pu,
                          const DerivativeContext<Real>& context) const {
    const Phasor& emf_pu = state.emf_pu.value;
    const Real& speed_pu = state.speed_pu.value;
    Phasor slip_rate_per_s(0, context.nominal_rad_per_s * (1 - speed_pu + context.frame_speed_pu));
    state.emf_pu.set_derivative(
        voltage_rate_per_s_ * voltage_pu - (self_rate_per_s_ + slip_rate_per_s) * emf_pu,
        context.slope_gain_per_s);
    Phasor current_pu = admittance_pu_ * (voltage_pu - emf_pu);
    Real torque_pu = emf_pu.real() * current_pu.real() + emf_pu.imag() * current_pu.imag();
    state.speed_pu.set_derivative(
        (torque_pu - load_torque_pu_ * speed_pu * simd::abs(speed_pu)) * acceleration_per_s_,
        context.slope_gain_per_s);
  }

 private:
  Phasor admittance_pu_;
  // dE/dt = voltage_rate V - (self_rate + j slip) E.
  Phasor voltage_rate_per_s_;
  Phasor self_rate_per_s_;
  Real acceleration_per_s_;  ///< 1 / 2H.
  Real load_torque_pu_ = 0;  ///< At a speed of 1.
  Phasor nominal_emf_pu_;
  Real nominal_speed_pu_ = 1;
};

}  // namespace zomara

#pragma once

#include "model/ac/parameters.hpp"
#include "model/ac/phasor_math.hpp"
#include "model/ac/state_variable.hpp"

namespace zomara {

/// What the derivatives of all devices share. Speeds are deviations from nominal, in per unit.
template <typename Real>
struct DerivativeContext {
  Real nominal_rad_per_s = 0;
  Real frame_speed_pu = 0;    ///< Phasors are relative to the island's centre of inertia.
  Real damping_speed_pu = 0;  ///< The damping-weighted mean.
  Real slope_gain_per_s = 0;  ///< See `StateVariable::set_derivative`.
};

/// The two windings of one axis of a machine. The axes have the same equations if the current is Id
/// for the d axis and -Iq for the q axis, which has no field voltage.
template <typename Real>
class AxisWindings {
 public:
  AxisWindings(const MachineData& machine, const MachineAxis& axis);

  /// Returns the field voltage that holds the state.
  double set_steady_state(double flux_pu, double current_pu);

  Real get_flux_pu() const {
    return damper_pu_.value + transient_share_ * (transient_pu_.value - damper_pu_.value);
  }

  void advance_time(Real step_s) {
    transient_pu_.advance_time(step_s);
    damper_pu_.advance_time(step_s);
  }

  void update_derivatives(Real field_pu, Real current_pu, Real slope_gain_per_s) {
    Real difference_pu = transient_pu_.value - damper_pu_.value;
    Real reaction_pu =
        synchronous_gap_pu_ * (transient_share_ * current_pu + coupling_ * difference_pu);
    transient_pu_.set_derivative(
        (field_pu - transient_pu_.value - reaction_pu) * transient_rate_per_s_, slope_gain_per_s);
    damper_pu_.set_derivative((difference_pu - leakage_gap_pu_ * current_pu) * damper_rate_per_s_,
                              slope_gain_per_s);
  }

 private:
  Real synchronous_gap_pu_;  ///< x - x'.
  Real leakage_gap_pu_;      ///< x' - xl.
  Real transient_share_;     ///< (x'' - xl) / (x' - xl).
  Real coupling_;            ///< (x' - x'') / (x' - xl)^2.
  Real transient_rate_per_s_;
  Real damper_rate_per_s_;
  StateVariable<Real> transient_pu_;
  StateVariable<Real> damper_pu_;
};

/// A synchronous machine (GENROU without saturation), its exciter (SEXS) and its transformer, in
/// per unit of its rating. To the network it is an EMF behind `get_susceptance_pu`.
template <typename Real>
class SynchronousMachine {
 public:
  /// Starts in the steady state that delivers `power_pu` to the bus. It is defined for `double`;
  /// `simd::gather_lanes` makes the other types.
  SynchronousMachine(const Unit& unit, Complex bus_voltage_pu, Complex power_pu, double speed_pu);

  Real get_susceptance_pu() const { return susceptance_pu_; }
  std::complex<Real> get_emf_pu() const { return get_rotor_emf_pu() * rotation_; }
  Real get_speed_pu() const { return speed_pu_.value; }
  Real get_acceleration_pu_per_s() const { return speed_pu_.derivative; }

  /// Multiplies every phasor by `rotation`, for a change of the reference.
  void rotate_phasors(const std::complex<Real>& rotation) { rotation_ *= rotation; }

  /// `frame_speed_pu` is the mean over the step.
  void advance_time(Real step_s, Real nominal_rad_per_s, Real frame_speed_pu) {
    Real start_speed_pu = speed_pu_.value;
    speed_pu_.advance_time(step_s);
    rotation_ *= make_rotation(nominal_rad_per_s * step_s *
                               (0.5 * (start_speed_pu + speed_pu_.value) - frame_speed_pu));
    d_axis_.advance_time(step_s);
    q_axis_.advance_time(step_s);
    lagged_error_pu_.advance_time(step_s);
    field_pu_.advance_time(step_s);
    field_pu_.add_change(simd::clamp(field_pu_.value, field_min_pu_, field_max_pu_) -
                         field_pu_.value);
  }

  void update_derivatives(const std::complex<Real>& bus_voltage_pu, Real mechanical_pu,
                          const DerivativeContext<Real>& context) {
    const Real& slope_gain_per_s = context.slope_gain_per_s;
    std::complex<Real> emf_pu = get_rotor_emf_pu();
    std::complex<Real> voltage_pu = bus_voltage_pu * std::conj(rotation_);
    // The voltage across the reactance is j x (Id + j Iq), so this is -Iq + j Id.
    std::complex<Real> currents_pu = (emf_pu - voltage_pu) * susceptance_pu_;
    d_axis_.update_derivatives(field_pu_.value, currents_pu.imag(), slope_gain_per_s);
    q_axis_.update_derivatives(0, currents_pu.real(), slope_gain_per_s);

    Real electrical_pu = emf_pu.real() * currents_pu.imag() - emf_pu.imag() * currents_pu.real();
    Real damping_pu = damping_pu_ * (speed_pu_.value - context.damping_speed_pu);
    speed_pu_.set_derivative((mechanical_pu - electrical_pu - damping_pu) * acceleration_per_s_,
                             slope_gain_per_s);

    Real error_pu = reference_pu_ - compute_terminal_voltage_pu(emf_pu, voltage_pu);
    lagged_error_pu_.follow_input(error_pu, slope_gain_per_s);
    field_pu_.follow_input(exciter_gain_ * (lagged_error_pu_.value +
                                            lead_ratio_ * (error_pu - lagged_error_pu_.value)),
                           slope_gain_per_s);
  }

 private:
  std::complex<Real> get_rotor_emf_pu() const {
    return {q_axis_.get_flux_pu(), d_axis_.get_flux_pu()};
  }

  Real compute_terminal_voltage_pu(const std::complex<Real>& emf_pu,
                                   const std::complex<Real>& bus_voltage_pu) const {
    return simd::sqrt(simd::norm(bus_voltage_pu + transformer_share_ * (emf_pu - bus_voltage_pu)));
  }

  AxisWindings<Real> d_axis_;
  AxisWindings<Real> q_axis_;
  std::complex<Real> rotation_;  ///< The direction of the d axis.
  Real susceptance_pu_;          ///< 1 / (x'' + xt).
  Real transformer_share_;       ///< xt / (x'' + xt).
  Real acceleration_per_s_;      ///< 1 / 2H.
  Real damping_pu_;
  Real exciter_gain_;
  Real lead_ratio_;
  Real reference_pu_ = 0;
  StateVariable<Real> speed_pu_;
  StateVariable<Real> lagged_error_pu_;
  StateVariable<Real> field_pu_;
  Real field_min_pu_ = 0;
  Real field_max_pu_ = 0;
};

}  // namespace zomara

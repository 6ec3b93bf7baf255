#include "model/ac/machine.hpp"

#include <algorithm>

namespace zomara {

SynchronousMachine::Windings::Windings(const MachineData& machine, const MachineAxis& axis)
    : synchronous_gap_pu_(axis.synchronous_pu - axis.transient_pu),
      leakage_gap_pu_(axis.transient_pu - machine.leakage_pu),
      transient_share_((machine.subtransient_pu - machine.leakage_pu) / leakage_gap_pu_),
      coupling_((1 - transient_share_) / leakage_gap_pu_),
      transient_rate_per_s_(1 / axis.transient_time_s),
      damper_rate_per_s_(1 / axis.subtransient_time_s) {
  // Each winding decays fastest against a fixed bus voltage.
  const double admittance_pu = 1 / (machine.subtransient_pu + machine.transformer_pu);
  transient_pu_.decay_per_s =
      transient_rate_per_s_ *
      (1 + synchronous_gap_pu_ * (coupling_ + transient_share_ * transient_share_ * admittance_pu));
  damper_pu_.decay_per_s =
      damper_rate_per_s_ * (1 + leakage_gap_pu_ * (1 - transient_share_) * admittance_pu);
}

double SynchronousMachine::Windings::set_steady_state(double flux_pu, double current_pu) {
  transient_pu_.value = flux_pu + (1 - transient_share_) * leakage_gap_pu_ * current_pu;
  damper_pu_.value = transient_pu_.value - leakage_gap_pu_ * current_pu;
  return transient_pu_.value + synchronous_gap_pu_ * current_pu;
}

inline double SynchronousMachine::Windings::get_flux_pu() const {
  return damper_pu_.value + transient_share_ * (transient_pu_.value - damper_pu_.value);
}

inline void SynchronousMachine::Windings::advance_time(double step_s) {
  transient_pu_.advance_time(step_s);
  damper_pu_.advance_time(step_s);
}

inline void SynchronousMachine::Windings::update_derivatives(double field_pu, double current_pu,
                                                             double slope_gain_per_s) {
  const double difference_pu = transient_pu_.value - damper_pu_.value;
  const double reaction_pu =
      synchronous_gap_pu_ * (transient_share_ * current_pu + coupling_ * difference_pu);
  transient_pu_.set_derivative(
      (field_pu - transient_pu_.value - reaction_pu) * transient_rate_per_s_, slope_gain_per_s);
  damper_pu_.set_derivative((difference_pu - leakage_gap_pu_ * current_pu) * damper_rate_per_s_,
                            slope_gain_per_s);
}

inline double SynchronousMachine::compute_terminal_voltage_pu(Complex bus_voltage_pu) const {
  const double share = unit_->machine.transformer_pu / get_reactance_pu();
  return std::sqrt(std::norm(bus_voltage_pu + share * (emf_pu_ - bus_voltage_pu)));
}

SynchronousMachine::SynchronousMachine(const Unit& unit, Complex bus_voltage_pu, Complex power_pu,
                                       double speed_pu)
    : unit_(&unit),
      d_axis_(unit.machine, unit.machine.d_axis),
      q_axis_(unit.machine, unit.machine.q_axis),
      exciter_gain_(unit.machine.exciter_gain.value_or(AcParameterRanges().exciter_gain.low)),
      speed_pu_{speed_pu, unit.damping_pu / (2 * unit.inertia_h_s)} {
  const MachineData& machine = unit.machine;
  const Complex current_pu = std::conj(power_pu / bus_voltage_pu);
  const Complex q_direction =
      bus_voltage_pu +
      Complex(0, machine.q_axis.synchronous_pu + machine.transformer_pu) * current_pu;
  angle_rad_ = std::arg(q_direction * Complex(0, -1));
  rotation_ = std::polar(1.0, angle_rad_);
  emf_pu_ = bus_voltage_pu + Complex(0, get_reactance_pu()) * current_pu;

  const Complex rotor_emf_pu = emf_pu_ * std::conj(rotation_);
  const Complex rotor_current_pu = current_pu * std::conj(rotation_);
  q_axis_.set_steady_state(rotor_emf_pu.real(), -rotor_current_pu.imag());
  field_pu_ = {d_axis_.set_steady_state(rotor_emf_pu.imag(), rotor_current_pu.real()),
               1 / machine.exciter_time_s};
  lagged_error_pu_ = {field_pu_.value / exciter_gain_, 1 / machine.exciter_lag_s};
  reference_pu_ = compute_terminal_voltage_pu(bus_voltage_pu) + lagged_error_pu_.value;
  // The start is a steady state even if the dispatch needs more than the stated limits.
  field_min_pu_ = std::min(machine.field_min_pu, field_pu_.value);
  field_max_pu_ = std::max(machine.field_max_pu, field_pu_.value);
}

void SynchronousMachine::advance_time(double step_s, double nominal_rad_per_s,
                                      double frame_speed_pu) {
  const double start_speed_pu = speed_pu_.value;
  speed_pu_.advance_time(step_s);
  angle_rad_ +=
      nominal_rad_per_s * step_s * (0.5 * (start_speed_pu + speed_pu_.value) - frame_speed_pu);
  d_axis_.advance_time(step_s);
  q_axis_.advance_time(step_s);
  lagged_error_pu_.advance_time(step_s);
  field_pu_.advance_time(step_s);
  field_pu_.add_change(std::clamp(field_pu_.value, field_min_pu_, field_max_pu_) - field_pu_.value);
  rotation_ = std::polar(1.0, angle_rad_);
  emf_pu_ = Complex(q_axis_.get_flux_pu(), d_axis_.get_flux_pu()) * rotation_;
}

void SynchronousMachine::update_derivatives(Complex bus_voltage_pu, double mechanical_pu,
                                            const DerivativeContext& context) {
  const double slope_gain_per_s = context.slope_gain_per_s;
  // The voltage across the reactance is j x (Id + j Iq), so this is -Iq + j Id.
  const Complex currents_pu =
      (emf_pu_ - bus_voltage_pu) * std::conj(rotation_) / get_reactance_pu();
  d_axis_.update_derivatives(field_pu_.value, currents_pu.imag(), slope_gain_per_s);
  q_axis_.update_derivatives(0, currents_pu.real(), slope_gain_per_s);

  const double electrical_pu =
      q_axis_.get_flux_pu() * currents_pu.imag() - d_axis_.get_flux_pu() * currents_pu.real();
  const double damping_pu = unit_->damping_pu * (speed_pu_.value - context.damping_speed_pu);
  speed_pu_.set_derivative((mechanical_pu - electrical_pu - damping_pu) / (2 * unit_->inertia_h_s),
                           slope_gain_per_s);

  const double error_pu = reference_pu_ - compute_terminal_voltage_pu(bus_voltage_pu);
  const double lead_ratio = unit_->machine.exciter_lead_s * lagged_error_pu_.decay_per_s;
  lagged_error_pu_.follow_input(error_pu, slope_gain_per_s);
  field_pu_.follow_input(
      exciter_gain_ * (lagged_error_pu_.value + lead_ratio * (error_pu - lagged_error_pu_.value)),
      slope_gain_per_s);
}

}  // namespace zomara

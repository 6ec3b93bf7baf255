#include "model/ac/machine.hpp"

#include <algorithm>

namespace zomara {

template <typename Real>
AxisWindings<Real>::AxisWindings(const MachineData& machine, const MachineAxis& axis)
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

template <typename Real>
double AxisWindings<Real>::set_steady_state(double flux_pu, double current_pu) {
  transient_pu_.value = flux_pu + (1 - transient_share_) * leakage_gap_pu_ * current_pu;
  damper_pu_.value = transient_pu_.value - leakage_gap_pu_ * current_pu;
  return transient_pu_.value + synchronous_gap_pu_ * current_pu;
}

template <typename Real>
SynchronousMachine<Real>::SynchronousMachine(const Unit& unit, Complex bus_voltage_pu,
                                             Complex power_pu, double speed_pu)
    : d_axis_(unit.machine, unit.machine.d_axis),
      q_axis_(unit.machine, unit.machine.q_axis),
      susceptance_pu_(1 / (unit.machine.subtransient_pu + unit.machine.transformer_pu)),
      transformer_share_(unit.machine.transformer_pu * susceptance_pu_),
      acceleration_per_s_(0.5 / unit.inertia_h_s),
      damping_pu_(unit.damping_pu),
      exciter_gain_(unit.machine.exciter_gain.value_or(AcParameterRanges().exciter_gain.low)),
      lead_ratio_(unit.machine.exciter_lead_s / unit.machine.exciter_lag_s),
      speed_pu_{speed_pu, damping_pu_ * acceleration_per_s_} {
  const MachineData& machine = unit.machine;
  const Complex current_pu = std::conj(power_pu / bus_voltage_pu);
  const Complex q_direction =
      bus_voltage_pu +
      Complex(0, machine.q_axis.synchronous_pu + machine.transformer_pu) * current_pu;
  rotation_ = q_direction * Complex(0, -1 / std::sqrt(simd::norm(q_direction)));
  const Complex emf_pu = bus_voltage_pu + Complex(0, 1 / susceptance_pu_) * current_pu;

  const Complex rotor_emf_pu = emf_pu * std::conj(rotation_);
  const Complex rotor_current_pu = current_pu * std::conj(rotation_);
  q_axis_.set_steady_state(rotor_emf_pu.real(), -rotor_current_pu.imag());
  field_pu_ = {d_axis_.set_steady_state(rotor_emf_pu.imag(), rotor_current_pu.real()),
               1 / machine.exciter_time_s};
  lagged_error_pu_ = {field_pu_.value / exciter_gain_, 1 / machine.exciter_lag_s};
  reference_pu_ = compute_terminal_voltage_pu(emf_pu, bus_voltage_pu) + lagged_error_pu_.value;
  // The start is a steady state even if the dispatch needs more than the stated limits.
  field_min_pu_ = std::min(machine.field_min_pu, field_pu_.value);
  field_max_pu_ = std::max(machine.field_max_pu, field_pu_.value);
}

template class SynchronousMachine<double>;

}  // namespace zomara

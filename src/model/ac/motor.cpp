#include "model/ac/motor.hpp"

namespace zomara {

template <typename Real>
MotorModel<Real>::MotorModel(const MotorParameters& motor, double nominal_rad_per_s)
    : acceleration_per_s_(0.5 / motor.inertia_h_s) {
  const double magnetizing_pu = motor.magnetizing_reactance_pu;
  const double rotor_pu = motor.rotor_reactance_pu + magnetizing_pu;
  const double reactance_gap_pu = magnetizing_pu * magnetizing_pu / rotor_pu;  // x - x'.
  const double open_circuit_rate_per_s = nominal_rad_per_s * motor.rotor_resistance_pu / rotor_pu;
  admittance_pu_ = 1.0 / Complex(motor.stator_resistance_pu,
                                 motor.stator_reactance_pu + magnetizing_pu - reactance_gap_pu);
  voltage_rate_per_s_ = Complex(0, reactance_gap_pu * open_circuit_rate_per_s) * admittance_pu_;
  self_rate_per_s_ = open_circuit_rate_per_s + voltage_rate_per_s_;

  // Power rises with slip at a slope just under 1 / rotor resistance, so this iteration contracts.
  Complex current_pu;
  double power_error_pu = motor.load_factor;
  for (int iteration = 0; iteration < 100 && std::abs(power_error_pu) > 1e-12; ++iteration) {
    nominal_speed_pu_ -= power_error_pu * motor.rotor_resistance_pu;
    nominal_emf_pu_ = voltage_rate_per_s_ /
                      (self_rate_per_s_ + Complex(0, nominal_rad_per_s * (1 - nominal_speed_pu_)));
    current_pu = admittance_pu_ * (1.0 - nominal_emf_pu_);
    power_error_pu = motor.load_factor - current_pu.real();
  }
  load_torque_pu_ =
      (nominal_emf_pu_ * std::conj(current_pu)).real() / (nominal_speed_pu_ * nominal_speed_pu_);
}

template class MotorModel<double>;

}  // namespace zomara

#pragma once

#include "model/ac/parameters.hpp"
#include "model/ac/state_variable.hpp"

namespace zomara {

/// What the derivatives of all devices share. Speeds are deviations from nominal, in per unit.
struct DerivativeContext {
  double nominal_rad_per_s = 0;
  double frame_speed_pu = 0;    ///< Phasors are relative to the centre of inertia.
  double damping_speed_pu = 0;  ///< The damping-weighted mean.
  double slope_gain_per_s = 0;  ///< See `StateVariable::set_derivative`.
};

/// A synchronous machine (GENROU without saturation), its exciter (SEXS) and its transformer, in
/// per unit of its rating. To the network it is an EMF behind `get_reactance_pu`.
class SynchronousMachine {
 public:
  /// Starts in the steady state that delivers `power_pu` to the bus. `unit` must outlive the
  /// object.
  SynchronousMachine(const Unit& unit, Complex bus_voltage_pu, Complex power_pu, double speed_pu);

  double get_reactance_pu() const {
    return unit_->machine.subtransient_pu + unit_->machine.transformer_pu;
  }
  Complex get_emf_pu() const { return emf_pu_; }
  double get_speed_pu() const { return speed_pu_.value; }
  double get_acceleration_pu_per_s() const { return speed_pu_.derivative; }

  /// `frame_speed_pu` is the mean over the step.
  void advance_time(double step_s, double nominal_rad_per_s, double frame_speed_pu);
  void update_derivatives(Complex bus_voltage_pu, double mechanical_pu,
                          const DerivativeContext& context);

 private:
  /// The two windings of one axis. The axes have the same equations if the current is Id for the d
  /// axis and -Iq for the q axis, which has no field voltage.
  class Windings {
   public:
    Windings(const MachineData& machine, const MachineAxis& axis);

    /// Returns the field voltage that holds the state.
    double set_steady_state(double flux_pu, double current_pu);
    double get_flux_pu() const;
    void advance_time(double step_s);
    void update_derivatives(double field_pu, double current_pu, double slope_gain_per_s);

   private:
    double synchronous_gap_pu_;  ///< x - x'.
    double leakage_gap_pu_;      ///< x' - xl.
    double transient_share_;     ///< (x'' - xl) / (x' - xl).
    double coupling_;            ///< (x' - x'') / (x' - xl)^2.
    double transient_rate_per_s_;
    double damper_rate_per_s_;
    StateVariable<> transient_pu_;
    StateVariable<> damper_pu_;
  };

  double compute_terminal_voltage_pu(Complex bus_voltage_pu) const;

  const Unit* unit_;
  Windings d_axis_;
  Windings q_axis_;
  double angle_rad_ = 0;  ///< Of the d axis.
  Complex rotation_;      ///< exp(j `angle_rad_`).
  Complex emf_pu_;
  double exciter_gain_;
  double reference_pu_ = 0;
  StateVariable<> speed_pu_;
  StateVariable<> lagged_error_pu_;
  StateVariable<> field_pu_;
  double field_min_pu_ = 0;
  double field_max_pu_ = 0;
};

}  // namespace zomara

#pragma once

#include <vector>

#include "model/dynamics/network.hpp"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

/// Rotors, governors and dispatch on the DC network, linearized about the initial dispatch.
class SwingModel {
 public:
  /// `parameters` must outlive the model. `initial_load_mw` is by bus.
  SwingModel(const TrueParameters& parameters, const PlantSettings& settings,
             const Eigen::VectorXd& initial_load_mw);

  /// Advances by `duration_s`. `load_mw` is each bus's load at nominal frequency.
  void integrate(double duration_s, const Eigen::VectorXd& load_mw);

  /// Moves the power that the frequency error draws from governors and load into the dispatch.
  void apply_secondary_control(double duration_s, double total_load_mw);

  /// Adds load that depends on neither frequency nor voltage.
  void add_constant_load(BusId bus, double mw) { constant_load_mw_[to_index(bus)] += mw; }

  void trip_unit(UnitId unit);

  /// Connects the unit at zero output. Dispatch leaves it alone until `release_unit`.
  void synchronize_unit(UnitId unit);
  void release_unit(UnitId unit) { is_dispatchable_[to_index(unit)] = is_online(unit); }

  /// Raises one unit's setpoint by `mw` and lowers the others' by as much.
  void shift_dispatch(UnitId unit, double mw);

  /// Shares `mw` among the units in proportion to their headroom, within their limits.
  void change_dispatch(double mw);

  const std::vector<bool>& get_online_units() const { return is_online_; }
  bool is_online(UnitId unit) const { return is_online_[to_index(unit)]; }
  bool is_energized() const { return inertia_.sum() > 0; }

  /// The mechanical power. The electrical power also includes energy drawn from the rotor.
  double get_output_mw(UnitId unit) const;

  double get_unit_deviation_hz(UnitId unit) const { return state_(to_index(unit), speed); }
  double get_coi_deviation_hz() const;
  Eigen::VectorXd get_bus_deviations_hz() const;

  /// The integral of each bus's frequency deviation.
  const Eigen::VectorXd& get_bus_phases_cycles() const { return bus_phases_cycles_; }

 private:
  enum Column : std::uint8_t { angle, speed, servo, turbine, column_count };
  using State = Eigen::Matrix<double, Eigen::Dynamic, column_count>;

  void update_commitment();
  double compute_governor_demand_mw(std::size_t unit, double deviation_hz) const;
  State compute_derivative(const State& state, const Eigen::VectorXd& load_mw) const;
  Eigen::VectorXd compute_electrical_change_mw(const State& state,
                                               const Eigen::VectorXd& load_mw) const;

  const TrueParameters& parameters_;
  double nominal_hz_;
  bool has_governors_;
  std::vector<bool> is_online_;
  std::vector<bool> is_dispatchable_;
  std::vector<double> initial_output_mw_;
  std::vector<double> setpoint_mw_;
  Eigen::VectorXd constant_load_mw_;  ///< Less the initial load.
  Eigen::VectorXd last_load_mw_;
  Eigen::VectorXd bus_phases_cycles_;
  State state_;

  // These follow from the commitment, and are 0 for offline units.
  ReducedNetwork network_;
  Eigen::VectorXd inertia_;  ///< M, in MW s/Hz.
  Eigen::VectorXd damping_;  ///< D, in MW/Hz.
  double max_step_s_ = 0;
};

}  // namespace zomara

#pragma once

#include <complex>
#include <vector>

#include "common/core/grid.hpp"

namespace zomara {

class Random;

using Complex = std::complex<double>;

/// The base of every per-unit value of the network.
inline constexpr double network_base_mva = 100;

struct LineParameters {
  BusId from_bus{};
  BusId to_bus{};
  double resistance_pu = 0;
  double reactance_pu = 0;
  double charging_pu = 0;
};

/// The load of one bus. With w the frequency deviation in per unit, its static part draws
///   P = P0 v^active_voltage_exponent (1 + active_frequency_gain w), and Q likewise.
template <typename Real>
struct BasicLoadParameters {
  Real motor_share = 0;
  Real mvar_per_mw = 0;
  Real capacitor_share = 0;  ///< Of the load's initial Mvar.
  Real active_voltage_exponent = 1;
  Real reactive_voltage_exponent = 2;
  Real active_frequency_gain = 1;
  Real reactive_frequency_gain = -1;
};

using LoadParameters = BasicLoadParameters<double>;

/// A third-order induction motor, on its own rating.
struct MotorParameters {
  double stator_resistance_pu = 0.035;
  double stator_reactance_pu = 0.094;
  double magnetizing_reactance_pu = 2.8;
  double rotor_resistance_pu = 0.048;
  double rotor_reactance_pu = 0.163;
  double inertia_h_s = 0.93;
  double load_factor = 0.6;
};

/// Every value that the AC equations use.
struct AcParameters {
  double nominal_hz = 50;
  std::vector<Unit> units;  ///< Each has a `machine.exciter_gain`.
  std::vector<LineParameters> lines;
  std::vector<LoadParameters> loads;  ///< By bus.
  MotorParameters motor;
};

struct UniformRange {
  double low = 1;
  double high = 1;
};

/// The distribution of `draw_ac_parameters`. Each default is the typical value, with no spread.
struct AcParameterRanges {
  double model_error = 1;            ///< Scales each draw's distance from its typical value.
  double load_voltage_exponent = 1;  ///< The typical value, for buses that state none.

  // One draw for the whole grid. It applies to each item whose file states no value.
  UniformRange motor_share{0.25, 0.25};
  UniformRange power_factor{0.95, 0.95};
  UniformRange capacitor_share{0.3, 0.3};
  UniformRange exciter_gain{200, 200};
  UniformRange line_resistance_ratio{0.1, 0.1};

  // The others are maximum relative errors. These have one draw for the whole grid:
  double common_reactance_error = 0;  ///< All lines together.
  double common_inertia_error = 0;    ///< All units together.
  double load_dependence_error = 0;   ///< Each exponent and frequency gain of `LoadParameters`.
  double motor_error = 0;             ///< Each impedance of the motors, and their inertia.

  // These have one draw for each item:
  double inertia_error = 0;
  double line_reactance_error = 0;
  double machine_reactance_error = 0;  ///< All reactances of one machine together.
  double damping_error = 0;
  double time_constant_error = 0;
  double exciter_gain_error = 0;
  double mvar_per_mw_error = 0;
};

/// What a utility does not know about its own grid. A range that is too wide costs some speed, and
/// one that is too narrow gives a confident wrong answer.
inline constexpr AcParameterRanges planning_uncertainty{.motor_share = {0, 0.6},
                                                        .power_factor = {0.9, 0.98},
                                                        .capacitor_share = {0, 0.7},
                                                        .exciter_gain = {50, 450},
                                                        .line_resistance_ratio = {0.03, 0.27},
                                                        .common_reactance_error = 0.25,
                                                        .common_inertia_error = 0.02,
                                                        .load_dependence_error = 0.45,
                                                        .motor_error = 0.25,
                                                        .inertia_error = 0.12,
                                                        .line_reactance_error = 0.2,
                                                        .machine_reactance_error = 0.2,
                                                        .damping_error = 0.5,
                                                        .time_constant_error = 0.35,
                                                        .exciter_gain_error = 0.35,
                                                        .mvar_per_mw_error = 0.3};

/// The line's stated charging, or else a typical one.
double get_charging_pu(const Line& line);

/// The files' values, and typical ones where the files state none.
AcParameters make_typical_ac_parameters(const Grid& grid, double nominal_hz);

AcParameters draw_ac_parameters(const Grid& grid, double nominal_hz,
                                const AcParameterRanges& ranges, Random& random);

}  // namespace zomara

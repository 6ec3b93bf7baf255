#pragma once

#include <complex>
#include <cstdint>
#include <vector>

#include "common/core/grid.hpp"
#include "model/ac/network.hpp"
#include "model/ac/shunt_fault.hpp"

namespace zomara {

struct DynamicsInputs {
  std::vector<double> load_mw;       ///< By bus: connected demand at nominal voltage and frequency.
  std::vector<double> injection_mw;  ///< By bus: constant power at unity power factor.
  UnitOutputs
      setpoint_mw;  ///< A unit trips when its value goes, and synchronizes when it gets one.
  std::vector<std::size_t> open_lines;  ///< Indexes of `Grid::lines`, ascending.
  std::vector<ShuntFault> short_circuits;
};

struct DynamicsOutputs {
  // By bus.
  std::vector<double> voltage_pu;    ///< 1 at the start.
  std::vector<double> angle_rad;     ///< 0 at the start; unwrapped, against nominal frequency.
  std::vector<double> frequency_hz;  ///< 0 in a dead island.
  // By unit. An offline unit has 0 MW and nominal frequency.
  std::vector<double> unit_mw;  ///< Mechanical power.
  std::vector<double> unit_hz;
  double coi_hz = 0;
  /// By bus: the MW that the load draws, divided by `load_mw`. If it is empty, the feeders' sensors
  /// assume a static load.
  std::vector<double> load_factor;
  /// By unit: electrical MW and Mvar. If it is empty, no unit is metered.
  std::vector<std::complex<double>> terminal_mva;
};

/// The machines, governors, exciters, network and load behaviour of a plant. Both functions may
/// throw `InputError`.
class Dynamics {
 public:
  virtual ~Dynamics() = default;

  /// Finds the steady state at time 0. Returns the factor on `load_mw` at which the power flow
  /// balances. `grid` outlives this object.
  virtual double start_simulation(const Grid& grid, std::uint64_t seed, double nominal_hz,
                                  const DynamicsInputs& inputs) = 0;

  /// `inputs` apply from the end of the previous step, which is at most 5 ms before `until_s`. The
  /// result is valid until the next call.
  virtual const DynamicsOutputs& step_until(double until_s, const DynamicsInputs& inputs) = 0;

  /// By index of `Grid::lines`, at the end of the last step. Empty if they are not known.
  virtual std::vector<LineFlow> compute_line_flows() const { return {}; }

  /// By how much the voltage of `from_bus` leads that of `to_bus`, from -pi to pi. Empty if it is
  /// not known.
  virtual std::optional<double> compute_angle_rad(BusId /*from_bus*/, BusId /*to_bus*/) const {
    return std::nullopt;
  }

  /// Connects `unit`, which is offline in `inputs`, to its dead island. Returns false if these
  /// dynamics cannot do that.
  virtual bool black_start_unit(UnitId /*unit*/, const DynamicsInputs& /*inputs*/) { return false; }
};

}  // namespace zomara

#pragma once

#include "common/core/error.hpp"
#include "model/ac/network.hpp"

namespace zomara {

struct AcOperatingPoint {
  std::vector<double> load_mw;       ///< By bus, at nominal voltage and frequency, before scaling.
  std::vector<double> injection_mw;  ///< By bus, or empty: constant power at unity power factor.
  UnitOutputs output_mw;
  std::vector<std::size_t> open_lines;  ///< Indexes of the lines that are out of service.

  std::vector<double> reactive_shares;  ///< By unit, or empty: factors on the scheduled Mvar.

  double get_reactive_share(std::size_t unit) const {
    return reactive_shares.empty() ? 1 : reactive_shares[unit];
  }
  double get_injection_mw(std::size_t bus) const {
    return injection_mw.empty() ? 0 : injection_mw[bus];
  }
};

/// Every feeder at its `peak_mw`, no injection, and every line in service.
AcOperatingPoint make_operating_point(const Grid& grid, const Dispatch& dispatch);

/// The operating point has no steady state.
class PowerFlowError : public InputError {
 public:
  using InputError::InputError;
};

struct PowerFlow {
  double load_scale = 1;  ///< The factor on every load that balances generation less line losses.
  std::vector<Complex> voltages_pu;
  std::vector<double> capacitor_mvar;  ///< By bus, at its solved voltage.
};

/// The voltage change that moves a unit's scheduled Mvar by its rating.
inline constexpr double voltage_droop_pu = 0.15;

/// The Mvar that a unit is scheduled to supply, in per unit of its rating.
double compute_scheduled_reactive_pu(double bus_voltage_pu);

/// Newton's method, with the load scale in the role of a slack bus. Throws `PowerFlowError`.
PowerFlow solve_power_flow(const AcParameters& parameters, const AcNetwork& network,
                           const AcOperatingPoint& point);

}  // namespace zomara

#pragma once

#include "common/core/error.hpp"
#include "model/ac/network.hpp"

namespace zomara {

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

inline constexpr UniformRange scheduled_reactive_range_pu{-0.3, 0.4};

/// The Mvar that a unit is scheduled to supply, in per unit of its rating.
template <typename Real>
Real compute_scheduled_reactive_pu(Real bus_voltage_pu) {
  return simd::clamp((1.05 - bus_voltage_pu) * (1 / voltage_droop_pu),
                     scheduled_reactive_range_pu.low, scheduled_reactive_range_pu.high);
}

/// Newton's method, with the load scale in the role of a slack bus. `network` is that of `cases`.
/// Returns nothing for a case that has no solution, and throws `PowerFlowError` if none has one.
template <typename Real>
std::vector<std::optional<PowerFlow>> solve_power_flows(const AcNetwork<Real>& network,
                                                        std::span<const AcCase> cases);

}  // namespace zomara

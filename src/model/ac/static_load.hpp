#pragma once

#include <utility>

#include "model/ac/parameters.hpp"
#include "model/ac/simd.hpp"

namespace zomara {

/// Below 0.7 pu, static loads and sources of constant power are constant impedances.
inline constexpr double min_squared_voltage = 0.7 * 0.7;

/// Returns ln v, within 1e-5 from 0.7 to 1.4 pu. With `approximate_exp` it replaces `std::pow`,
/// which would take half of the time of a step.
template <typename Real>
Real approximate_log_voltage(Real squared_voltage) {
  Real ratio = (squared_voltage - 1) / (squared_voltage + 1);
  Real square = ratio * ratio;
  return ratio * (1 + square * (1.0 / 3) + square * square * (1.0 / 5 + square * (1.0 / 7)));
}

template <typename Real>
Real approximate_exp(Real value) {
  Real square = value * value;
  return 1 + value + square * (0.5 + value * (1.0 / 6) + square * (1.0 / 24 + value * (1.0 / 120)));
}

/// The static load's conductance and susceptance, each relative to its nominal value.
template <typename Real>
std::pair<Real, Real> compute_static_factors(const BasicLoadParameters<Real>& load,
                                             Real squared_voltage, Real speed_pu) {
  Real log_voltage = approximate_log_voltage(simd::max(squared_voltage, min_squared_voltage));
  return {approximate_exp((load.active_voltage_exponent - 2) * log_voltage) *
              (1 + load.active_frequency_gain * speed_pu),
          approximate_exp((load.reactive_voltage_exponent - 2) * log_voltage) *
              (1 + load.reactive_frequency_gain * speed_pu)};
}

}  // namespace zomara

#pragma once

#include <cmath>

#include "model/trace/trace.hpp"

namespace zomara {

// *Relief* is the share of a feeder's load that voltage and motors have removed.

/// The wander of one feeder's load within a second, and the noise of one reading, as shares of it.
inline constexpr float load_wander_share = 0.006F;
inline constexpr float load_noise_share = 0.01F;

/// The relief that a dip of the voltage causes on any grid.
struct TypicalRelief {
  /// The exponent of load is 0.9 with a spread of 0.5, and motors move a further 1.5%.
  explicit TypicalRelief(double dip_share)
      : mean(0.9 * dip_share), variance(std::pow(0.5 * dip_share, 2) + std::pow(0.015, 2)) {}

  double mean;
  double variance;
};

/// Whether the load of `index` is a new reading. One that never changes is no measurement.
inline bool is_load_measured(const Trace& trace, SampleIndex index) {
  return trace.get_point(index).is_valid() &&
         trace.get_point(index).load_mw != trace.get_point(index - 1).load_mw;
}

}  // namespace zomara

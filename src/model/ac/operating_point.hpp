#pragma once

#include "model/ac/parameters.hpp"

namespace zomara {

/// As a share of generation.
inline constexpr double typical_line_loss_share = 0.02;

/// The generation that no unit gives: `load_mw` and typical line losses, less the units'
/// `output_mw`. Line losses differ from the typical ones by about 1% of the load, so it can be
/// negative.
constexpr double compute_unmetered_mw(double load_mw, double output_mw) {
  return load_mw / (1 - typical_line_loss_share) - output_mw;
}

double sum_outputs_mw(const UnitOutputs& output_mw);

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

/// A grid and its initial state. Cases in the lanes of one vector have the same nominal frequency,
/// lines in service and units online.
struct AcCase {
  AcParameters parameters;
  AcOperatingPoint point;
};

}  // namespace zomara

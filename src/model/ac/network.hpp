#pragma once

#include <span>

#include "model/ac/islands.hpp"
#include "model/ac/operating_point.hpp"
#include "model/ac/phasor_math.hpp"
#include "model/ac/sparse_lu.hpp"

namespace zomara {

/// The MW that enter a line at each end. Their sum is its loss.
template <typename Real>
struct BasicLineFlow {
  Real from_mw = 0;
  Real to_mw = 0;
};

using LineFlow = BasicLineFlow<double>;

/// Every line of each lane.
using LaneLines = std::vector<std::vector<LineParameters>>;

LaneLines get_lane_lines(std::span<const AcCase> cases);

/// The matrices of the lines that are in service, in per unit and in the layout of `solver`. `Real`
/// has double precision.
template <typename Real>
struct AcNetwork {
  /// Each of `cases` is a lane.
  explicit AcNetwork(std::span<const AcCase> cases)
      : AcNetwork(cases.front().parameters.loads.size(), get_lane_lines(cases),
                  cases.front().point.open_lines) {}
  AcNetwork(std::size_t bus_count, const LaneLines& all_lines,
            std::span<const std::size_t> open_line_indexes);

  std::vector<std::size_t> open_lines;
  std::vector<LineParameters> lines;  ///< The closed lines of the first lane.
  Islands islands;
  SparseLu solver;
  std::vector<std::complex<Real>> admittance;
  std::vector<Real> susceptance;  ///< Of the series reactances alone.
};

}  // namespace zomara

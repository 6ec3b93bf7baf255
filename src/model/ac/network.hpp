#pragma once

#include <span>

#include "model/ac/operating_point.hpp"
#include "model/ac/phasor_math.hpp"
#include "model/ac/sparse_lu.hpp"

namespace zomara {

/// The matrices of the lines that are in service, in per unit and in the layout of `solver`. `Real`
/// has double precision.
template <typename Real>
struct AcNetwork {
  /// Each of `cases` is a lane.
  explicit AcNetwork(std::span<const AcCase> cases);

  std::vector<LineParameters> lines;  ///< Of the first lane.
  SparseLu solver;
  std::vector<std::complex<Real>> admittance;
  std::vector<Real> susceptance;  ///< Of the series reactances alone.
};

}  // namespace zomara

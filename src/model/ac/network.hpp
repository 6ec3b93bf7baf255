#pragma once

#include "model/ac/sparse_lu.hpp"

namespace zomara {

inline Complex invert_complex(Complex value) { return std::conj(value) / std::norm(value); }

/// The matrices of the lines that are in service, in per unit and in the layout of `solver`.
struct AcNetwork {
  /// `open_lines` are indexes in `parameters.lines`.
  AcNetwork(const AcParameters& parameters, const std::vector<std::size_t>& open_lines);

  std::vector<LineParameters> lines;
  SparseLu solver;
  std::vector<Complex> admittance;
  std::vector<double> susceptance;  ///< Of the series reactances alone.
};

}  // namespace zomara

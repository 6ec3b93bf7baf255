#pragma once

#include <string>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "model/ac/common_parameters.hpp"

namespace zomara {

/// The state of the grid, as the control centre knows it.
struct ModelInputs {
  UnitOutputs output_mw;
  std::vector<double> bus_load_mw;
  std::vector<std::uint32_t> open_lines;  ///< Ascending.

  // What recorded trips have measured.
  double inertia_factor = 1;
  double inertia_relative_sigma = 0;  ///< 0 before the first trip.
  ParameterEstimates parameters;

  bool operator==(const ModelInputs&) const = default;
};

/// Simulates every credible loss, and returns the serialized `ResponseModel` of each bus. It takes
/// a few core-seconds at most, and `thread_count` does not change the result. Nearby buses of a
/// large grid have the same model, and a bus with no feeder has an empty one. A state with no power
/// flow gives models with no source, with which only the rules that need no response act.
std::vector<std::string> build_response_models(const Grid& grid, const SystemOptions& options,
                                               const ModelInputs& inputs,
                                               std::size_t thread_count = 1);

}  // namespace zomara

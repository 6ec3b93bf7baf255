#pragma once

#include "coordinator/node/coverage.hpp"

namespace zomara {

/// The coverage of one dispatch, from the grid files alone.
struct DispatchAssessment {
  std::string name;
  std::vector<UnitCoverage> units;
  std::vector<Coverage> stations_and_lines;
};

struct Assessment {
  std::vector<DispatchAssessment> dispatches;
  std::size_t uncovered_unit_count = 0;
  std::size_t uncovered_other_count = 0;  ///< Of stations and lines.
};

/// Simulates every contingency on all cores. Throws `InputError` for a dispatch with no power flow.
Assessment assess_grid(const Grid& grid, const SystemOptions& options);

/// Returns one printable HTML document.
std::string format_assessment(const Grid& grid, const SystemOptions& options,
                              const std::string& grid_name, const Assessment& assessment);

}  // namespace zomara

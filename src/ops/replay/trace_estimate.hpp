#pragma once

#include <filesystem>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "ops/replay/recording.hpp"

namespace zomara {

/// A grid of which only the units' outputs and inertia are known.
struct UnitList {
  std::vector<Unit> units;
  std::vector<double> output_mw;
};

/// Reads a CSV file with the columns unit, output_mw and kinetic_energy_mw_s. Throws `InputError`.
UnitList load_unit_list(const std::filesystem::path& path);

struct TraceEstimate {
  double time_s = 0;
  double lower_mw = 0;  ///< The 0.1% quantile of the deficit.
  double median_mw = 0;
  double upper_mw = 0;  ///< The 99.9% quantile.
  double cut_mw = 0;    ///< The most that the shed policy would add at this sample.
};

/// Returns an entry for each sample at which a loss is confirmed.
std::vector<TraceEstimate> estimate_trace(const Recording& recording, const UnitList& units,
                                          const SystemOptions& options);

}  // namespace zomara

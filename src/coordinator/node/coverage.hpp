#pragma once

#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"
#include "coordinator/state/table_archive.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// The least share of a loss that a cut must remove.
inline constexpr double min_shed_share = 0.9;

/// What the trip of one online unit would shed.
struct UnitCoverage {
  UnitId unit{};
  double output_mw = 0;
  std::size_t last_rank = 0;  ///< The armed feeders of ranks 1 to `last_rank` would open.
  std::size_t feeder_count = 0;
  double shed_mw = 0;
  long customer_count = 0;
  double nadir_hz = 0;    ///< At the centre of inertia.
  bool is_short = false;  ///< No cut of whole feeders is within the tolerance.
  /// Armed load reaches 90% of `output_mw`, the cut is not short, and the nadir is above the
  /// minimum frequency.
  bool is_covered = false;
};

double sum_armed_mw(const Ranking& ranking);

/// Returns one entry for each online unit of `list_tabled_units`, largest output first.
std::vector<UnitCoverage> compute_coverage(const Grid& grid, const SystemOptions& options,
                                           const wire::TableHeader& header, const UnitState& state,
                                           const Ranking& ranking);

/// The same from the grid files alone, with peak loads scaled to the generation of `dispatch`.
std::vector<UnitCoverage> compute_coverage(const Grid& grid, const SystemOptions& options,
                                           const Dispatch& dispatch);

}  // namespace zomara

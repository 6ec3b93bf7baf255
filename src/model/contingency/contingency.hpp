#pragma once

#include <string>

#include "model/ac/islands.hpp"
#include "model/training/model_builder.hpp"

namespace zomara {

/// Units and lines that trip at the same instant.
struct Contingency {
  std::vector<UnitId> units;         ///< Ascending.
  std::vector<std::uint32_t> lines;  ///< Ascending.

  bool operator==(const Contingency&) const = default;
};

/// What a contingency leaves of the grid.
struct ContingencyBalance {
  Islands islands;
  /// By island: its import and its lost units. A surplus is negative. An island with no synchronous
  /// machine is dead, and has no value.
  std::vector<std::optional<double>> deficits_mw;

  bool is_live(BusId bus) const { return deficits_mw[islands.get_island(bus)].has_value(); }
};

/// Such as "G01" or "G01 + G02 + L02".
std::string describe_contingency(const Grid& grid, const Contingency& contingency);

/// The state of `dispatch`, with peak loads scaled to its generation.
ModelInputs make_dispatch_inputs(const Grid& grid, const Dispatch& dispatch);

ContingencyBalance balance_contingency(const Grid& grid, const ModelInputs& inputs,
                                       const Contingency& contingency);

/// A station is several online units at one bus, or at such a bus and those next to it. The largest
/// output is first.
std::vector<Contingency> list_station_contingencies(const Grid& grid, const ModelInputs& inputs);

/// Returns each closed line whose loss splits the grid. The largest flow is first.
std::vector<Contingency> list_splitting_lines(const Grid& grid, const ModelInputs& inputs);

}  // namespace zomara

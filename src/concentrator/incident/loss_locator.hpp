#pragma once

#include "concentrator/incident/fleet_trace.hpp"

namespace zomara {

struct LocatedLoss {
  std::optional<std::uint32_t> unit;
  bool is_unitless = false;  ///< Neither this nor `unit` is set if the angles are ambiguous.
  bool is_located = false;   ///< One bus stands out.
  double rough_mw =
      0;  ///< The largest fall of export. It is as uncertain as the lines' reactances.
};

/// Finds the bus whose export into the lines has fallen since `before`, from the bus angles after
/// `first`. It needs no signature and no steady baseline. A tripped unit's bus loses that unit's
/// output and stays there, whereas a running machine swings.
LocatedLoss locate_loss(const Grid& grid, const FleetTrace& trace, const UnitStates& units,
                        SampleIndex before, SampleIndex first);

}  // namespace zomara

#pragma once

#include "common/core/grid.hpp"

namespace zomara {

/// What a restore may load `unit` to. Solar and wind cannot rise, and a battery's relief is
/// temporary.
inline double get_firm_capacity_mw(const Unit& unit, double output_mw) {
  if (unit.control == UnitControl::relief) {
    return 0;
  }
  return unit.kind == UnitKind::inverter ? output_mw : unit.max_mw;
}

}  // namespace zomara

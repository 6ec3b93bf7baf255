#pragma once

#include <optional>
#include <vector>

#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// Finds the units that have come online, and whose output has been rising ever since. Such a unit
/// is on its start ramp, so it takes no share of new load, except slowly through its governor.
class UnitStartMonitor {
 public:
  void follow_units(const Grid& grid, const UnitState& state);

  bool is_starting(UnitId unit) const {
    return to_index(unit) < last_rises_.size() && last_rises_[to_index(unit)];
  }

 private:
  struct Rise {
    GridTime time;
    double output_mw = 0;
    GridTime start_time;  ///< When the unit came online.
  };

  std::vector<bool> online_units_;
  std::vector<std::optional<Rise>> last_rises_;  ///< By unit, while it is starting.
};

}  // namespace zomara

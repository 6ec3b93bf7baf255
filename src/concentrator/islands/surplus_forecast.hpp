#pragma once

#include <span>
#include <vector>

#include "common/core/grid.hpp"
#include "common/core/options.hpp"

namespace zomara {

/// A unit's runback, by its nameplate lags.
struct Runback {
  double target_mw = 0;
  double servo_mw = 0;
  double delivered_mw = 0;

  /// What to command now. A turbine takes seconds, so that is all of `output_mw` until the lags
  /// will carry the runback to its target.
  double get_command_mw(const Unit& unit, double output_mw) const;
  void advance_lags(const Unit& unit, double output_mw, double duration_s);
};

/// A running unit of an island with a surplus.
struct SurplusUnit {
  const Unit* unit = nullptr;
  double output_mw = 0;  ///< Before the split.
  double governor_mw = 0;
  Runback runback;
  bool may_run_back = false;
  bool may_trip = false;
  bool is_tripping = false;  ///< Its trip has been commanded.
};

/// An island as one machine.
struct SurplusIsland {
  std::vector<SurplusUnit> units;
  double demand_mw = 0;  ///< Its load and losses, less any unmetered generation.
  double deviation_hz = 0;

  /// What remains once the commanded trips have happened.
  double sum_surplus_mw() const;
};

/// Shares what the governors cannot take among the units that may run back, so that they finish
/// together.
void share_runback(SurplusIsland& island);

/// Whether frequency will rise more than `max_deviation_hz` above nominal, despite the governors,
/// runbacks and trips of `island`.
bool will_exceed_limit(SurplusIsland island, double max_deviation_hz, const SystemOptions& options);

/// Marks the least generation whose trip keeps the peak under `max_deviation_hz`, with the others
/// running back. One machine always stays.
void select_trips(SurplusIsland& island, double max_deviation_hz, const SystemOptions& options);

}  // namespace zomara

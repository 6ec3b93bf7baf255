#pragma once

#include <span>

#include "concentrator/decision/incident_account.hpp"

namespace zomara {

struct SilentReservation {
  /// How much of the table silent relays may still open within. None once their time has passed.
  std::optional<double> reach_mw;
  bool is_block_running = false;  ///< They hold much of the loss, and have shown that they run.
};

/// A silent relay has either failed, or is cut off and opens on its own estimate. `load_mw` is the
/// tabled load of the grid.
SilentReservation reserve_silent_load(SampleIndex now, double load_mw,
                                      const IncidentDeficit& incident,
                                      std::span<const LedgerEntry> entries,
                                      const ShedSchedule& schedule);

}  // namespace zomara

#pragma once

#include "devices/breakers/close_lockout.hpp"
#include "devices/breakers/command_progress.hpp"
#include "devices/breakers/current_monitor.hpp"
#include "devices/breakers/movement_ledger.hpp"
#include "devices/breakers/poll_history.hpp"
#include "devices/breakers/trip_timer.hpp"

namespace zomara {

/// What has been read, measured and written. Each member depends on no other, and the machines that
/// draw conclusions only read them.
struct BreakerEvidence {
  MovementLedger movements;
  CurrentMonitor load;
  CloseLockout close_lockout;
  PollHistory polls;
  CommandProgress command;
  TripTimer trip_timer;

  /// Returns the time at which the load stopped, unless the breaker was read closed long after it.
  std::optional<GridTime> find_interruption_time() const;
  /// Whether the load stopped when the pending trip should have stopped it.
  bool has_trip_interrupted_load() const;
};

}  // namespace zomara

#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {

namespace wire {
class IncidentStatus;
}

/// Finds the largest voltage step that an incident's first loss caused at any bus. No coupling
/// exceeds 1 and among many buses one is near it, so that step is just under the lost MW.
class StepPool {
 public:
  /// `coupled_mw` is `IncidentOnsets::step_mw`. A later `onset` discards the earlier steps.
  void add_step(FeederId feeder, BusId bus, GridTime onset, double coupled_mw);

  /// Writes the largest step that two relays have reached, so one bad sensor cannot raise it.
  void write_step(GridTime now, wire::IncidentStatus& status) const;

 private:
  struct RelayStep {
    FeederId feeder{};
    double coupled_mw = 0;
  };

  GridTime onset_ = GridTime::min();
  std::array<RelayStep, 2> largest_steps_{};  ///< Of distinct relays, the larger first.
  std::vector<BusId> buses_;                  ///< Ascending.
};

}  // namespace zomara

#pragma once

#include <deque>
#include <optional>

#include "coordinator/node/frequency_monitor.hpp"
#include "coordinator/state/committed_state.hpp"
#include "coordinator/tables/unit_tracker.hpp"

namespace zomara {

/// Extracts incidents from the frequency trace. A frequency excursion, an automatic opening or the
/// loss of a loaded unit starts or extends one, and it ends 10 s after the last of these.
class IncidentRecorder {
 public:
  void advance_time(GridTime now, const FrequencyMonitor& frequency, const UnitState& units,
                    const CommittedState& state);

  /// Returns the oldest finished incident that `state` lacks, with its id.
  std::optional<stored::Incident> find_uncommitted(const CommittedState& state) const;

  /// Returns the incident in progress, without its trace.
  const std::optional<stored::Incident>& get_current_incident() const { return current_; }

 private:
  bool add_trigger(GridTime now, GridTime time);
  void add_unit_losses(GridTime now, const UnitState& units);
  void finish_incident(const FrequencyMonitor& frequency, const TableArchive& tables);

  std::optional<stored::Incident> current_;
  std::deque<stored::Incident> finished_;
  UnitState previous_units_;
  std::size_t next_log_index_ = 0;
};

}  // namespace zomara

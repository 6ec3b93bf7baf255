#pragma once

#include <optional>
#include <vector>

#include "coordinator/state/committed_state.hpp"

// What the committed state says about incidents, and what it leaves unknown.

namespace zomara {

/// An incident ends this long after its last frequency excursion, automatic opening or unit loss.
inline constexpr Duration incident_tail_duration = 10s;

/// Oldest first. The last may be `state.open_incident`.
std::vector<const stored::Incident*> list_stored_incidents(const CommittedState& state);

/// Returns the onset or, if earlier, the last telemetry before the first unit loss.
GridTime get_earliest_onset(const stored::Incident& incident);

/// Returns `get_earliest_onset` if neither samples nor a timed opening date the first unit loss.
/// The stored onset is then only the latest possible time.
std::optional<GridTime> find_onset_lower_bound(const stored::Incident& incident,
                                               GridTime first_opening_time);

/// Returns the openings that `incident` caused, in time order.
std::vector<const LogEntry*> list_incident_openings(const EventLog& log,
                                                    const stored::Incident& incident);

/// Returns the entries without an opening or command time that were committed after `incident`, and
/// may belong to it.
std::vector<const LogEntry*> list_possible_openings(const CommittedState& state,
                                                    const stored::Incident& incident);

/// A table can arm a feeder that opened this long before it. No breaker recloses sooner.
inline constexpr Duration max_opening_lead = 5s;

/// Returns the openings of any cause that a table in use during `incident` may not show.
std::vector<const LogEntry*> list_recent_openings(const EventLog& log,
                                                  const stored::Incident& incident);

/// Copies to `checkpoint` the entries that it deletes and that retained incidents need, newest
/// incident first. It marks the incidents that would exceed `max_entry_count` as incomplete.
void retain_incident_openings(const CommittedState& state, std::size_t max_entry_count,
                              stored::LogCheckpoint& checkpoint);

struct OpeningLoad {
  double mw = 0;
  bool is_estimated = false;  ///< The measurement was lost with the relay, so `mw` is a table's.
};

/// Returns nothing if the measurement was lost and no table of that time is retained.
std::optional<OpeningLoad> find_opening_load(const TableArchive& tables, const LogEntry& entry);

/// An extreme is empty if it can lie where the trace has no samples.
struct TraceSummary {
  bool is_complete = false;  ///< No samples are missing from before the onset to the end.
  std::optional<double> nadir_hz;
  std::optional<double> peak_hz;
};

TraceSummary summarize_trace(const stored::Incident& incident);

}  // namespace zomara

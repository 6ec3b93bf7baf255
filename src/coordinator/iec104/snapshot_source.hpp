#pragma once

#include "common/config/iec104_config.hpp"
#include "coordinator/api/system_summary.hpp"
#include "coordinator/iec104/event_source.hpp"

namespace zomara::iec104 {

/// A fifth of the time for which a change of state waits for its event.
inline constexpr Duration snapshot_period = 200ms;

/// The part of the server that runs on the coordinator's thread. Its work does not depend on what
/// any master does.
class SnapshotSource {
 public:
  /// Each argument must outlive the source.
  SnapshotSource(Coordinator& coordinator, const PointList& points, const Iec104Config& config)
      : coordinator_(coordinator), points_(points), config_(config), event_source_(points) {}

  Snapshot take_snapshot(Now now, const api::SystemSummary& summary);

  /// Has the leader commit those of `cursors` that are ahead of the store's.
  void commit_cursors(const EventCursors& cursors, CoordinatorOutput& output);

 private:
  void add_events(Snapshot& snapshot);

  Coordinator& coordinator_;
  const PointList& points_;
  const Iec104Config& config_;
  EventSource event_source_;
  std::map<std::uint32_t, Event> recent_events_;  ///< By point.
};

}  // namespace zomara::iec104

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/iec104/asdu.hpp"

namespace zomara::iec104 {

/// A committed change of a breaker or an alarm. Every coordinator derives the same events.
struct Event {
  std::uint32_t point_index = 0;
  float state = 0;
  TimeTag time_tag;
  /// The write that committed it was submitted after the first time, and by the second.
  GridTime after_write_time;
  GridTime by_write_time;
};

/// By master: it has acknowledged the events of every write that was submitted up to this time.
using EventCursors = std::map<std::string, GridTime>;

/// Indexes of `Grid::lines`.
using LineSet = std::set<std::uint32_t>;

/// What the coordinator's thread passes to the server's.
struct Snapshot {
  Now now;
  /// False if the coordinator follows neither the store nor the fleet.
  bool is_available = false;
  std::vector<Value> values;  ///< By monitored point.
  std::vector<Event> events;  ///< Those since the previous snapshot.
  /// Of the newest write whose events have been passed. The epoch until the store has been read.
  GridTime write_time;
  EventCursors cursors;  ///< As committed.
  /// In the newest telemetry. Absent until the coordinator has received any, or loaded the store.
  std::optional<LineSet> open_lines;
  std::optional<LineSet> committed_open_lines;  ///< Absent until it has loaded the store.
};

}  // namespace zomara::iec104

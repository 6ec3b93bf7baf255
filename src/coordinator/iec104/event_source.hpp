#pragma once

#include <set>

#include "coordinator/iec104/points.hpp"
#include "coordinator/iec104/snapshot.hpp"
#include "coordinator/state/committed_state.hpp"

namespace zomara::iec104 {

/// Derives events from the growth of the committed log, closings and alarms.
class EventSource {
 public:
  /// `points` must outlive the source.
  explicit EventSource(const PointList& points) : points_(points) {}

  /// `state` holds every write up to the one of `write_time`. Returns the events since the
  /// previous call, in order of write and then of time. The first call returns those committed
  /// since `replay_time`.
  std::vector<Event> take_events(const CommittedState& state, GridTime write_time,
                                 GridTime replay_time);

  /// Returns the epoch before the first `take_events`.
  GridTime get_write_time() const { return write_time_; }

 private:
  /// The last entry that was read, which a trim or a rollback of the store can move or delete.
  struct LogPosition {
    std::size_t entry_count = 0;
    OpeningKey last_key;
  };

  void read_log(const EventLog& log, GridTime since, LogPosition& position,
                std::vector<Event>& events) const;
  void read_alarms(const CommittedState& state, GridTime since, GridTime write_time,
                   std::vector<Event>& events);

  const PointList& points_;
  GridTime write_time_;
  LogPosition opening_position_;
  LogPosition closing_position_;
  /// By point: the time and state of its newest transition.
  std::map<std::size_t, std::pair<GridTime, bool>> alarm_transitions_;
  /// Such a transition would hide all others until its date, and then be sent as a new one.
  std::set<GridTime> misdated_times_;
};

}  // namespace zomara::iec104

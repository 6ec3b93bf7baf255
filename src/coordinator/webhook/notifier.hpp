#pragma once

#include <map>
#include <optional>
#include <string>

#include "coordinator/node/coordinator.hpp"
#include "coordinator/webhook/alarm_events.hpp"

namespace zomara {

/// Decides which alarm event to post next, without I/O. The leader sends each committed event at
/// least once, oldest first, and commits its progress.
class Notifier {
 public:
  /// `coordinator` must outlive it.
  Notifier(Coordinator& coordinator, AlarmSeverity min_severity)
      : coordinator_(coordinator), min_severity_(min_severity) {}

  /// Returns a body to post, if one is due. No other follows before `handle_result`.
  std::optional<std::string> take_request(Now now);

  /// `error` is empty if the receiver has accepted the body.
  void handle_result(Now now, const std::string& error);

 private:
  std::optional<AlarmEvent> find_committed_event(GridTime now);
  std::optional<AlarmEvent> find_leaderless_event() const;
  /// The leader may never have had the alarms that this coordinator sent while it knew none.
  std::optional<AlarmEvent> find_leaderless_clearing(GridTime now);

  Coordinator& coordinator_;
  AlarmSeverity min_severity_;
  stored::WebhookProgress progress_;
  std::optional<AlarmEvent> event_in_flight_;
  bool is_event_committed_ = false;
  /// By id, the alarms that this coordinator sent while it knew no leader, and has not cleared.
  std::map<std::string, Alarm> leaderless_alarms_;
  std::optional<MonotonicTime> leaderless_deadline_;
  MonotonicTime next_attempt_time_;
  int failure_count_ = 0;
};

}  // namespace zomara

#include "coordinator/iec104/event_source.hpp"

#include <algorithm>

#include "coordinator/tables/fleet_state.hpp"

namespace zomara::iec104 {
namespace {

/// An alarm's record has no commit time. One that is first read at start-up counts as committed
/// this long after its transition, which covers an election and a short outage of the store.
constexpr Duration max_alarm_commit_delay = 1min;

/// Without the time of the operation, the tag is marked invalid and holds an estimate.
TimeTag make_time_tag(const LogEntry& entry) {
  const wire::LogRecord& record = entry.record;
  if (!record.has_closing()) {
    return {entry.estimate_opening_time(), record.has_opened_ns()};
  }
  const bool is_timed = record.closing().has_closed_ns();
  return {is_timed ? to_grid_time(record.closing().closed_ns()) : entry.committed_time, is_timed};
}

}  // namespace

std::vector<Event> EventSource::take_events(const CommittedState& state, GridTime write_time,
                                            GridTime replay_time) {
  std::vector<Event> events;
  if (write_time == write_time_) {
    return events;
  }
  const bool is_first = write_time_ == GridTime();
  const GridTime since = (is_first ? replay_time : write_time_) - max_clock_skew;
  read_log(state.log, since, opening_position_, events);
  read_log(state.closings, since, closing_position_, events);
  read_alarms(state, is_first ? since : GridTime(), events);
  for (Event& event : events) {
    event.after_write_time = write_time_;
    event.by_write_time = is_first ? std::min(event.by_write_time, write_time) : write_time;
  }
  std::ranges::stable_sort(events, {}, [](const Event& event) {
    return std::pair(event.by_write_time, event.time_tag.time);
  });
  write_time_ = write_time;
  return events;
}

void EventSource::read_log(const EventLog& log, GridTime since, LogPosition& position,
                           std::vector<Event>& events) const {
  const std::vector<LogEntry>& entries = log.get_entries();
  const bool is_continued =
      position.entry_count > 0 && position.entry_count <= entries.size() &&
      get_opening_key(entries[position.entry_count - 1].record) == position.last_key;
  for (std::size_t index = is_continued ? position.entry_count : 0; index < entries.size();
       ++index) {
    const LogEntry& entry = entries[index];
    if (is_continued || entry.committed_time >= since) {
      events.push_back({.point_index = static_cast<std::uint32_t>(
                            points_.get_index(Signal::feeder_position, entry.record.feeder())),
                        .state = entry.record.has_closing() ? double_on : double_off,
                        .time_tag = make_time_tag(entry),
                        .by_write_time = entry.committed_time});
    }
  }
  position = {entries.size(),
              entries.empty() ? OpeningKey() : get_opening_key(entries.back().record)};
}

void EventSource::read_alarms(const CommittedState& state, GridTime since,
                              std::vector<Event>& events) {
  // An alarm that spreads is cleared and raised at one time, which counts as a raising.
  std::map<std::pair<std::size_t, GridTime>, bool> transitions;
  const auto add_transitions = [&](const stored::AlarmList& alarms) {
    for (const stored::AlarmRecord& record : alarms.entries()) {
      const std::optional<std::size_t> index = points_.find_alarm(record.alarm_id());
      if (!index || record.raised_ns() == 0) {
        continue;
      }
      const auto add_transition = [&](GridTime time, bool is_active) {
        if (std::pair(time, is_active) > alarm_transitions_[*index]) {
          transitions[{*index, time}] = is_active;
        }
      };
      // Raisings in quick succession share a record, which keeps only the first and the last.
      if (record.first_raised_ns() != 0) {
        add_transition(to_grid_time(record.first_raised_ns()), true);
      }
      add_transition(to_grid_time(record.raised_ns()), true);
      if (record.cleared_ns() != 0) {
        add_transition(to_grid_time(std::max(record.cleared_ns(), record.raised_ns() + 1)), false);
      }
    }
  };
  std::ranges::for_each(state.alarm_history, add_transitions);
  add_transitions(state.alarms);
  for (const auto& [key, is_active] : transitions) {
    const auto& [index, time] = key;
    alarm_transitions_[index] = {time, is_active};
    if (time + max_alarm_commit_delay >= since) {
      events.push_back({.point_index = static_cast<std::uint32_t>(index),
                        .state = is_active ? 1.0F : 0.0F,
                        .time_tag = {time},
                        .by_write_time = time + max_alarm_commit_delay});
    }
  }
}

}  // namespace zomara::iec104

#include "coordinator/iec104/event_source.hpp"

#include <algorithm>

#include "coordinator/tables/fleet_state.hpp"

namespace zomara::iec104 {
namespace {

/// A transition that its record does not list, as in an earlier release, counts as committed this
/// long after its time. That covers an election and a short outage of the store.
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
  read_alarms(state, is_first ? since : GridTime(), write_time, events);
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

void EventSource::read_alarms(const CommittedState& state, GridTime since, GridTime write_time,
                              std::vector<Event>& events) {
  struct Transition {
    bool is_active = false;
    GridTime by_write_time;
  };
  std::map<std::pair<std::size_t, GridTime>, Transition> transitions;
  const auto add_transitions = [&](const stored::AlarmList& alarms) {
    for (const stored::AlarmRecord& record : alarms.entries()) {
      const std::optional<std::size_t> index = points_.find_alarm(record.alarm_id());
      if (!index || record.raised_ns() == 0) {
        continue;
      }
      // An alarm that spreads is cleared and raised at one time. The later record's raising counts.
      const auto add_transition = [&](std::int64_t time_ns, bool is_active,
                                      std::optional<GridTime> written_time = {}) {
        const GridTime time = to_grid_time(time_ns);
        if (is_misdated(time, write_time)) {
          misdated_times_.insert(time);
        }
        if (std::pair(time, is_active) > alarm_transitions_[*index] &&
            !misdated_times_.contains(time)) {
          transitions[{*index, time}] = {is_active,
                                         written_time.value_or(time + max_alarm_commit_delay)};
        }
      };
      if (record.first_raised_ns() != 0) {
        add_transition(record.first_raised_ns(), true);
      }
      add_transition(record.raised_ns(), true);
      if (record.cleared_ns() != 0) {
        add_transition(std::max(record.cleared_ns(), record.raised_ns() + 1), false);
      }
      for (const stored::AlarmTransition& transition : record.transitions()) {
        // A new leader can find that a cleared condition has held throughout.
        if (transition.is_raised() || transition.time_ns() < record.raised_ns() ||
            record.cleared_ns() != 0) {
          add_transition(transition.time_ns(), transition.is_raised(),
                         to_grid_time(transition.written_ns()));
        }
      }
    }
  };
  std::ranges::for_each(state.alarm_history, add_transitions);
  add_transitions(state.alarms);
  for (const auto& [key, transition] : transitions) {
    const auto& [index, time] = key;
    alarm_transitions_[index] = {time, transition.is_active};
    if (transition.by_write_time >= since) {
      events.push_back({.point_index = static_cast<std::uint32_t>(index),
                        .state = transition.is_active ? 1.0F : 0.0F,
                        .time_tag = {time},
                        .by_write_time = transition.by_write_time});
    }
  }
}

}  // namespace zomara::iec104

#include "coordinator/webhook/alarm_events.hpp"

#include <algorithm>
#include <map>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "common/core/time_format.hpp"
#include "coordinator/node/alarm_monitor.hpp"

namespace zomara {
namespace {

using Occurrences = std::vector<const stored::AlarmRecord*>;

std::map<std::string_view, Occurrences> group_occurrences(const CommittedState& state,
                                                          AlarmSeverity min_severity,
                                                          GridTime since) {
  std::map<std::string_view, Occurrences> groups;
  const auto add_records = [&](const stored::AlarmList& alarms) {
    for (const stored::AlarmRecord& record : alarms.entries()) {
      if (record.raised_ns() != 0 && record.severity() <= to_index(min_severity) &&
          (record.cleared_ns() == 0 || to_grid_time(record.cleared_ns()) >= since) &&
          record.acknowledged_by() != startup_acknowledger) {
        groups[record.alarm_id()].push_back(&record);
      }
    }
  };
  std::ranges::for_each(state.alarm_history, add_records);
  add_records(state.alarms);
  return groups;
}

/// Returns the alarm as it was at one transition of `record`.
Alarm decode_earlier_alarm(stored::AlarmRecord record, int transition_index) {
  const auto& transitions = record.transitions();
  const auto details = std::find_if(transitions.begin() + transition_index, transitions.end(),
                                    [](const auto& item) { return !item.message().empty(); });
  if (details != transitions.end()) {
    record.set_message(details->message());
    record.set_severity(details->severity());
    *record.mutable_feeders() = details->feeders();
    record.set_feeder_count(details->feeder_count());
  }
  return decode_alarm(record);
}

/// Returns the first event after `mark` among those that preceded the last raising of `record`.
std::optional<AlarmEvent> find_merged_event(const stored::DeliveryMark& mark,
                                            const stored::AlarmRecord& record,
                                            AlarmSeverity min_severity, GridTime since) {
  for (int index = 0; index + 1 < record.transitions_size(); ++index) {
    const stored::AlarmTransition& transition = record.transitions(index);
    const bool is_relevant = transition.is_raised()
                                 ? to_grid_time(record.transitions(index + 1).time_ns()) >= since
                                 : mark.is_raised();
    if (is_relevant && transition.time_ns() > mark.time_ns() &&
        transition.time_ns() < record.raised_ns()) {
      if (Alarm alarm = decode_earlier_alarm(record, index); alarm.severity <= min_severity) {
        return AlarmEvent{std::move(alarm), to_grid_time(transition.time_ns()),
                          transition.is_raised()};
      }
    }
  }
  return std::nullopt;
}

/// `occurrences` are those of one alarm, oldest first.
std::optional<AlarmEvent> find_event_after(const stored::DeliveryMark& mark,
                                           const Occurrences& occurrences,
                                           AlarmSeverity min_severity, GridTime since) {
  for (std::size_t index = 0; index < occurrences.size(); ++index) {
    const stored::AlarmRecord& record = *occurrences[index];
    if (std::optional<AlarmEvent> event = find_merged_event(mark, record, min_severity, since)) {
      return event;
    }
    const bool is_last = index + 1 == occurrences.size();
    // A new leader can find that a cleared condition has held throughout.
    const bool is_active_again = is_last && record.cleared_ns() == 0 && !mark.is_raised();
    if (record.raised_ns() > mark.time_ns() || is_active_again) {
      return AlarmEvent{decode_alarm(record),
                        to_grid_time(std::max(record.raised_ns(), mark.time_ns() + 1)), true};
    }
    // An occurrence that spreads ends as the next one begins.
    const bool has_cleared =
        record.cleared_ns() != 0 &&
        (is_last || (record.cleared_ns() > mark.time_ns() &&
                     occurrences[index + 1]->raised_ns() > record.cleared_ns()));
    if (has_cleared && mark.is_raised()) {
      return AlarmEvent{decode_alarm(record),
                        to_grid_time(std::max(record.cleared_ns(), mark.time_ns() + 1)), false};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<AlarmEvent> find_next_event(const CommittedState& state,
                                          const stored::WebhookProgress& progress,
                                          AlarmSeverity min_severity, GridTime since) {
  std::optional<AlarmEvent> oldest;
  for (const auto& [id, occurrences] : group_occurrences(state, min_severity, since)) {
    const auto mark = std::ranges::find(progress.marks(), id, &stored::DeliveryMark::alarm_id);
    std::optional<AlarmEvent> event = find_event_after(
        mark != progress.marks().end() ? *mark : stored::DeliveryMark::default_instance(),
        occurrences, min_severity, since);
    if (event && (!oldest || event->time < oldest->time)) {
      oldest = std::move(event);
    }
  }
  return oldest;
}

void merge_mark(const stored::DeliveryMark& mark, stored::WebhookProgress& progress) {
  auto& marks = *progress.mutable_marks();
  const auto existing = std::ranges::find(marks, mark.alarm_id(), &stored::DeliveryMark::alarm_id);
  if (existing == marks.end()) {
    *marks.Add() = mark;
    std::sort(marks.begin(), marks.end(), [](const auto& first, const auto& second) {
      return first.alarm_id() < second.alarm_id();
    });
  } else if (existing->time_ns() < mark.time_ns()) {
    *existing = mark;
  }
}

std::string encode_event(const AlarmEvent& event, const Grid& grid,
                         std::uint32_t coordinator_index) {
  const Alarm& alarm = event.alarm;
  const std::string_view type = event.is_raised ? "raised" : "cleared";
  nlohmann::json feeders = nlohmann::json::array();
  for (const FeederId feeder : alarm.feeders) {
    feeders.push_back(grid[feeder].name);
  }
  const nlohmann::json body = {
      {"id", fmt::format("{}:{}:{}", alarm.id, type, to_nanoseconds(event.time))},
      {"event", type},
      {"alarm", alarm.id},
      {"severity", to_string(alarm.severity)},
      {"message", alarm.message},
      {"text", fmt::format("Zomara {} alarm {} {}: {}", to_string(alarm.severity), alarm.id, type,
                           alarm.message)},
      {"time_s", to_seconds(event.time.time_since_epoch())},
      {"time_utc", format_utc(event.time)},
      {"feeders", std::move(feeders)},
      {"feeder_count", alarm.feeder_count},
      {"coordinator", coordinator_index}};
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace zomara

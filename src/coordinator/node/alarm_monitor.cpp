#include "coordinator/node/alarm_monitor.hpp"

#include <algorithm>
#include <array>

namespace zomara {
namespace {

constexpr Duration evaluation_period = 500ms;

}  // namespace

std::string_view to_string(AlarmSeverity severity) {
  constexpr std::array<std::string_view, 3> names = {"critical", "warning", "advisory"};
  return names.at(to_index(severity));
}

bool AlarmMonitor::is_evaluation_due(GridTime now) const {
  return now - evaluation_time_ >= evaluation_period;
}

void AlarmMonitor::set_conditions(GridTime now, std::vector<Alarm> alarms) {
  evaluation_time_ = now;
  for (Alarm& alarm : alarms) {
    const Alarm* previous = find_alarm(alarm.id);
    alarm.raised_time = previous != nullptr ? previous->raised_time : now;
  }
  alarms_ = std::move(alarms);
}

const Alarm* AlarmMonitor::find_alarm(std::string_view id) const {
  const auto match = std::ranges::find(alarms_, id, &Alarm::id);
  return match == alarms_.end() ? nullptr : &*match;
}

std::vector<Alarm> AlarmMonitor::rank_alarms(
    const stored::Acknowledgements& acknowledgements) const {
  std::vector<Alarm> alarms = alarms_;
  for (Alarm& alarm : alarms) {
    for (const stored::AlarmAcknowledgement& entry : acknowledgements.entries()) {
      if (entry.alarm_id() == alarm.id &&
          std::ranges::includes(entry.feeders(), alarm.feeders, {}, {}, to_index<FeederId>)) {
        alarm.is_acknowledged = true;
        alarm.acknowledged_by = entry.operator_name();
      }
    }
  }
  std::ranges::stable_sort(alarms, {}, [](const Alarm& alarm) {
    return std::tuple(alarm.is_acknowledged, alarm.severity, -to_nanoseconds(alarm.raised_time));
  });
  return alarms;
}

stored::Acknowledgements AlarmMonitor::remove_cleared(
    const stored::Acknowledgements& acknowledgements) const {
  stored::Acknowledgements remaining;
  for (const stored::AlarmAcknowledgement& entry : acknowledgements.entries()) {
    if (find_alarm(entry.alarm_id()) != nullptr) {
      *remaining.add_entries() = entry;
    }
  }
  return remaining;
}

}  // namespace zomara

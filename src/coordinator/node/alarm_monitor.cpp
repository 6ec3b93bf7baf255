#include "coordinator/node/alarm_monitor.hpp"

#include <algorithm>
#include <array>
#include <climits>
#include <functional>
#include <utility>

#include "coordinator/tables/fleet_state.hpp"

namespace zomara {
namespace {

constexpr Duration evaluation_period = 500ms;
/// Start-up ends sooner if every condition that holds is already committed.
constexpr Duration max_startup_duration = 15s;
/// A new process has heard from every healthy node after this time.
constexpr Duration min_startup_duration = 1s;
/// Every fault that its sender repeats has reached a new process after this time.
constexpr Duration min_uptime_for_clearing = 3s;
/// An unacknowledged alarm that is raised again this soon stays one occurrence, so an intermittent
/// condition cannot fill the history.
constexpr Duration merge_interval = 10s;
/// A leader commits a change of a condition within this time.
constexpr Duration max_commit_delay = 2s;
constexpr std::size_t max_stored_feeder_count = 100;
constexpr int max_transition_count = 16;

std::string encode_bitmap(const std::vector<FeederId>& feeders) {
  std::vector<unsigned char> bytes(feeders.empty() ? 0 : to_index(feeders.back()) / CHAR_BIT + 1);
  for (const FeederId feeder : feeders) {
    bytes.at(to_index(feeder) / CHAR_BIT) |= 1U << to_index(feeder) % CHAR_BIT;
  }
  return {bytes.begin(), bytes.end()};
}

/// Returns true if `record` does not account for `condition`.
bool is_raised_again(const Alarm& condition, const stored::AlarmRecord& record) {
  if (record.cleared_ns() != 0 && condition.raised_time > to_grid_time(record.cleared_ns())) {
    return true;
  }
  return condition.is_active() &&
         (to_index(condition.severity) < record.severity() ||
          std::ranges::any_of(
              condition.feeders,
              [&](FeederId feeder) { return !has_active_feeder(record, feeder); }) ||
          std::ranges::any_of(condition.nodes, [&](const std::string& node) {
            return !has_active_node(record, node);
          }));
}

/// Returns the active record that accounts for `condition`, or null.
const stored::AlarmRecord* find_accounting_record(const Alarm& condition,
                                                  const stored::AlarmList& committed) {
  const auto match = std::ranges::find_if(committed.entries(), [&](const auto& record) {
    return record.alarm_id() == condition.id && record.cleared_ns() == 0 &&
           !is_raised_again(condition, record);
  });
  return match == committed.entries().end() ? nullptr : &*match;
}

void record_raising(const Alarm& condition, stored::AlarmRecord& record) {
  record.set_alarm_id(condition.id);
  record.set_severity(to_index(condition.severity));
  record.set_message(condition.message);
  record.set_raised_ns(std::max(record.raised_ns(), to_nanoseconds(condition.raised_time)));
  if (record.first_raised_ns() == 0) {
    record.set_first_raised_ns(record.raised_ns());
  }
  record.clear_cleared_ns();
  record.set_feeder_count(condition.feeders.size());
  record.clear_feeders();
  for (std::size_t index = 0; index < std::min(condition.feeders.size(), max_stored_feeder_count);
       ++index) {
    record.add_feeders(to_index(condition.feeders[index]));
  }
}

/// A record of format 1 has no message or times until its condition is observed.
bool is_listed(const stored::AlarmRecord& record) {
  return record.raised_ns() != 0 && (record.cleared_ns() == 0 || record.acknowledged_ns() == 0);
}

stored::AlarmRecord* find_record(stored::AlarmList& alarms, const std::string& id) {
  auto& entries = *alarms.mutable_entries();
  const auto match = std::ranges::find(entries, id, &stored::AlarmRecord::alarm_id);
  return match == entries.end() ? nullptr : &*match;
}

/// Until its date, a misdated record would take every new occurrence for its own.
void rewind_record(GridTime now, stored::AlarmRecord& record) {
  const auto rewind_time = [&](std::int64_t time_ns) {
    return is_misdated(to_grid_time(time_ns), now) ? to_nanoseconds(now) : time_ns;
  };
  record.set_first_raised_ns(rewind_time(record.first_raised_ns()));
  record.set_raised_ns(rewind_time(record.raised_ns()));
  record.set_cleared_ns(rewind_time(record.cleared_ns()));
}

/// Copies to the last transition of `record` the values of `previous` that a raising has replaced.
void keep_replaced_details(const stored::AlarmRecord& previous, stored::AlarmRecord& record) {
  if (record.transitions().empty() ||
      (record.message() == previous.message() && record.severity() == previous.severity() &&
       std::ranges::equal(record.feeders(), previous.feeders()))) {
    return;
  }
  stored::AlarmTransition& transition = *record.mutable_transitions()->rbegin();
  transition.set_message(previous.message());
  transition.set_severity(previous.severity());
  *transition.mutable_feeders() = previous.feeders();
  transition.set_feeder_count(previous.feeder_count());
}

/// Adds to `record` the transitions that `committed` lacks, which are written at `now`.
void add_transitions(GridTime now, const stored::AlarmList& committed,
                     stored::AlarmRecord& record) {
  const auto match =
      std::ranges::find(committed.entries(), record.alarm_id(), &stored::AlarmRecord::alarm_id);
  const stored::AlarmRecord& previous =
      match != committed.entries().end() ? *match : stored::AlarmRecord::default_instance();
  const auto add_transition = [&](std::int64_t time_ns, bool is_raised) {
    stored::AlarmTransition& transition = *record.add_transitions();
    transition.set_time_ns(time_ns);
    transition.set_is_raised(is_raised);
    transition.set_written_ns(to_nanoseconds(now));
  };
  if (record.raised_ns() != previous.raised_ns()) {
    keep_replaced_details(previous, record);
    add_transition(record.raised_ns(), true);
  }
  if (record.cleared_ns() != 0 && record.cleared_ns() != previous.cleared_ns()) {
    add_transition(std::max(record.cleared_ns(), record.raised_ns() + 1), false);
  }
  record.mutable_transitions()->DeleteSubrange(
      0, std::max(record.transitions_size() - max_transition_count, 0));
}

}  // namespace

std::string_view to_string(AlarmSeverity severity) {
  constexpr std::array<std::string_view, 3> names = {"critical", "warning", "advisory"};
  return names.at(to_index(severity));
}

Alarm decode_alarm(const stored::AlarmRecord& record) {
  Alarm alarm{.id = record.alarm_id(),
              .severity = to_id<AlarmSeverity>(record.severity()),
              .message = record.message(),
              .raised_time = to_grid_time(record.raised_ns()),
              .first_raised_time = to_grid_time(record.first_raised_ns()),
              .cleared_time = to_grid_time(record.cleared_ns()),
              .feeder_count = record.feeder_count(),
              .is_acknowledged = record.acknowledged_ns() != 0,
              .acknowledged_by = record.acknowledged_by(),
              .acknowledged_time = to_grid_time(record.acknowledged_ns())};
  for (const std::uint32_t feeder : record.feeders()) {
    alarm.feeders.push_back(FeederId{feeder});
  }
  return alarm;
}

bool has_active_feeder(const stored::AlarmRecord& record, FeederId feeder) {
  const std::uint32_t index = to_index(feeder);
  if (record.raised_ns() == 0) {  // Written in format 1.
    return std::ranges::binary_search(record.feeders(), index);
  }
  const std::string& bitmap = record.active_feeders();
  return index / CHAR_BIT < bitmap.size() &&
         (bitmap[index / CHAR_BIT] >> index % CHAR_BIT & 1) != 0;
}

bool has_active_node(const stored::AlarmRecord& record, const std::string& node) {
  return record.active_nodes().empty() || std::ranges::count(record.active_nodes(), node) > 0;
}

bool AlarmMonitor::is_evaluation_due(GridTime now) const {
  return now - evaluation_time_ >= evaluation_period;
}

void AlarmMonitor::set_conditions(GridTime now, std::vector<Alarm> alarms, bool is_complete,
                                  const stored::AlarmList& committed, bool is_store_loaded) {
  start_time_ = start_time_ == GridTime() ? now : start_time_;
  evaluation_time_ = now;
  is_complete_ = is_complete && is_store_loaded;
  const auto is_committed = [&](const Alarm& alarm) {
    return find_accounting_record(alarm, committed) != nullptr;
  };
  is_starting_ = is_starting_ && now - start_time_ < max_startup_duration &&
                 !(is_complete_ && std::ranges::all_of(alarms, is_committed));
  std::vector<Condition> conditions;
  for (Alarm& alarm : alarms) {
    const bool has_own_time = alarm.raised_time != GridTime();
    const Condition* previous = find_condition(alarm.id);
    std::int64_t committed_raised_ns = 0;
    if (previous != nullptr && previous->is_active() && alarm.severity >= previous->severity &&
        std::ranges::includes(previous->feeders, alarm.feeders) &&
        std::ranges::includes(previous->nodes, alarm.nodes)) {
      alarm.raised_time = std::min(previous->raised_time, has_own_time ? alarm.raised_time : now);
      committed_raised_ns = previous->committed_raised_ns;
    } else if (!has_own_time) {
      alarm.raised_time = now;
    }
    if (const stored::AlarmRecord* record = find_accounting_record(alarm, committed)) {
      committed_raised_ns = record->raised_ns();
    }
    conditions.push_back({std::move(alarm), has_own_time || !is_starting_,
                          now - start_time_ >= min_startup_duration, committed_raised_ns});
  }
  for (Condition& previous : conditions_) {
    if (std::ranges::count(conditions, previous.id, &Alarm::id) == 0) {
      previous.cleared_time = previous.is_active() && is_complete ? now : previous.cleared_time;
      conditions.push_back(std::move(previous));
    }
  }
  conditions_ = std::move(conditions);
}

void AlarmMonitor::remove_cleared(GridTime commit_time) {
  for (Condition& condition : conditions_) {
    if (!condition.is_active() && condition.next_commit_time < condition.cleared_time) {
      condition.next_commit_time = commit_time;
    }
  }
  std::erase_if(conditions_, [&](const Condition& condition) {
    return !condition.is_active() && commit_time - condition.next_commit_time > max_commit_delay;
  });
}

const AlarmMonitor::Condition* AlarmMonitor::find_condition(std::string_view id) const {
  const auto match = std::ranges::find(conditions_, id, &Alarm::id);
  return match == conditions_.end() ? nullptr : &*match;
}

template <typename Predicate>
AlarmMonitor::Update AlarmMonitor::merge_conditions(const stored::AlarmList& committed,
                                                    Predicate may_raise) const {
  Update update{committed};
  for (stored::AlarmRecord& record : *update.alarms.mutable_entries()) {
    if (evaluation_time_ != GridTime()) {
      rewind_record(evaluation_time_, record);
    }
  }
  for (const Condition& condition : conditions_) {
    stored::AlarmRecord* record = find_record(update.alarms, condition.id);
    // It enters the history without an operator's acknowledgement, so it replaces no listed alarm.
    const bool has_cleared_in_startup = !condition.is_recordable && condition.was_listed &&
                                        !condition.is_active() &&
                                        (record == nullptr || !is_listed(*record));
    if (!may_raise(condition) && !has_cleared_in_startup) {
      continue;
    }
    // A leader can remove a feeder or node from the record before this node evaluates it again.
    const bool is_new = record != nullptr && is_raised_again(condition, *record) &&
                        (condition.committed_raised_ns == 0 || record->cleared_ns() != 0 ||
                         condition.committed_raised_ns != record->raised_ns());
    if (is_new && (record->acknowledged_ns() != 0 ||
                   condition.raised_time - to_grid_time(record->raised_ns()) > merge_interval)) {
      if (record->cleared_ns() == 0) {
        record->set_cleared_ns(
            std::max(record->raised_ns(), to_nanoseconds(condition.raised_time)));
      }
      *update.replaced.add_entries() = std::exchange(*record, {});
    }
    record = record != nullptr ? record : update.alarms.add_entries();
    if (is_new || record->raised_ns() == 0) {
      record_raising(condition, *record);
      if (has_cleared_in_startup) {
        record->set_acknowledged_by(startup_acknowledger);
        record->set_acknowledged_ns(to_nanoseconds(condition.cleared_time));
      }
    }
    if (condition.is_active()) {
      record->clear_cleared_ns();
      record->set_active_feeders(encode_bitmap(condition.feeders));
      record->mutable_active_nodes()->Assign(condition.nodes.begin(), condition.nodes.end());
      record->mutable_stuck_breakers()->Assign(condition.stuck_breakers.begin(),
                                               condition.stuck_breakers.end());
    }
  }
  const bool may_clear =
      is_complete_ && !is_starting_ && evaluation_time_ - start_time_ >= min_uptime_for_clearing;
  for (stored::AlarmRecord& record : *update.alarms.mutable_entries()) {
    const Condition* condition = find_condition(record.alarm_id());
    if (record.cleared_ns() == 0 && (condition != nullptr || may_clear)) {
      record.set_cleared_ns(
          to_nanoseconds(condition != nullptr ? condition->cleared_time : evaluation_time_));
    }
  }
  return update;
}

void AlarmMonitor::Update::append_to(GridTime now, const stored::AlarmList& committed,
                                     WriteBatch& batch) {
  for (stored::AlarmList* list : {&alarms, &replaced}) {
    for (stored::AlarmRecord& record : *list->mutable_entries()) {
      add_transitions(now, committed, record);
    }
  }
  if (std::string bytes = alarms.SerializeAsString(); bytes != committed.SerializeAsString()) {
    batch.push_back({Stream::alarms, std::move(bytes)});
  }
  if (!replaced.entries().empty()) {
    stored::AlarmList history = replaced;
    for (stored::AlarmRecord& record : *history.mutable_entries()) {
      record.clear_active_feeders();
      record.clear_stuck_breakers();
    }
    batch.push_back({Stream::alarm_history, history.SerializeAsString()});
  }
}

std::vector<Alarm> AlarmMonitor::rank_alarms(const stored::AlarmList& committed) const {
  const Update update = merge_conditions(committed, [&](const Condition& condition) {
    return condition.is_recordable || (condition.is_active() && condition.was_listed);
  });
  std::vector<Alarm> alarms;
  for (const stored::AlarmRecord& record : update.alarms.entries()) {
    if (!is_listed(record)) {
      continue;
    }
    Alarm& alarm = alarms.emplace_back(decode_alarm(record));
    if (const Condition* condition = find_condition(alarm.id);
        condition != nullptr && condition->is_active()) {
      alarm.severity = condition->severity;
      alarm.message = condition->message;
      alarm.feeders = condition->feeders;
      alarm.feeder_count = alarm.feeders.size();
    }
  }
  std::ranges::stable_sort(alarms, {}, [](const Alarm& alarm) {
    return std::tuple(alarm.is_acknowledged, alarm.severity, -to_nanoseconds(alarm.raised_time));
  });
  return alarms;
}

void AlarmMonitor::prepare_write(GridTime now, const stored::AlarmList& committed,
                                 WriteBatch& batch) const {
  merge_conditions(committed, std::mem_fn(&Condition::is_recordable))
      .append_to(now, committed, batch);
}

std::optional<std::string> AlarmMonitor::acknowledge_alarm(GridTime now, const std::string& id,
                                                           const std::string& operator_name,
                                                           const stored::AlarmList& committed,
                                                           WriteBatch& batch) const {
  Update update = merge_conditions(committed, [&](const Condition& condition) {
    return condition.is_recordable || (condition.id == id && condition.is_active());
  });
  stored::AlarmRecord* record = find_record(update.alarms, id);
  if (record == nullptr || !is_listed(*record)) {
    return std::nullopt;
  }
  record->set_acknowledged_by(operator_name);
  record->set_acknowledged_ns(to_nanoseconds(now));
  update.append_to(now, committed, batch);
  return record->message();
}

}  // namespace zomara

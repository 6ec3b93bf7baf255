#include "coordinator/webhook/notifier.hpp"

#include <algorithm>
#include <utility>

#include "coordinator/node/server_monitor.hpp"

namespace zomara {
namespace {

constexpr Duration poll_period = 200ms;
constexpr Duration first_retry_delay = 1s;
constexpr int max_doubling_count = 5;
/// After 1 + 2 + 4 s of retries, a restart of the receiver no longer explains the failures.
constexpr int alarm_failure_count = 4;
constexpr Duration max_event_age = 24h;
/// Tables resume within this time across the failure of a server.
constexpr Duration election_timeout = 5s;
constexpr Duration startup_timeout = 30s;

/// Any other alarm of a coordinator without a leader may only show that it is cut off.
bool explains_missing_leader(const Alarm& alarm) {
  return alarm.id == "table_stale" || alarm.id.starts_with("store_");
}

/// Returns the message of the leader's alarm, or an empty string. A follower lists only the alarms
/// whose conditions it has.
std::string find_committed_alarm(const CommittedState& state) {
  const auto record =
      std::ranges::find(state.alarms.entries(), webhook_alarm_id, &stored::AlarmRecord::alarm_id);
  return record != state.alarms.entries().end() && record->cleared_ns() == 0 ? record->message()
                                                                             : "";
}

}  // namespace

std::optional<std::string> Notifier::take_request(Now now) {
  const CoordinatorStatus status = coordinator_.get_status(now);
  if (status.leader_index) {
    leaderless_deadline_ = now.monotonic + election_timeout;
  } else if (!leaderless_deadline_) {
    leaderless_deadline_ = now.monotonic + startup_timeout;
  }
  if (status.leader_index && !status.is_leader) {
    failure_count_ = 0;
    coordinator_.get_server_monitor().webhook_alarm =
        find_committed_alarm(coordinator_.get_state());
  }
  if (event_in_flight_ || now.monotonic < next_attempt_time_) {
    return std::nullopt;
  }
  next_attempt_time_ = now.monotonic + poll_period;
  event_in_flight_ = status.leader_index ? find_leaderless_clearing(now.grid) : std::nullopt;
  is_event_committed_ = status.is_leader && !event_in_flight_;
  if (is_event_committed_) {
    event_in_flight_ = find_committed_event(now.grid);
    if (!event_in_flight_) {
      coordinator_.get_server_monitor().webhook_alarm.clear();
    }
  } else if (!status.leader_index && now.monotonic > *leaderless_deadline_) {
    event_in_flight_ = find_leaderless_event();
  }
  const CoordinatorConfig& config = coordinator_.get_config();
  return event_in_flight_
             ? std::optional(encode_event(*event_in_flight_, *config.grid, config.index))
             : std::nullopt;
}

void Notifier::handle_result(Now now, const std::string& error) {
  const AlarmEvent event = std::exchange(event_in_flight_, {}).value();
  failure_count_ = error.empty() ? 0 : failure_count_ + 1;
  if (error.empty() || failure_count_ >= alarm_failure_count) {
    coordinator_.get_server_monitor().webhook_alarm =
        error.empty() ? "" : "Alarms are not reaching the webhook: " + error + '.';
  }
  if (!error.empty()) {
    next_attempt_time_ =
        now.monotonic + first_retry_delay * (1 << std::min(failure_count_ - 1, max_doubling_count));
    return;
  }
  next_attempt_time_ = now.monotonic;
  if (!is_event_committed_) {
    if (event.is_raised) {
      leaderless_alarms_.emplace(event.alarm.id, event.alarm);
    } else {
      leaderless_alarms_.erase(event.alarm.id);
    }
    return;
  }
  stored::DeliveryMark mark;
  mark.set_alarm_id(event.alarm.id);
  mark.set_time_ns(to_nanoseconds(event.time));
  mark.set_is_raised(event.is_raised);
  merge_mark(mark, progress_);
}

std::optional<AlarmEvent> Notifier::find_committed_event(GridTime now) {
  const CommittedState& state = coordinator_.get_state();
  for (const stored::DeliveryMark& mark : state.webhook.marks()) {
    merge_mark(mark, progress_);
  }
  if (state.webhook.enabled_ns() != 0 || progress_.enabled_ns() == 0) {
    progress_.set_enabled_ns(state.webhook.enabled_ns() != 0 ? state.webhook.enabled_ns()
                                                             : to_nanoseconds(now));
  }
  if (progress_.SerializeAsString() != state.webhook.SerializeAsString()) {
    coordinator_.propose_webhook_progress(progress_);
  }
  return find_next_event(state, progress_, min_severity_,
                         std::max(to_grid_time(progress_.enabled_ns()), now - max_event_age));
}

std::optional<AlarmEvent> Notifier::find_leaderless_event() const {
  for (const Alarm& alarm : coordinator_.get_alarms()) {
    if (explains_missing_leader(alarm) && alarm.severity <= min_severity_ &&
        !leaderless_alarms_.contains(alarm.id)) {
      return AlarmEvent{alarm, alarm.raised_time, true};
    }
  }
  return std::nullopt;
}

std::optional<AlarmEvent> Notifier::find_leaderless_clearing(GridTime now) {
  for (auto& [id, sent_alarm] : leaderless_alarms_) {
    const auto is_active = [&id = id](const Alarm& alarm) {
      return alarm.id == id && alarm.is_active();
    };
    if (std::ranges::none_of(coordinator_.get_alarms(), is_active)) {
      // Each attempt has the same time, which is part of the event's id.
      sent_alarm.cleared_time = sent_alarm.is_active() ? now : sent_alarm.cleared_time;
      return AlarmEvent{sent_alarm, sent_alarm.cleared_time, false};
    }
  }
  return std::nullopt;
}

}  // namespace zomara

#include "devices/breakers/cycle_reconciler.hpp"

#include <algorithm>
#include <utility>

#include "devices/points/device_fault.hpp"

namespace zomara {
namespace {

/// The measurement's window blurs the duration of a flow or an interruption by this much.
constexpr Duration max_duration_error = 2 * sample_period;

/// No reclosing sequence has this many states, but a flickering load may never settle.
constexpr std::size_t max_duration_count = 1000;

void record_duration(Duration duration, std::vector<Duration>& durations) {
  if (durations.size() < max_duration_count) {
    durations.push_back(duration);
  }
}

}  // namespace

void CycleReconciler::add_sample(GridTime time, const CurrentMonitor& current,
                                 std::optional<GridTime> opening_time) {
  if (interruption_time_ == current.get_interruption_time()) {
    return;
  }
  interruption_time_ = current.get_interruption_time();
  settled_since_.reset();
  const Duration duration = time - std::exchange(change_time_, time);
  // A device that scans its inputs can miss such a closing, however often it is polled.
  if (interruption_time_ && open_since_ && *open_since_ <= time - duration &&
      duration < device_timeout + max_duration_error) {
    ++unread_flow_count_;
  } else if (interruption_time_) {
    record_duration(duration, flow_durations_);
  } else if (has_new_interruption_ && opening_time) {
    record_duration(duration, interruption_durations_);
    ++reclosing_count_;
  }
  has_new_interruption_ =
      current.is_interruption_abrupt() && current.has_pulsed_since(GridTime(), sample_period);
}

bool CycleReconciler::add_poll(GridTime now, Duration interval, GridTime oldest_contact_time,
                               bool has_moved, bool is_open) {
  open_since_ = is_open ? std::optional(open_since_.value_or(now)) : std::nullopt;
  max_poll_interval_ = std::max(max_poll_interval_, interval);
  const bool is_settled = !has_moved && change_time_ < oldest_contact_time;
  settled_since_ = is_settled ? std::optional(settled_since_.value_or(now)) : std::nullopt;
  return now - settled_since_.value_or(now) >= CurrentMonitor::max_sample_age;
}

std::uint32_t CycleReconciler::take_missed_openings(std::uint32_t movement_count) {
  const std::uint32_t polled_count = (movement_count + 1) / 2;
  const bool has_stayed_open = has_new_interruption_ && movement_count % 2 == 1;
  // If a poll fell within every state, an interruption that none showed was downstream. A closing
  // can hide an opening only between two polls that read open.
  const Duration max_hidden_duration = max_poll_interval_ + max_duration_error;
  const bool was_read_open = movement_count % 2 == 1 || movement_count != initial_movement_count_;
  const auto count_short_states = [&](const std::vector<Duration>& durations) {
    return static_cast<std::uint32_t>(std::ranges::count_if(
        durations, [&](Duration duration) { return duration < max_hidden_duration; }));
  };
  const std::uint32_t interruption_count = count_short_states(interruption_durations_);
  const std::uint32_t flow_count =
      unread_flow_count_ + (was_read_open ? count_short_states(flow_durations_) : 0);
  std::uint32_t operation_count =
      initial_movement_count_
          ? std::max(polled_count, (*initial_movement_count_ + 1) / 2 + reclosing_count_ +
                                       (has_stayed_open ? 1 : 0))
          : polled_count;
  // Each short state hides at most one opening. Any more show that long interruptions were
  // downstream, and a flow between two of those hides none.
  if (operation_count > polled_count + interruption_count + flow_count) {
    operation_count = polled_count + interruption_count;
  }
  initial_movement_count_ = movement_count + 2 * (operation_count - polled_count);
  has_new_interruption_ = false;
  reclosing_count_ = unread_flow_count_ = 0;
  interruption_durations_.clear();
  flow_durations_.clear();
  max_poll_interval_ = {};
  return operation_count - polled_count;
}

}  // namespace zomara

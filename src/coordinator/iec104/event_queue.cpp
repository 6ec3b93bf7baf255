#include "coordinator/iec104/event_queue.hpp"

#include "coordinator/tables/fleet_state.hpp"

namespace zomara::iec104 {

const Event* EventQueue::peek_event() const {
  const std::uint64_t number = get_next_number();
  return number < image_.get_end_event_number() ? &image_.get_event(number) : nullptr;
}

void EventQueue::pop_event(std::uint64_t frame_count) {
  const std::uint64_t end_number = get_next_number() + 1;
  if (frames_.empty() || frames_.back().frame_count != frame_count) {
    frames_.push_back({frame_count});
  }
  frames_.back().end_event_number = end_number;
}

void EventQueue::acknowledge_frames(std::uint64_t frame_count) {
  for (; !frames_.empty() && frames_.front().frame_count <= frame_count; frames_.pop_front()) {
    first_unacknowledged_ = frames_.front().end_event_number;
  }
}

void EventQueue::rewind() { frames_.clear(); }

void EventQueue::follow_committed_cursor() {
  const Snapshot& snapshot = image_.get_snapshot();
  const auto cursor = snapshot.cursors.find(master_);
  if (cursor == snapshot.cursors.end()) {
    return;
  }
  // A new leader's clock can be behind its predecessor's.
  for (const Event* event = peek_event();
       event != nullptr && event->by_write_time + max_clock_skew <= cursor->second;
       event = peek_event()) {
    first_unacknowledged_ = get_next_number() + 1;
  }
}

std::optional<GridTime> EventQueue::find_cursor(bool is_started) const {
  const Snapshot& snapshot = image_.get_snapshot();
  const bool is_new_master = !snapshot.cursors.contains(master_);
  if (snapshot.write_time == GridTime() || (!is_started && !is_new_master)) {
    return std::nullopt;
  }
  const std::uint64_t number = get_first_unacknowledged();
  if (number == image_.get_end_event_number()) {
    return snapshot.write_time;
  }
  // A new master's events begin with the first that this coordinator holds.
  const Event& event = image_.get_event(number);
  return is_new_master && event.after_write_time == GridTime() ? event.by_write_time
                                                               : event.after_write_time;
}

}  // namespace zomara::iec104

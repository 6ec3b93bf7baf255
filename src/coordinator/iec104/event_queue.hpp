#pragma once

#include <deque>

#include "coordinator/iec104/process_image.hpp"

namespace zomara::iec104 {

/// One master's position in the events. An event leaves the queue only when the master has
/// acknowledged its frame, here or at another coordinator.
class EventQueue {
 public:
  /// `image` must outlive the queue.
  EventQueue(const ProcessImage& image, std::string master)
      : image_(image), master_(std::move(master)) {}

  /// Returns the next event to send, or null.
  const Event* peek_event() const;

  /// The event of `peek_event` is in the I frame that brings the link's count to `frame_count`.
  void pop_event(std::uint64_t frame_count);

  void acknowledge_frames(std::uint64_t frame_count);

  /// The connection has ended, so its unacknowledged events are sent again.
  void rewind();

  /// Skips the events that the store's cursor covers. Call it only without a started connection.
  void follow_committed_cursor();

  /// Returns the cursor to commit, if any.
  std::optional<GridTime> find_cursor(bool is_started) const;

  std::uint64_t get_first_unacknowledged() const {
    return std::max(first_unacknowledged_, image_.get_first_event_number());
  }

 private:
  struct SentFrame {
    std::uint64_t frame_count = 0;
    std::uint64_t end_event_number = 0;
  };

  std::uint64_t get_next_number() const {
    return std::max(frames_.empty() ? 0 : frames_.back().end_event_number,
                    get_first_unacknowledged());
  }

  const ProcessImage& image_;
  std::string master_;
  std::uint64_t first_unacknowledged_ = 0;
  std::deque<SentFrame> frames_;
};

}  // namespace zomara::iec104

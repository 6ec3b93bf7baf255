#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "common/transport/counters.hpp"
#include "common/transport/wait.hpp"

namespace zomara {

/// A bounded queue from any thread to one event loop.
template <typename Item>
class Mailbox {
 public:
  /// `event` is set after each post, and must outlive the mailbox.
  Mailbox(const WakeEvent& event, std::size_t capacity) : event_(event), capacity_(capacity) {}

  /// Drops `item` if the mailbox is full.
  void post_item(Item item) {
    {
      const std::scoped_lock lock(mutex_);
      if (items_.size() == capacity_) {
        dropped_.add_events();
        return;
      }
      items_.push_back(std::move(item));
    }
    event_.set_event();
  }

  std::optional<Item> take_item() {
    const std::scoped_lock lock(mutex_);
    if (items_.empty()) {
      return std::nullopt;
    }
    Item item = std::move(items_.front());
    items_.pop_front();
    return item;
  }

  std::uint64_t get_dropped_count() const { return dropped_.get_count(); }

 private:
  const WakeEvent& event_;
  std::size_t capacity_;
  std::mutex mutex_;
  std::deque<Item> items_;
  EventCounter dropped_;
};

}  // namespace zomara

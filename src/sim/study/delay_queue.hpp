#pragma once

#include <functional>
#include <map>
#include <vector>

#include "sim/study/scheduler.hpp"

namespace zomara {

/// Datagrams in flight. Arrival times are rounded up to `resolution`, so a fan-out to thousands of
/// relays costs a few scheduler tasks and not one each.
template <typename Item>
class DelayQueue {
 public:
  static constexpr Duration resolution = 250us;

  DelayQueue(Scheduler& scheduler, std::function<void(std::vector<Item>&)> deliver_batch)
      : scheduler_(scheduler), deliver_batch_(std::move(deliver_batch)) {}

  void push_item(Duration delay, Item item) {
    const std::int64_t tick = (scheduler_.get_time() + delay).time_since_epoch() / resolution + 1;
    if (tick != last_tick_) {
      last_tick_ = tick;
      last_batch_ = &get_batch(tick);
    }
    last_batch_->push_back(std::move(item));
  }

 private:
  std::vector<Item>& get_batch(std::int64_t tick) {
    auto [batch, is_new] = batches_.try_emplace(tick);
    if (is_new) {
      if (!free_buffers_.empty()) {
        batch->second = std::move(free_buffers_.back());
        free_buffers_.pop_back();
      }
      scheduler_.schedule_at(GridTime(tick * resolution), [this] { deliver_first_batch(); });
    }
    return batch->second;
  }

  void deliver_first_batch() {
    std::vector<Item> batch = std::move(batches_.begin()->second);
    batches_.erase(batches_.begin());
    deliver_batch_(batch);
    batch.clear();
    free_buffers_.push_back(std::move(batch));
  }

  Scheduler& scheduler_;
  std::function<void(std::vector<Item>&)> deliver_batch_;
  std::map<std::int64_t, std::vector<Item>> batches_;
  std::vector<std::vector<Item>> free_buffers_;
  // A tick is always in the future, so `last_batch_` is not used after its delivery.
  std::int64_t last_tick_ = 0;
  std::vector<Item>* last_batch_ = nullptr;
};

}  // namespace zomara

#include "common/transport/send_thread.hpp"

#include <utility>

#include "common/transport/scheduling.hpp"

namespace zomara {

SendThread::SendThread(int descriptor, ChannelCounters& counters)
    : descriptor_(descriptor), counters_(counters), thread_([this] { send_until_stopped(); }) {}

SendThread::~SendThread() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  condition_.notify_one();
}

void SendThread::post_batch(SendBatch& batch) {
  {
    const std::scoped_lock lock(mutex_);
    if (queue_.size() == max_queued_count) {
      counters_.send_failed.add_events(queue_.front().count_datagrams());
      queue_.pop_front();
    }
    queue_.push_back(std::exchange(batch, {}));
    if (!free_batches_.empty()) {
      batch = std::move(free_batches_.back());
      free_batches_.pop_back();
    }
  }
  condition_.notify_one();
}

void SendThread::send_until_stopped() {
  set_thread_priority(ThreadPriority::urgent);
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
    if (queue_.empty()) {
      return;
    }
    SendBatch batch = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    batch.send_datagrams(descriptor_, counters_);
    lock.lock();
    free_batches_.push_back(std::move(batch));
  }
}

}  // namespace zomara

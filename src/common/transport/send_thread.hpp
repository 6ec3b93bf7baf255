#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "common/transport/send_batch.hpp"

namespace zomara {

/// Sends batches in order on its own thread, at `ThreadPriority::urgent`.
class SendThread {
 public:
  /// A later batch would wait for about 50 ms, as long as a round lasts.
  static constexpr std::size_t max_queued_count = 256;

  /// The socket `descriptor` and `counters` must outlive the thread.
  SendThread(int descriptor, ChannelCounters& counters);
  /// Sends the queued batches first.
  ~SendThread();

  /// Replaces `batch` with an empty one. If the queue is full, its oldest batch counts as failed.
  void post_batch(SendBatch& batch);

 private:
  void send_until_stopped();

  int descriptor_;
  ChannelCounters& counters_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<SendBatch> queue_;
  std::vector<SendBatch> free_batches_;  ///< They keep their buffers.
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace zomara

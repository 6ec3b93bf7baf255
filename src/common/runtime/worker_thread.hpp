#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

namespace zomara {

/// Runs slow tasks in order on its own thread. Node logic waits for each result before it asks for
/// more, which bounds the queue. Destruction finishes the running task and drops the others.
class WorkerThread {
 public:
  WorkerThread();
  ~WorkerThread();

  void post_task(std::function<void()> task);

  /// As `post_task`. The future reports the completion, or the exception that `task` threw.
  std::future<void> submit_task(std::function<void()> task);

  /// Posts `task`, waits for it, and rethrows its exception.
  void run_task(std::function<void()> task);

 private:
  void serve_queue();

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::function<void()>> tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace zomara

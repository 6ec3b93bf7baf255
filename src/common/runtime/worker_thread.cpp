#include "common/runtime/worker_thread.hpp"

namespace zomara {

WorkerThread::WorkerThread() : thread_([this] { serve_queue(); }) {}

WorkerThread::~WorkerThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  thread_.join();
}

void WorkerThread::post_task(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
}

std::future<void> WorkerThread::submit_task(std::function<void()> task) {
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(std::move(task));
  std::future<void> future = packaged_task->get_future();
  post_task([packaged_task] { (*packaged_task)(); });
  return future;
}

// It waits on a condition variable, because ThreadSanitizer runs no signal handler in a thread that
// waits on a future.
void WorkerThread::run_task(std::function<void()> task) {
  std::future<void> result = submit_task(std::move(task));
  std::condition_variable completion;
  bool is_complete = false;
  post_task([&] {
    const std::scoped_lock lock(mutex_);
    is_complete = true;
    completion.notify_one();
  });
  std::unique_lock lock(mutex_);
  completion.wait(lock, [&] { return is_complete; });
  result.get();
}

void WorkerThread::serve_queue() {
  while (true) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) {
      return;
    }
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace zomara

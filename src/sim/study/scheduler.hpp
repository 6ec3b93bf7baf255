#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/core/time.hpp"

namespace zomara {

/// The virtual clock. Tasks run in order of time, then of scheduling.
class Scheduler {
 public:
  using Task = std::function<void()>;

  explicit Scheduler(GridTime start_time) : time_(start_time) {}

  GridTime get_time() const { return time_; }

  /// A `time` in the past means now.
  void schedule_at(GridTime time, Task task);
  void schedule_after(Duration delay, Task task) { schedule_at(time_ + delay, std::move(task)); }

  /// Advances the clock to the earliest task and runs it. There must be one.
  void run_next_task();

 private:
  struct Entry {
    std::pair<GridTime, std::uint64_t> order;
    Task task;
  };

  GridTime time_;
  std::uint64_t task_count_ = 0;
  std::vector<Entry> heap_;
};

}  // namespace zomara

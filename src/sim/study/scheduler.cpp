#include "sim/study/scheduler.hpp"

#include <algorithm>

namespace zomara {

void Scheduler::schedule_at(GridTime time, Task task) {
  heap_.push_back({{std::max(time, time_), task_count_++}, std::move(task)});
  std::ranges::push_heap(heap_, std::greater(), &Entry::order);
}

void Scheduler::run_next_task() {
  std::ranges::pop_heap(heap_, std::greater(), &Entry::order);
  const Entry entry = std::move(heap_.back());
  heap_.pop_back();
  time_ = entry.order.first;
  entry.task();
}

}  // namespace zomara

#include "common/core/parallel.hpp"

#include <sched.h>

#include <atomic>
#include <future>
#include <vector>

namespace zomara {

std::size_t get_available_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

void run_in_parallel(std::size_t task_count, std::size_t thread_count,
                     const std::function<void(std::size_t)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      run_task(index);
    }
  };
  std::vector<std::future<void>> workers;
  while (workers.size() + 1 < std::min(thread_count, task_count)) {
    workers.push_back(std::async(std::launch::async, run_tasks));
  }
  run_tasks();
  for (std::future<void>& worker : workers) {
    worker.get();
  }
}

}  // namespace zomara

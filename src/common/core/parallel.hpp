#pragma once

#include <cstddef>
#include <functional>

namespace zomara {

/// The number of cores on which this process may run.
std::size_t get_available_core_count();

/// Calls `run_task(index)` for each index below `task_count`, on the calling thread and
/// `thread_count - 1` others, which inherit its priority. Rethrows a task's exception.
void run_in_parallel(std::size_t task_count, std::size_t thread_count,
                     const std::function<void(std::size_t)>& run_task);

}  // namespace zomara

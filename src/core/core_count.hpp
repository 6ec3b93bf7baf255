#pragma once

#include <sched.h>

#include <cstddef>

namespace zomara {

/// The number of cores that this process may run on.
inline std::size_t get_available_core_count() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace zomara

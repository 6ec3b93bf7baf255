#pragma once

#include <sys/types.h>

namespace zomara {

struct ResourceUsage {
  double cpu_s = 0;
  double proportional_memory_mb = 0;

  void operator+=(const ResourceUsage& other) {
    cpu_s += other.cpu_s;
    proportional_memory_mb += other.proportional_memory_mb;
  }
};

/// Sums the process and its descendants. A process that has ended counts as nothing.
ResourceUsage read_resource_usage(pid_t pid, bool includes_memory);

/// The bytes that this machine has sent on every interface, loopback included.
double read_sent_byte_count();

}  // namespace zomara

#include "common/transport/scheduling.hpp"

#include <linux/sched.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "common/core/ids.hpp"
#include "common/core/time.hpp"

namespace zomara {
namespace {

struct SchedulingRule {
  std::uint32_t real_time_priority = 0;  ///< 0 if the thread never uses SCHED_FIFO.
  // The other fields apply outside the real-time class.
  std::uint32_t policy = SCHED_OTHER;
  int privileged_nice = 0;
  int nice_increment = 0;  ///< Applies instead if the process may not lower its nice value.
  /// From Linux 6.12, a woken thread with a shorter time slice runs first. 0 is the default.
  Duration time_slice{};
};

/// Indexed by `ThreadPriority`.
constexpr std::array<SchedulingRule, 6> rules = {{
    {.real_time_priority = 2, .privileged_nice = -15, .time_slice = 300us},
    {.real_time_priority = 2, .privileged_nice = -15},
    {.real_time_priority = 1, .policy = SCHED_BATCH, .privileged_nice = -8, .nice_increment = 7},
    {.privileged_nice = -15, .nice_increment = 7},
    {.policy = SCHED_BATCH, .privileged_nice = -4, .nice_increment = 14},
    {.policy = SCHED_BATCH, .privileged_nice = 1, .nice_increment = 18},
}};

/// The kernel's `sched_attr`, which glibc declares only from version 2.41.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::int64_t runtime_ns = 0;
  std::int64_t deadline_ns = 0;
  std::int64_t period_ns = 0;
};

bool set_attributes(const SchedulingAttributes& attributes) {
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

/// On Linux, process 0 means the calling thread.
int select_nice(const SchedulingRule& rule) {
  static const int inherited_nice = getpriority(PRIO_PROCESS, 0);
  static const bool is_privileged =
      setpriority(PRIO_PROCESS, 0, rules.front().privileged_nice) == 0;
  return is_privileged ? rule.privileged_nice : inherited_nice + rule.nice_increment;
}

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  const SchedulingRule& rule = rules.at(to_index(priority));
  if (rule.real_time_priority > 0) {
    prctl(PR_SET_TIMERSLACK, 1000);
    if (set_attributes({.policy = SCHED_FIFO,
                        .flags = SCHED_FLAG_RESET_ON_FORK,
                        .priority = rule.real_time_priority})) {
      return;
    }
  }
  set_attributes(
      {.policy = rule.policy, .nice = select_nice(rule), .runtime_ns = rule.time_slice.count()});
}

}  // namespace zomara

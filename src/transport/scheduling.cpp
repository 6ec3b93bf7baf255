#include "transport/scheduling.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <array>

#include "core/ids.hpp"

namespace zomara {
namespace {

/// Indexed by `ThreadPriority`.
constexpr std::array nice_offsets = {-10, 0, 0, 5, 8};

// On Linux, the nice value of process 0 is that of the calling thread.
bool set_nice(int value) { return setpriority(PRIO_PROCESS, 0, value) == 0; }

}  // namespace

void set_thread_priority(ThreadPriority priority) {
  static const int inherited_nice = getpriority(PRIO_PROCESS, 0);
  static const bool can_raise = set_nice(inherited_nice - 1);
  if (can_raise || priority != ThreadPriority::deferred) {
    set_nice(inherited_nice + nice_offsets.at(to_index(priority)));
  }
  if (priority == ThreadPriority::urgent) {
    prctl(PR_SET_TIMERSLACK, 1000);
  } else if (priority == ThreadPriority::fleet) {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  }
}

}  // namespace zomara

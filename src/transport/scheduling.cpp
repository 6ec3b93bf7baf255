#include "transport/scheduling.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

namespace zomara {

void set_thread_priority(ThreadPriority priority) {
  if (priority == ThreadPriority::urgent) {
    prctl(PR_SET_TIMERSLACK, 1000);
  } else if (priority == ThreadPriority::fleet) {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  } else {
    setpriority(PRIO_PROCESS, gettid(), 5);
  }
}

}  // namespace zomara

#include "transport/scheduling.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

namespace zomara {

void set_thread_priority(ThreadPriority priority) {
  const sched_param parameters{};
  switch (priority) {
    case ThreadPriority::urgent:
      prctl(PR_SET_TIMERSLACK, 1000);
      break;
    case ThreadPriority::fleet:
      sched_setscheduler(0, SCHED_BATCH, &parameters);
      break;
    case ThreadPriority::background:
      setpriority(PRIO_PROCESS, gettid(), 5);
      break;
  }
}

}  // namespace zomara

#include "transport/scheduling.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

namespace zomara {

void set_thread_priority(ThreadPriority priority) {
  if (priority == ThreadPriority::urgent) {
    prctl(PR_SET_TIMERSLACK, 1000);
  } else {
    setpriority(PRIO_PROCESS, gettid(), 5);
  }
}

}  // namespace zomara

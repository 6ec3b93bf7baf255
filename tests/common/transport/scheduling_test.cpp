#include "common/transport/scheduling.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <future>

#include <gtest/gtest.h>

namespace zomara {
namespace {

/// Orders threads as the kernel does: by real-time priority, and then by nice value.
std::pair<int, int> read_precedence() {
  sched_param parameters{};
  sched_getparam(0, &parameters);
  return {parameters.sched_priority, -getpriority(PRIO_PROCESS, 0)};
}

std::pair<int, int> measure_precedence(ThreadPriority priority) {
  const auto measure = [priority] {
    set_thread_priority(priority);
    return read_precedence();
  };
  return std::async(std::launch::async, measure).get();
}

TEST(Scheduling, TripPathPrecedesOtherWorkWithAnyPrivileges) {
  if (getpriority(PRIO_PROCESS, 0) > 0) {
    GTEST_SKIP() << "the nice values would saturate at 19";
  }
  EXPECT_GT(measure_precedence(ThreadPriority::process_bus),
            measure_precedence(ThreadPriority::fleet));
  EXPECT_GT(measure_precedence(ThreadPriority::fleet),
            measure_precedence(ThreadPriority::deferred));
  EXPECT_GT(measure_precedence(ThreadPriority::urgent), measure_precedence(ThreadPriority::server));
  EXPECT_GT(measure_precedence(ThreadPriority::background),
            measure_precedence(ThreadPriority::deferred));
}

TEST(Scheduling, NewThreadDoesNotInheritTheRealTimeClass) {
  const auto measure_child = [] {
    set_thread_priority(ThreadPriority::urgent);
    return std::async(std::launch::async, read_precedence).get();
  };
  EXPECT_EQ(std::async(std::launch::async, measure_child).get().first, 0);
}

}  // namespace
}  // namespace zomara

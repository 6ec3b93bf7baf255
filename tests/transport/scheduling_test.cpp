#include "transport/scheduling.hpp"

#include <sys/resource.h>

#include <thread>

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(Scheduling, DeferredRelayRegainsItsPriorityWithAnyPrivileges) {
  std::thread([] {
    const int inherited_nice = getpriority(PRIO_PROCESS, 0);
    set_thread_priority(ThreadPriority::deferred);
    set_thread_priority(ThreadPriority::fleet);
    EXPECT_EQ(getpriority(PRIO_PROCESS, 0), inherited_nice);
  }).join();
}

}  // namespace
}  // namespace zomara

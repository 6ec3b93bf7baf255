#include <sys/time.h>

#include <gtest/gtest.h>

#include "store/supervisor/store_cluster.hpp"
#include "support/wall_clock_step.hpp"

// Abseil computes the deadline of gRPC's reconnection timer with this function.
extern "C" int gettimeofday(timeval* time, void* /*time_zone*/) noexcept {
  timespec now{};
  const int status = clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return status;
}

namespace zomara {
namespace {

TEST(WallClockRealTime, ClientReconnectsAfterABackwardStep) {
  // The kernel's wall clock is now an hour behind every wall-clock deadline of this process.
  const WallClockStep step(std::chrono::hours(1));
  StoreCluster cluster;
  ASSERT_EQ(send_and_wait(cluster.get_client(), {}).status, StoreStatus::unavailable);
  cluster.start_all_members();
  EXPECT_EQ(cluster.commit_request({}).status, StoreStatus::succeeded);
}

}  // namespace
}  // namespace zomara

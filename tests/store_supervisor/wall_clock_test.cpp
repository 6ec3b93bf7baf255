#include <gtest/gtest.h>

#include "store_supervisor/store_cluster.hpp"
#include "support/wall_clock_step.hpp"

namespace zomara {
namespace {

TEST(WallClockRealTime, ClientReconnectsAfterABackwardStep) {
  StoreCluster cluster;
  {
    // The kernel's wall clock is an hour behind each wall-clock deadline that is set meanwhile.
    const WallClockStep step(std::chrono::hours(1));
    ASSERT_EQ(send_and_wait(cluster.get_client(), {}).status, StoreStatus::unavailable);
  }
  cluster.start_all_members();
  EXPECT_EQ(cluster.commit_request({}).status, StoreStatus::succeeded);
}

}  // namespace
}  // namespace zomara

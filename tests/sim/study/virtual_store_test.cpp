#include "sim/study/virtual_store.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

class VirtualStoreTest : public testing::Test {
 protected:
  void advance_time(Duration duration) {
    bool has_elapsed = false;
    scheduler.schedule_after(duration, [&] { has_elapsed = true; });
    while (!has_elapsed) {
      scheduler.run_next_task();
    }
  }

  std::optional<StoreStatus> put_key(const std::string& key) {
    std::optional<StoreStatus> status;
    store.submit_request(client, {.puts = {{key, "value"}}},
                         [&](const StoreResponse& response) { status = response.status; });
    advance_time(store_timeout + 1ms);
    return status;
  }

  void control_member(std::uint32_t index, NodeOperation operation, RestartDisk disk = {}) {
    store.apply_action({{Role::store, index}, operation, disk});
  }

  Scheduler scheduler{GridTime(1s)};
  Random random{1};
  VirtualStore store{scheduler, random, 3};
  NodeCondition client;
};

TEST_F(VirtualStoreTest, IsUnavailableDuringAnElectionAndWithoutAMajority) {
  EXPECT_EQ(put_key("a"), StoreStatus::succeeded);
  control_member(0, NodeOperation::kill);
  EXPECT_EQ(put_key("b"), StoreStatus::unavailable);
  advance_time(1s);
  EXPECT_EQ(put_key("c"), StoreStatus::succeeded);
  control_member(1, NodeOperation::pause);
  advance_time(10s);
  EXPECT_EQ(put_key("d"), StoreStatus::unavailable);
}

TEST_F(VirtualStoreTest, ColdStartWaitsForEveryMemberAndKeepsTheBestDisk) {
  EXPECT_EQ(put_key("a"), StoreStatus::succeeded);
  for (const std::uint32_t index : {0, 1, 2}) {
    control_member(index, NodeOperation::kill);
  }
  control_member(0, NodeOperation::start, RestartDisk::empty);
  control_member(1, NodeOperation::start, RestartDisk::old);
  advance_time(10s);
  EXPECT_FALSE(store.get_leader());
  control_member(2, NodeOperation::start);
  advance_time(4s);
  EXPECT_TRUE(store.get_leader());
  EXPECT_TRUE(store.get_data().get_entries().contains("a"));
}

TEST_F(VirtualStoreTest, SomeTimedOutRequestsApplyLater) {
  constexpr std::size_t request_count = 100;
  control_member(0, NodeOperation::pause);
  for (std::size_t index = 0; index < request_count; ++index) {
    store.submit_request(client, {.puts = {{std::to_string(index), "value"}}},
                         [](const StoreResponse& response) {
                           EXPECT_EQ(response.status, StoreStatus::unavailable);
                         });
  }
  advance_time(10s);
  EXPECT_FALSE(store.get_data().get_entries().empty());
  EXPECT_LT(store.get_data().get_entries().size(), request_count);
}

}  // namespace
}  // namespace zomara

#include "common/runtime/clock_status.hpp"

#include <gtest/gtest.h>

#include "common/bus/clock.hpp"
#include "common/bus/layout.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct ClockStatusTest : testing::Test {
  ClockStatusTest() {
    config.runtime_directory = directory.get_path();
    config.peers = {{.id = {Role::coordinator, 0}},
                    {.id = {Role::coordinator, 1}, .host_index = 1}};
  }

  TemporaryDirectory directory;
  NodeConfig config;
};

TEST_F(ClockStatusTest, OnlyAnotherHostsMessageIsAnAgreementAndItOutlastsTheProcess) {
  ClockAgreement agreement(config);
  agreement.add_sender({Role::coordinator, 0});
  agreement.add_sender({Role::relay, 7});
  EXPECT_FALSE(agreement.is_recorded());
  agreement.add_sender({Role::coordinator, 1});
  EXPECT_TRUE(ClockAgreement(config).is_recorded());
}

TEST_F(ClockStatusTest, SoleHostIsInAgreement) {
  config.peers.pop_back();
  EXPECT_TRUE(ClockAgreement(config).is_recorded());
}

TEST_F(ClockStatusTest, UnsharedClockPermitsOnlyWhatNeedsNoOtherHost) {
  config.peers = {{.id = {Role::store, 0}}, {.id = {Role::store, 1}, .host_index = 1}};
  const auto get_permissions = [&] {
    const UnsharedClockPermissions permissions = get_unshared_clock_permissions(config);
    return std::pair(permissions.may_lead, permissions.may_plan_tables);
  };
  EXPECT_EQ(get_permissions(), std::pair(true, true));
  config.peers.push_back({.id = {Role::devices, 0}});
  EXPECT_EQ(get_permissions(), std::pair(false, false));
  config.peers.push_back({.id = {Role::store, 2}});
  EXPECT_EQ(get_permissions(), std::pair(true, false));
  config.peers.push_back({.id = {Role::relay, 0}});
  EXPECT_EQ(get_permissions(), std::pair(true, true));
}

TEST_F(ClockStatusTest, ResetUnsetsTheSampleClockAndEndsTheRequest) {
  map_bus_layout(config.runtime_directory)->clock_offset_ns = 1;
  request_clock_reset(config.runtime_directory);
  ASSERT_TRUE(is_clock_reset_requested(config.runtime_directory));
  reset_clock(config.runtime_directory);
  EXPECT_FALSE(is_clock_reset_requested(config.runtime_directory));
  EXPECT_FALSE(HostClock(config.runtime_directory).is_synchronized());
}

}  // namespace
}  // namespace zomara

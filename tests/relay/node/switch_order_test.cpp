#include "relay/node/switch_order.hpp"

#include <gtest/gtest-spi.h>

#include "relay/daemon/settings_copy.hpp"
#include "relay/node/relay_fixture.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct SwitchOrderTest : RelayFixture {
  void shed_breaker() {
    deliver_message(make_order(false, 0));
    open_breaker(own_index);
    commands.clear();
  }
};

TEST_F(SwitchOrderTest, OpensLogsAndCloses) {
  deliver_message(make_order(false, 0));
  EXPECT_EQ(commands.at(0).mode, TripMode::operator_command);
  open_breaker(own_index);
  run_for(sample_period);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_OPERATOR);
  deliver_message(make_order(true, 1));
  EXPECT_EQ(commands.at(1).operation, BreakerOperation::close);
  EXPECT_EQ(commands.at(1).operation_count, 1);
  EXPECT_EQ(commands.at(1).expiry, now.grid + 100ms);
}

TEST_F(SwitchOrderTest, DelayedCloseDoesNotUndoLaterOpening) {
  breakers[own_index] = {2, true};
  run_for(sample_period);
  deliver_message(make_order(true, 1));
  EXPECT_TRUE(commands.empty());
  EXPECT_EQ(relay->get_counters().refused_switch_orders, 1);
}

TEST_F(SwitchOrderTest, RefusesExpiredOrUnsignedOrder) {
  const wire::Message order = make_order(false, 0);
  wire::Message unsigned_order = order;
  unsigned_order.mutable_switch_order()->clear_signature();
  deliver_message(unsigned_order);
  run_for(5s);
  deliver_message(order);
  EXPECT_TRUE(commands.empty());
}

TEST_F(SwitchOrderTest, RefusesCloseOutsideSteadyBand) {
  shed_breaker();
  frequency_hz = 49.7;
  run_for(200ms);
  deliver_message(make_order(true, 1));
  EXPECT_TRUE(commands.empty());
}

/// A rise of frequency begins no incident, so only the steady band refuses this order.
TEST_F(SwitchOrderTest, RefusesCloseUntilOneSecondAfterAnOverFrequency) {
  shed_breaker();
  frequency_hz = 50.3;
  run_for(3s);
  deliver_message(make_order(true, 1));
  EXPECT_TRUE(commands.empty());
  while (frequency_hz > config.options.steady_maximum_hz) {
    frequency_hz -= 0.0003;
    run_for(sample_period);
  }
  run_for(800ms);
  deliver_message(make_order(true, 1));
  EXPECT_TRUE(commands.empty());
  run_for(600ms);
  deliver_message(make_order(true, 1));
  EXPECT_EQ(commands.size(), 1);
}

TEST_F(SwitchOrderTest, RefusesCloseQueuedDuringPause) {
  shed_breaker();
  run_for(sample_period);
  const wire::Message order = make_order(true, 1);
  advance_clock(500ms);
  deliver_message(order);
  EXPECT_TRUE(commands.empty());
}

TEST_F(SwitchOrderTest, RefusesCloseDuringIncident) {
  wire::SwitchOrder order;
  ASSERT_TRUE(order.ParseFromString(make_order(true, 1).switch_order().order()));
  SwitchConditions conditions{now.grid, {1, true}, now.grid - 1min};
  EXPECT_TRUE(make_switch_command(now.grid, order, conditions));
  conditions.has_incident = true;
  EXPECT_FALSE(make_switch_command(now.grid, order, conditions));
}

TEST_F(SwitchOrderTest, RefusesOpenOnlyWhileALossIsBeingSized) {
  wire::SwitchOrder order;
  ASSERT_TRUE(order.ParseFromString(make_order(false, 0).switch_order().order()));
  SwitchConditions conditions{.sample_time = now.grid, .has_incident = true, .is_sheddable = true};
  EXPECT_TRUE(make_switch_command(now.grid, order, conditions));
  conditions.is_sizing_loss = true;
  EXPECT_FALSE(make_switch_command(now.grid, order, conditions));
}

TEST_F(SwitchOrderTest, NeverOpensFeederThatIsNotSheddable) {
  config.is_sheddable = false;
  restart_relay();
  run_until_trip();
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
}

TEST_F(SwitchOrderTest, RefusesCloseAfterItsOwnExternalRecord) {
  run_for(2s);
  open_breaker(own_index);
  run_for(100ms);
  acknowledge_record(list_sent_records().at(0));
  deliver_message(make_order(true, 1));
  EXPECT_TRUE(commands.empty());
}

TEST_F(SwitchOrderTest, UnconfirmedCauseNeedsTheRelaysOwnTrip) {
  wire::SwitchOrder order;
  ASSERT_TRUE(order.ParseFromString(make_order(true, 1).switch_order().order()));
  order.set_is_cause_unconfirmed(true);
  SwitchConditions conditions{now.grid, {1, true}, now.grid - 1min};
  EXPECT_FALSE(make_switch_command(now.grid, order, conditions));
  conditions.opening_cause = wire::CAUSE_ADAPTIVE;
  EXPECT_TRUE(make_switch_command(now.grid, order, conditions));
}

TEST_F(SwitchOrderTest, UnobservedBreakerClosesOnlyIfItWasNamedAfterItsNewestGap) {
  const auto obeys_order = [&](GridTime named_time) {
    commands.clear();
    deliver_message(make_order(true, 1, named_time));
    return !commands.empty() && commands.back().may_close_unobserved;
  };
  open_breaker(own_index);
  restart_relay();
  run_for(2s);
  GridTime named_time = now.grid;
  unobserved_breakers = 1 << own_index;
  const std::vector<std::function<void()>> gaps = {
      [] {}, [&] { unknown_breakers = unobserved_breakers; }, [&] { advance_clock(2s); },
      [&] { restart_relay(); }};
  for (const auto& start_gap : gaps) {
    start_gap();
    run_for(1s);
    unknown_breakers = 0;
    run_for(2s);
    EXPECT_NE(reports.back().report.alarms & wire::RELAY_ALARM_BREAKER_UNOBSERVED, 0);
    EXPECT_FALSE(obeys_order({}));
    EXPECT_FALSE(obeys_order(named_time));
    named_time = now.grid;
    EXPECT_TRUE(obeys_order(named_time));
  }
}

TEST_F(SwitchOrderTest, RepeatedOrderExplainsALateOpening) {
  run_for(2s);
  for (int count = 0; count < 4; ++count) {
    deliver_message(make_order(false, 0));
    run_for(120ms);
  }
  open_breaker(own_index);
  run_for(100ms);
  EXPECT_EQ(list_sent_records().at(0).cause(), wire::CAUSE_OPERATOR);
}

TEST_F(SwitchOrderTest, AllowsForTheConfiguredFrameLatency) {
  config.options.frame_latency_s = 0.1;
  restart_relay();
  run_for(2s);
  advance_clock(120ms);
  deliver_message(make_order(false, 0));
  EXPECT_EQ(commands.size(), 1);
}

TEST_F(SwitchOrderTest, BlockFromADiskThatIsReadLateAppliesOnlyUntilTheFirstTable) {
  const DiskContents contents = {
      {"blocked_until_ns", std::to_string(to_nanoseconds(GridTime::max()))}};
  restart_relay();
  relay->restore_settings(contents);
  run_until_trip();
  EXPECT_TRUE(commands.empty());
  frequency_hz = 50;
  run_for(60s);
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
  deliver_message(sign_slice(make_slice(1)));
  relay->restore_settings(contents);
  deliver_message(make_order(false, 0));
  EXPECT_FALSE(commands.empty());
}

TEST_F(SwitchOrderTest, UnreadDiskBlocksAProtectedFeederUntilTheFirstTable) {
  const TemporaryDirectory directory;
  SettingsCopy(directory.get_path(), FeederId{0})
      .apply_changes({{"blocked_until_ns", std::to_string(to_nanoseconds(GridTime::max()))}});
  disk = SettingsCopy(directory.get_path(), FeederId{0}).merge_contents({});
  restart_relay();
  run_until_trip();
  EXPECT_TRUE(commands.empty());
  frequency_hz = 50;
  run_for(60s);
  deliver_message(make_order(false, 0));
  EXPECT_TRUE(commands.empty());
  deliver_message(sign_slice(make_slice(1)));
  deliver_message(make_order(false, 0));
  EXPECT_FALSE(commands.empty());
}

using KnownIssueRelayDisk = RelayFixture;

TEST_F(KnownIssueRelayDisk, CutOffRelayKeepsItsProtectionWithNoCopyOnItsHost) {
  disk = {{"format", "1"}, {"blocked_until_ns", std::to_string(to_nanoseconds(GridTime::max()))}};
  restart_relay();
  run_until_trip();
  ASSERT_TRUE(commands.empty());
  disk.clear();
  frequency_hz = 50;
  restart_relay();
  run_for(2s);
  run_until_trip();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(commands.empty()), "");
}

}  // namespace
}  // namespace zomara

#include "sim/verdict/verdict_fixture.hpp"

namespace zomara {
namespace {

class RestoreVerdictTest : public VerdictTest {
 protected:
  void add_restore(double time_s, bool is_accepted) {
    scenario.events.push_back({.at_s = time_s, .type = EventType::restore});
    record.commands.push_back({"restore", time_s, time_s + 0.1, is_accepted});
  }

  void set_headroom(double headroom_mw) {
    for (FrequencyRow& row : record.frequency) {
      row.capacity_mw = 200;
      row.headroom_mw = headroom_mw;
    }
  }

  void add_closing(double time_s) {
    record.breakers.push_back(
        {time_s, time_s, FeederId{3}, BreakerOperation::close, 1, 10, TripMode::operator_command});
  }
};

TEST_F(VerdictTest, RequiresEachOpeningOnceInLog) {
  record.log.push_back(record.log.front());
  EXPECT_EQ(list_violation_kinds(), Kinds{"extra_entry"});
  record.log.resize(3);
  EXPECT_EQ(list_violation_kinds(), Kinds{"missing_entry"});
}

TEST_F(VerdictTest, RequiresFreshAndFrequentViews) {
  add_views();
  record.views[10].is_ok = false;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.views[11].is_ok = false;
  record.views[20].as_of_s = 17.9;
  EXPECT_EQ(list_violation_kinds(), (Kinds{"stale_view", "view_gap"}));
}

TEST_F(VerdictTest, AllowsViewToLagBreakerOnlyByItsStatedAge) {
  add_views();
  record.views[42].open.clear();
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_position"});
  record.views[42].as_of_s = 40.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.views[43].open.clear();
  record.views[43].as_of_s = 40.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{"stale_view"});
}

TEST_F(RestoreVerdictTest, AllowsViewOfBreakerThatWasClosedOnlyBriefly) {
  add_restore(75, true);
  add_closing(76.5);
  scenario.events.push_back({.at_s = 76.6, .type = EventType::manual_shed});
  add_opening(3, 76.95);
  record.breakers.back().mode = TripMode::operator_command;
  record.breakers.back().operation_count = record.log.back().operation_count = 2;
  add_views();
  record.views[77].open.pop_back();
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_position"});
  record.views[77].as_of_s = 76.9;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, TreatsConsecutiveFaultsAsOneOutage) {
  add_views();
  for (std::uint32_t index = 4; index < 8; ++index) {
    add_fault({Role::relay, index}, FaultType::isolate, 60, 62);
    add_fault({Role::relay, index}, FaultType::crash, 62, 64);
  }
  EXPECT_EQ(list_violation_kinds(), Kinds{"unreachable_known"});
}

TEST_F(VerdictTest, ChecksUnknownFeeders) {
  isolate_relays(4, 7, 60);
  add_views();
  record.views[62].unknown.clear();
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.views[63].unknown = {FeederId{0}};
  EXPECT_EQ(list_violation_kinds(), (Kinds{"healthy_unknown", "unreachable_known"}));
}

TEST_F(VerdictTest, AllowsAnUnknownFeederOnlyIfNoRelayOfItsSubstationReceivesSamples) {
  add_views();
  record.views[62].unknown = {FeederId{4}};
  scenario.events.push_back({.at_s = 60,
                             .type = EventType::sensor_fault,
                             .duration_s = 3,
                             .relays = {.feeders = {FeederId{4}, FeederId{5}, FeederId{6}}},
                             .state = SensorState::missing});
  EXPECT_EQ(list_violation_kinds(), Kinds{"healthy_unknown"});
  scenario.events.back().relays.feeders.push_back(FeederId{7});
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  scenario.events.back().state = SensorState::nan;
  EXPECT_EQ(list_violation_kinds(), Kinds{"healthy_unknown"});
  scenario.events.back().state = SensorState::missing;
  record.views[66].unknown = {FeederId{4}};
  EXPECT_EQ(list_violation_kinds(), Kinds{"healthy_unknown"});
}

TEST_F(VerdictTest, AllowsKnownSubstationThatLosesOnlyInboundTraffic) {
  add_views();
  isolate_relays(4, 7, 60);
  record.faults[0].direction = IsolationDirection::inbound;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.faults[0].direction = IsolationDirection::outbound;
  EXPECT_EQ(list_violation_kinds(), Kinds{"unreachable_known"});
}

TEST_F(RestoreVerdictTest, RequiresSteadyFrequency) {
  add_restore(75, true);
  add_closing(76);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_frequency(46, 47, 49.75);
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_steady"});
}

TEST_F(RestoreVerdictTest, RequiresCompleteLog) {
  add_restore(75, true);
  add_closing(76);
  record.log[2].committed_s = 75.5;
  isolate_relays(4, 7, 39.5);
  EXPECT_EQ(list_violation_kinds(), (Kinds{"incomplete_log", "unread_substation"}));
}

TEST_F(RestoreVerdictTest, RequiresAcceptedRestoreToStart) {
  add_restore(72, true);
  add_closing(88);
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_started"});
  record.commands.back().received_s = 88.2;
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_started"});
}

TEST_F(RestoreVerdictTest, ChecksARefusalForUnavailableFeeders) {
  add_restore(74, false);
  record.commands.back().reason = "feeders_unavailable";
  EXPECT_EQ(list_violation_kinds(), (Kinds{"not_started", "wrong_refusal"}));
  for (const BreakerRow& row : record.breakers) {
    record.faults.push_back({74.2, 90, to_node(row.feeder), FaultType::breaker_stuck});
  }
  EXPECT_EQ(list_violation_kinds(), Kinds{"no_operable_breaker"});
}

TEST_F(RestoreVerdictTest, AllowsRefusalOnlyForCause) {
  add_restore(60, false);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  add_restore(75, false);
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_refusal"});
  record.commands.back().reason = "no_headroom";
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.commands.pop_back();
  EXPECT_EQ(list_violation_kinds(), Kinds{"missing_request"});
}

TEST_F(RestoreVerdictTest, AllowsRefusalOnlyOutsideTheServerBudget) {
  add_restore(75, false);
  add_fault({Role::coordinator, 0}, FaultType::crash, 74);
  add_fault({Role::coordinator, 1}, FaultType::crash, 60, 71);
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_refusal"});
  record.faults.back().end_s = 73;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(RestoreVerdictTest, RequiresAcceptanceOfARepeatedRestore) {
  add_restore(75, true);
  add_closing(76);
  add_restore(80, false);
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_refusal"});
}

TEST_F(RestoreVerdictTest, AllowsOnlyAConcurrentManualShedToCancelARestore) {
  add_fault({Role::coordinator, 0}, FaultType::crash, 74);
  add_restore(75, false);
  record.commands.back().reason = "superseded";
  record.commands.push_back({"manual_shed", 74, 74.9, true});
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_refusal"});
  record.commands.back().received_s = 75.05;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(RestoreVerdictTest, DetectsCloseWithoutAcceptedRestore) {
  add_restore(60, false);
  add_closing(76);
  EXPECT_EQ(list_violation_kinds(), Kinds{"unauthorized_close"});
}

TEST_F(RestoreVerdictTest, ChecksARefusalForNoHeadroom) {
  add_restore(75, false);
  record.commands.back().reason = "no_headroom";
  set_headroom(24);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_headroom(26);
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_no_headroom"});
}

TEST_F(RestoreVerdictTest, ChecksTheAmountRestored) {
  add_restore(72, true);
  add_closing(73);
  set_headroom(17);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_restore"});
  set_headroom(22);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_headroom(26);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_restore"});
  set_frequency(74, 75, 50.21);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

}  // namespace
}  // namespace zomara

#include "coordinator/switching/manual_shed.hpp"
#include "coordinator/switching/switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

struct CommandRace : testing::Test, SwitchingFixture {
  /// Requests a restore while the only opening, ordered by a manual shed, has not been reported.
  void restore_during_opening(Duration opening_offset) {
    for (SwitchingFeeder& feeder : context.feeders) {
      feeder.breaker = {};
    }
    stuck_feeders = {0};
    apply_command(ManualShedCommand{1.5});
    advance_time(200ms);
    ASSERT_TRUE(apply_command(RestoreCommand{}).is_pending);
    log_opening(0, context.now + opening_offset, wire::CAUSE_OPERATOR);
    stuck_feeders.clear();
    advance_time(10s);
  }
};

TEST_F(CommandRace, DelayedRestoreUndoesNoLaterOpening) {
  log_opening(6, context.now - 1s, wire::CAUSE_OPERATOR);
  apply_command(RestoreCommand{}, 2s);
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({6})}, 22s).reason,
            "nothing_to_restore");
}

TEST_F(CommandRace, DelayedRestoreDoesNotNarrowTheRunningOne) {
  log_opening(6, context.now - 1s, wire::CAUSE_OPERATOR);
  apply_command(RestoreCommand{});
  apply_command(RestoreCommand{}, 2s);
  advance_time(20s);
  EXPECT_EQ(switched_feeders.size(), 7);
}

TEST_F(CommandRace, RestoreUndoesAnEarlierOpeningWhoseReportWasInTransit) {
  restore_during_opening(-20ms);
  EXPECT_THAT(switched_feeders, ElementsAre(0));
}

TEST_F(CommandRace, RestoreLeavesAnOpeningThatWasOrderedEarlierAndHappenedLater) {
  restore_during_opening(20ms);
  EXPECT_TRUE(switched_feeders.empty());
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(CommandRace, RestoreWaitsForTheLastStepOfAnAbortedOne) {
  stuck_feeders = {4, 5};
  apply_command(RestoreCommand{});
  advance_time(100ms);
  apply_command(AbortCommand{});
  stuck_feeders.clear();
  ASSERT_TRUE(apply_command(RestoreCommand{.feeders = to_feeders({1})}).is_pending);
  advance_time(500ms);
  EXPECT_TRUE(switched_feeders.empty());
  EXPECT_EQ(apply_command(TagCommand{to_feeders({5})}).reason, "close_in_progress");
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(1));
}

TEST_F(CommandRace, RestoreNeedsAReadingOfABreakerThatMayHaveObeyedAManualShed) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{1.5});
  advance_time(100ms);
  apply_command(AbortCommand{});
  context.feeders[6].is_known = false;
  advance_time(5s);
  EXPECT_EQ(apply_command(RestoreCommand{}).feeders, to_feeders({6}));
  context.feeders[6].is_known = true;
  advance_time(100ms);
  EXPECT_TRUE(apply_command(RestoreCommand{}).is_pending);
}

TEST_F(CommandRace, IncidentSuspendsAManualStepAndAddsNothingToTheManualShed) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{1.5});
  advance_time(100ms);
  context.last_automatic_opening = context.now;
  EXPECT_TRUE(get_switch_orders(state, context).empty());
  advance_time(3500ms);
  EXPECT_TRUE(state.manual_shed().failed_feeders().empty());
  ASSERT_EQ(get_switch_orders(state, context).at(0).feeder(), 6);
  log_opening(6, context.now, wire::CAUSE_ADAPTIVE);
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(7));
}

TEST_F(CommandRace, NothingClosesAfterARepeatedRequestIsRefused) {
  stuck_feeders = {0};
  apply_command(RestoreCommand{});
  advance_time(4s);
  const GridTime request_time = context.now;
  apply_command(RestoreCommand{});
  advance_time(16s);
  EXPECT_EQ(find_answer(request_time).value().reason, "feeders_unavailable");
  stuck_feeders.clear();
  advance_time(10s);
  EXPECT_TRUE(context.feeders[0].breaker.is_open);
}

TEST_F(CommandRace, CountermandedRestoreIsAcceptedOnlyWithACompleteLog) {
  context.last_incident = context.now;
  const GridTime request_time = context.now;
  ASSERT_TRUE(apply_command(RestoreCommand{}).is_pending);
  apply_command(AbortCommand{});
  disconnect_substation(2);
  advance_time(2s);
  EXPECT_EQ(find_answer(request_time).value().reason, "log_incomplete");
}

TEST(CountermandedRestore, EndsTheEarlierManualShedOnlyIfItIsAccepted) {
  for (const bool is_log_complete : {false, true}) {
    SwitchingFixture fixture;
    fixture.apply_command(ManualShedCommand{4.5});
    fixture.advance_time(200ms);
    fixture.context.last_incident = fixture.context.now;
    const GridTime request_time = fixture.context.now;
    ASSERT_TRUE(fixture.apply_command(RestoreCommand{}).is_pending);
    ASSERT_TRUE(fixture.apply_command(ManualShedCommand{1.5}).is_accepted);
    if (!is_log_complete) {
      fixture.disconnect_substation(0);
    }
    fixture.advance_time(2s);
    ASSERT_EQ(fixture.find_answer(request_time).value().is_accepted, is_log_complete);
    fixture.advance_time(10s);
    EXPECT_EQ(fixture.switched_feeders.size(), is_log_complete ? 2 : 4);
    EXPECT_EQ(fixture.state.manual_shed().status(), wire::PROGRAM_COMPLETED);
  }
}

TEST_F(CommandRace, PreviewIncludesTheRestOfASuspendedShed) {
  apply_command(ManualShedCommand{4.5});
  advance_time(200ms);
  ASSERT_TRUE(apply_command(RestoreCommand{}).is_pending);
  EXPECT_EQ(preview_manual_shed({1.5}, context, state).feeders, to_feeders({7, 8, 9}));
  EXPECT_EQ(apply_command(ManualShedCommand{1.5, to_feeders({7})}).reason, "preview_changed");
  EXPECT_EQ(apply_command(ManualShedCommand{6}).reason, "insufficient_load");
}

TEST_F(CommandRace, SecondShedRestartsTheTimeoutOfAWaitingOne) {
  context.frequency_hz = 50.19;
  apply_command(ManualShedCommand{1.5});
  advance_time(59s);
  ASSERT_TRUE(apply_command(ManualShedCommand{1.5}).is_accepted);
  advance_time(5s);
  context.frequency_hz = 50;
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7));
}

TEST_F(CommandRace, RestoreWithNothingLeftDoesNotWaitForOldTables) {
  context.feeders[11].may_hold_old_table = true;
  apply_command(RestoreCommand{.feeders = to_feeders({5})});
  advance_time(3s);
  EXPECT_TRUE(apply_command(RestoreCommand{.feeders = to_feeders({4})}).is_accepted);
}

TEST_F(CommandRace, DelayedFieldCheckDoesNotCoverALaterIncident) {
  disconnect_substation(2);
  context.last_incident = context.now - 4s;
  apply_command(FieldCheckCommand{SubstationId{2}}, 5s);
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "log_incomplete");
}

TEST_F(CommandRace, RestoreOfAClosedFeederIsRefusedDuringAManualStep) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{4.5});
  advance_time(100ms);
  apply_command(TagCommand{to_feeders({0})});
  const SwitchingResult result = apply_command(RestoreCommand{.feeders = to_feeders({11})});
  EXPECT_EQ(result.reason, "nothing_to_restore");
  EXPECT_TRUE(result.feeders.empty());
}

TEST_F(CommandRace, ManualShedResumesAfterARestoreThatClosedNothing) {
  stuck_feeders = {0};
  apply_command(ManualShedCommand{4.5});
  advance_time(200ms);
  const GridTime request_time = context.now;
  ASSERT_TRUE(apply_command(RestoreCommand{.feeders = to_feeders({0})}).is_pending);
  advance_time(13s);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
  advance_time(10s);
  EXPECT_FALSE(find_answer(request_time).value().is_accepted);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7, 8));
}

TEST_F(CommandRace, AbortEndsBothAPendingRestoreAndTheShedThatItSuspended) {
  apply_command(ManualShedCommand{4.5});
  apply_command(RestoreCommand{});
  apply_command(AbortCommand{});
  advance_time(10s);
  EXPECT_TRUE(switched_feeders.empty());
}

TEST_F(CommandRace, ManualShedOutlastsAnOutageOfEveryRelay) {
  apply_command(ManualShedCommand{4.5});
  for (const bool is_reachable : {false, true}) {
    for (SwitchingFeeder& feeder : context.feeders) {
      feeder.is_relay_reachable = is_reachable;
    }
    advance_time(5s);
  }
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7, 8));
}

TEST_F(CommandRace, RestoreContinuesUnderALeaderThatKnowsOnlyRecentFrequency) {
  context.feeders[11].may_hold_old_table = true;  // Steps are 30 s apart.
  apply_command(RestoreCommand{});
  advance_time(50s);
  ASSERT_EQ(steps.size(), 2);
  context.steady_since = context.now - 40s;
  advance_time(50s);
  EXPECT_EQ(switched_feeders.size(), 6);
}

TEST_F(CommandRace, UnobservedIntervalNeedsAReadingOfAnUnreachableSubstation) {
  context.last_incident = context.last_automatic_opening = GridTime(900s);
  disconnect_substation(2);
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "log_incomplete");
  context.steady_since = GridTime(905s);
  EXPECT_TRUE(apply_command(RestoreCommand{}).is_pending);
}

TEST_F(CommandRace, UnreachableSubstationLeavesTheLogIncompleteWithoutFrequency) {
  context.last_incident = context.last_automatic_opening = context.steady_since = std::nullopt;
  disconnect_substation(2);
  EXPECT_FALSE(check_log_complete(context, state).is_satisfied);
}

TEST_F(CommandRace, RestoreOfAnAmountFollowsOneThatHasSpentItsAmount) {
  apply_command(RestoreCommand{.mw = 3});
  advance_time(400ms);
  ASSERT_THAT(switched_feeders, ElementsAre(5, 4));
  ASSERT_EQ(state.restore().status(), wire::PROGRAM_RUNNING);
  const GridTime request_time = context.now;
  apply_command(RestoreCommand{.mw = 3});
  advance_time(5s);
  EXPECT_TRUE(find_answer(request_time).value().is_accepted);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2));
}

TEST_F(CommandRace, RestoreThatJoinsTheLastStepOfAnAmountIsRefusedAsInProgress) {
  stuck_feeders = {5, 4};
  apply_command(RestoreCommand{.mw = 3});
  advance_time(400ms);
  const GridTime request_time = context.now;
  apply_command(RestoreCommand{.mw = 3});
  stuck_feeders.clear();
  advance_time(5s);
  EXPECT_EQ(find_answer(request_time).value().reason, "restore_in_progress");
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4));
}

TEST_F(CommandRace, UnansweredRestoreKeepsItsOutcomeWhenAnotherReplacesIt) {
  stuck_feeders = {5};
  const GridTime first_time = context.now;
  apply_command(RestoreCommand{.feeders = to_feeders({5})});
  while (!apply_command(RestoreCommand{.feeders = to_feeders({4})}).is_accepted) {
    advance_time(100ms);
    ASSERT_FALSE(find_answer(first_time));
  }
  const GridTime second_time = context.now;
  advance_time(5s);
  EXPECT_EQ(find_answer(first_time).value().reason, "feeders_unavailable");
  EXPECT_TRUE(find_answer(second_time).value().is_accepted);
}

TEST_F(CommandRace, JoiningRequestDoesNotExtendTheFirstRequestsTimeout) {
  stuck_feeders = {0, 1, 2, 3, 4, 5};
  apply_command(ManualShedCommand{8});
  const GridTime first_time = context.now;
  apply_command(RestoreCommand{});
  advance_time(12s);
  const GridTime second_time = context.now;
  ASSERT_TRUE(apply_command(RestoreCommand{}).is_pending);
  advance_time(4s);
  EXPECT_EQ(find_answer(first_time).value_or(SwitchingResult()).reason, "feeders_unavailable");
  EXPECT_FALSE(find_answer(second_time));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_SUSPENDED);
  stuck_feeders.clear();
  advance_time(4s);
  EXPECT_TRUE(find_answer(second_time).value().is_accepted);
}

TEST_F(CommandRace, FallOfFrequencyNeedsAReadingOfUnreachableFeedersThatRankFirst) {
  for (const int index : {8, 9, 10, 11}) {
    context.feeders[index].is_known = context.feeders[index].is_relay_reachable = false;
    context.feeders[index].read_time = context.now - 40s;
  }
  context.last_fall = context.now - 35s;
  EXPECT_TRUE(check_log_complete(context, state).is_satisfied);
  context.ranking = to_feeders({0, 1, 2, 3, 4, 5, 8, 9, 10, 11, 6, 7});
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "log_incomplete");
  state.set_last_closing_ns(to_nanoseconds(context.last_fall - 1s));
  EXPECT_TRUE(check_log_complete(context, state).is_satisfied);
}

TEST(StuckBreakers, RestoreFindsABreakerThatIsOperableOnlyBriefly) {
  SwitchingFixture fixture;
  fixture.stuck_feeders = {1, 2, 3, 4, 5};
  fixture.apply_command(RestoreCommand{});
  fixture.advance_time(2s);
  fixture.stuck_feeders.insert(0);
  fixture.advance_time(15s);
  EXPECT_THAT(fixture.switched_feeders, ElementsAre(0));
}

TEST_F(CommandRace, RestoreReturnsToTheOrderAfterItsFirstOrdersWereLost) {
  stuck_feeders = {4, 5};
  apply_command(RestoreCommand{});
  advance_time(1s);
  stuck_feeders.clear();
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2, 5, 4, 1, 0));
}

TEST_F(CommandRace, RefusedRequestThatAddedAnOpeningLeavesTheAcceptedRestoreRunning) {
  apply_command(RestoreCommand{});
  advance_time(500ms);
  context.frequency_hz = 49.85;
  log_opening(6, context.now, wire::CAUSE_OPERATOR);
  const GridTime request_time = apply_command(RestoreCommand{}).request_time;
  advance_time(15s);
  EXPECT_EQ(find_answer(request_time).value().reason, "restore_in_progress");
  context.frequency_hz = 50;
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_F(CommandRace, RequestsOfOneInstantGetTheirOwnAnswers) {
  const GridTime first_time = apply_command(RestoreCommand{}).request_time;
  apply_command(AbortCommand{});
  const GridTime second_time = apply_command(RestoreCommand{}).request_time;
  advance_time(2s);
  EXPECT_THAT(find_answer(first_time).value().message, testing::StartsWith("A later command"));
  EXPECT_THAT(find_answer(second_time).value().message, testing::StartsWith("Restore started"));
}

TEST_F(CommandRace, RefusalNamesEachExcludedFeeder) {
  apply_command(TagCommand{to_feeders({0, 1, 2, 3, 4})});
  context.feeders[5].cause = wire::CAUSE_EXTERNAL;
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({1})}).message,
            "Nothing was closed: F1 is tagged.");
  EXPECT_THAT(apply_command(RestoreCommand{}).message,
              testing::HasSubstr("F5 was not opened by this system, F4 is tagged"));
}

TEST_F(CommandRace, JoinedRestoreUndoesLaterOpeningsOnlyInItsOwnArea) {
  log_opening(6, context.now - 40s, wire::CAUSE_ADAPTIVE);
  log_opening(9, context.now - 40s, wire::CAUSE_ADAPTIVE);
  ASSERT_TRUE(apply_command(RestoreCommand{}, 50s).is_pending);
  advance_time(500ms);
  ASSERT_TRUE(apply_command(RestoreCommand{.buses = {BusId{2}}}).is_pending);
  advance_time(20s);
  EXPECT_THAT(switched_feeders, testing::UnorderedElementsAre(0, 1, 2, 3, 4, 5, 9));
}

TEST_F(CommandRace, RefusedRestoreLeavesNoFeederToAJoinedOneOfAnotherArea) {
  stuck_feeders = {0, 1, 2, 3, 4, 5};
  const GridTime request_time = context.now;
  apply_command(RestoreCommand{});
  advance_time(10s);
  ASSERT_TRUE(apply_command(RestoreCommand{.buses = {BusId{1}}}).is_pending);
  advance_time(7s);
  ASSERT_FALSE(find_answer(request_time).value().is_accepted);
  stuck_feeders.clear();
  advance_time(20s);
  EXPECT_THAT(switched_feeders, testing::UnorderedElementsAre(4, 5));
}

TEST_F(CommandRace, RestoreOfAnEarlierReleaseKeepsItsIssueTime) {
  log_opening(6, context.now - 40s, wire::CAUSE_ADAPTIVE);
  apply_command(RestoreCommand{}, 50s);
  for (const Duration duration : {Duration(500ms), Duration(20s)}) {
    for (wire::ScopeEntry& entry :
         *state.mutable_restore()->mutable_restore_plan()->mutable_scope()) {
      entry.clear_issued_ns();
      entry.clear_waiting_request_ids();
    }
    state = parse_switching_state(serialize_switching_state(state), grid);
    advance_time(duration);
  }
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_F(CommandRace, NamedShedReopensAFeederWhoseCloseOrderWasInFlight) {
  stuck_feeders = {5};
  apply_command(RestoreCommand{.feeders = to_feeders({5})});
  advance_time(100ms);
  ASSERT_TRUE(apply_command(ManualShedCommand{.feeders = to_feeders({5, 6})}).is_accepted);
  advance_time(200ms);
  context.feeders[5].breaker.is_open = false;
  stuck_feeders.clear();
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 6));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(CommandRace, NamedShedKeepsAFeederOpenThatARunningRestoreWouldClose) {
  apply_command(RestoreCommand{});
  advance_time(500ms);
  EXPECT_TRUE(apply_command(ManualShedCommand{.feeders = to_feeders({0})}).is_accepted);
  advance_time(20s);
  EXPECT_TRUE(context.feeders[0].breaker.is_open);
}

}  // namespace
}  // namespace zomara

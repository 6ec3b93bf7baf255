#include "coordinator/switching/manual_shed.hpp"

#include "switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

struct ManualShed : testing::Test, SwitchingFixture {
  void run_shed(double mw, Duration duration = 10s) {
    ASSERT_TRUE(apply_command(ManualShedCommand{mw}).is_accepted);
    advance_time(duration);
  }
};

TEST_F(ManualShed, OpensTheNearestAmountInRankOrder) {
  std::swap(context.ranking[6], context.ranking[11]);
  run_shed(4);
  EXPECT_THAT(switched_feeders, ElementsAre(11, 7, 8));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(ManualShed, SkipsUnsheddableBlockedExportingAndUnreachableFeeders) {
  grid.feeders[6].is_sheddable = false;
  context.feeders[7].is_blocked = true;
  context.feeders[8].load_mw = -0.5;
  context.feeders[9].is_relay_reachable = false;
  EXPECT_EQ(apply_command(ManualShedCommand{3.1}).reason, "insufficient_load");
  run_shed(3);
  EXPECT_THAT(switched_feeders, ElementsAre(10, 11));
}

TEST_F(ManualShed, BreakerThatIsReadOpenLateHasNotFailed) {
  stuck_feeders = {6};
  apply_command(ManualShedCommand{1.5});
  advance_time(200ms);
  context.feeders[6].is_known = false;
  advance_time(2s);
  context.feeders[6].is_known = true;
  log_opening(6, context.now - 2s, wire::CAUSE_OPERATOR);
  advance_time(2s);
  EXPECT_EQ(state.manual_shed().switched_count(), 1);
  EXPECT_THAT(state.manual_shed().failed_feeders(), ElementsAre());
}

TEST_F(ManualShed, ReplacesAStuckBreakerWithTheNextRank) {
  stuck_feeders = {7};
  run_shed(4.5);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 8, 9));
}

TEST_F(ManualShed, WaitsWhileFrequencyIsAboveTheBand) {
  run_shed(4.5, 200ms);
  context.frequency_hz = 50.3;
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
  context.frequency_hz = 50.04;
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7, 8));
}

TEST_F(ManualShed, WaitsWhileFrequencyIsRisingTowardTheLimit) {
  context.rocof_hz_per_s = 0.08;
  run_shed(4.5);
  EXPECT_TRUE(switched_feeders.empty());
  EXPECT_EQ(find_manual_shed_wait(context, state).value_or(ProgramWait()).reason, "frequency");
}

TEST_F(ManualShed, WaitsForTheEffectOfThePreviousShedsLastStep) {
  run_shed(1.5, 300ms);
  ASSERT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
  run_shed(1.5, 500ms);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
  advance_time(200ms);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7));
}

TEST_F(ManualShed, OpensTheFeedersOfItsPreview) {
  context.feeders[7].is_blocked = true;
  EXPECT_EQ(preview_manual_shed({4}, context, state).feeders, to_feeders({6, 8, 9}));
  EXPECT_EQ(preview_manual_shed({700}, context, state).reason, "insufficient_load");
  run_shed(4);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 8, 9));
}

TEST_F(ManualShed, WaitsWhileRelaysAreShedding) {
  context.last_automatic_opening = context.now;
  run_shed(1.5, 2900ms);
  EXPECT_TRUE(switched_feeders.empty());
  advance_time(200ms);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
}

TEST_F(ManualShed, SecondRequestAddsToTheRunningOne) {
  run_shed(3, 200ms);
  run_shed(3);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 7, 8, 9));
}

TEST_F(ManualShed, StopsARunningRestore) {
  apply_command(RestoreCommand{});
  advance_time(500ms);
  run_shed(1.5);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 4));
  EXPECT_EQ(state.restore().stop_reason(), "manual_shed");
}

TEST_F(ManualShed, IsStoppedByARestoreThatWaitsForTheDeadTime) {
  run_shed(6, 200ms);
  EXPECT_TRUE(apply_command(RestoreCommand{.mw = 2}).is_accepted);
  context.last_incident = context.now;
  advance_time(4900ms);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(6, 6));
}

TEST_F(ManualShed, CanBeAborted) {
  run_shed(6, 200ms);
  apply_command(AbortCommand{});
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(6));
}

TEST_F(ManualShed, OpensOnlyNamedFeedersWhateverTheirLoadBecomes) {
  EXPECT_TRUE(apply_command(ManualShedCommand{.feeders = to_feeders({1, 9, 11})}).is_accepted);
  context.feeders[9].load_mw = 0.1;
  context.feeders[11].load_mw = 0;
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(9, 11));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(ManualShed, RefusesANamedFeederThatCannotOpenButSkipsOneOfASubstation) {
  context.feeders[9].is_blocked = true;
  context.feeders[10].load_mw = -1;
  const SwitchingResult refusal = apply_command(ManualShedCommand{.feeders = to_feeders({8, 9})});
  EXPECT_EQ(refusal.reason, "feeders_unavailable");
  EXPECT_EQ(refusal.feeders, to_feeders({9}));
  EXPECT_EQ(apply_command(ManualShedCommand{.feeders = to_feeders({0})}).reason, "nothing_to_shed");
  EXPECT_THAT(apply_command(ManualShedCommand{.substations = {BusId{2}}}).message,
              testing::HasSubstr("Left closed: F9 is protected or inhibited, F10 is exporting."));
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 11));
}

TEST_F(ManualShed, AmountOfASubstationAddsToARankedShed) {
  const ManualShedCommand command{.mw = 2.9, .substations = {BusId{2}}};
  EXPECT_EQ(apply_command(ManualShedCommand{.mw = 7, .substations = command.substations}).reason,
            "insufficient_load");
  apply_command(ManualShedCommand{1.5});
  EXPECT_EQ(preview_manual_shed(command, context, state).feeders, to_feeders({8, 9, 6}));
  apply_command(command);
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 9, 6));
}

TEST_F(ManualShed, DoesNotReplaceANamedFeeder) {
  stuck_feeders = {9};
  apply_command(ManualShedCommand{.feeders = to_feeders({9, 10})});
  log_opening(10, context.now, wire::CAUSE_EXTERNAL);
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre());
  EXPECT_EQ(state.manual_shed().stop_reason(), "feeders_unavailable");
}

TEST_F(ManualShed, WaitsForTheRelayOfANamedFeeder) {
  apply_command(ManualShedCommand{.feeders = to_feeders({9, 10})});
  advance_time(200ms);
  context.feeders[10].is_relay_reachable = false;
  advance_time(3s);
  context.feeders[10].is_relay_reachable = true;
  advance_time(3s);
  EXPECT_THAT(switched_feeders, ElementsAre(9, 10));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST(TripTest, OpensTheOnlyArmedFeederWithoutLoad) {
  SwitchingFixture fixture;
  for (SwitchingFeeder& feeder : fixture.context.feeders) {
    feeder.is_blocked = feeder.is_shadowed = true;
  }
  fixture.context.feeders[7] = {.is_known = true, .is_relay_reachable = true};
  EXPECT_TRUE(fixture.apply_command(ManualShedCommand{1}).is_accepted);
  fixture.advance_time(2s);
  EXPECT_THAT(fixture.switched_feeders, testing::ElementsAre(7));
}

}  // namespace
}  // namespace zomara

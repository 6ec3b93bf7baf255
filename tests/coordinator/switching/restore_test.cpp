#include <cmath>

#include "common/core/random.hpp"
#include "coordinator/switching/restore_steps.hpp"
#include "support/input_error.hpp"
#include "switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Restore : testing::Test, SwitchingFixture {
  void run_restore(const RestoreCommand& command = {}, Duration duration = 20s) {
    request_time = context.now;
    const SwitchingResult result = apply_command(command);
    ASSERT_TRUE(result.is_accepted) << result.message;
    advance_time(duration);
  }

  /// Leaves orders for feeders 5 and 4 outstanding.
  void start_first_step() {
    stuck_feeders = {4, 5};
    run_restore({}, 200ms);
    stuck_feeders.clear();
    ASSERT_EQ(get_switch_orders(state, context).size(), 2U);
  }

  void crash_relays() {
    for (std::uint32_t index = 0; index < context.feeders.size(); ++index) {
      context.feeders[index].is_relay_reachable = false;
      stuck_feeders.insert(index);
    }
  }

  std::optional<SwitchingResult> find_outcome() const { return find_answer(request_time); }

  GridTime request_time;
};

TEST_F(Restore, ClosesTheHighestPriceFirstInSmallSteps) {
  run_restore();
  EXPECT_THAT(steps, ElementsAre(ElementsAre(5, 4), ElementsAre(3, 2), ElementsAre(1, 0)));
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
  EXPECT_DOUBLE_EQ(state.restore().switched_mw(), 9);
  EXPECT_FALSE(is_switching_active(state));
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "nothing_to_restore");
}

TEST_F(Restore, StopsAtTheSpinningReserveDespiteLateTelemetry) {
  context.generation_mw = 185;
  run_restore({}, 30s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3));
  EXPECT_EQ(state.restore().stop_reason(), "no_headroom");
}

TEST_F(Restore, NeverExceedsTheRequestedMegawatts) {
  EXPECT_EQ(apply_command(RestoreCommand{.mw = 1}).reason, "mw_too_small");
  run_restore({.mw = 5.9});
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3));
}

TEST_F(Restore, ClosesOnlyNamedFeedersAndIgnoresClosedOnes) {
  run_restore({.feeders = to_feeders({0, 3, 9})});
  EXPECT_THAT(switched_feeders, ElementsAre(3, 0));
}

TEST_F(Restore, RepeatedCommandChangesNothing) {
  run_restore({.mw = 6}, 500ms);
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "restore_in_progress");
  run_restore({.mw = 6});
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2));
}

TEST_F(Restore, WaitsAfterItsFirstStepUntilACutOffRelaysTableHasExpired) {
  context.feeders[8].may_hold_old_table = true;
  run_restore({}, 29s);
  EXPECT_EQ(steps.size(), 1);
  advance_time(5s);
  EXPECT_EQ(steps.size(), 2);
  run_restore({}, 2s);
  EXPECT_EQ(steps.size(), 3);
}

TEST_F(Restore, ClosesProtectedFeedersFirst) {
  context.feeders[0].is_blocked = context.feeders[2].is_blocked = true;
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(2, 0, 5, 4, 3, 1));
}

TEST_F(Restore, SendsNoOrderToARelayInShadowMode) {
  context.feeders[4].is_shadowed = true;
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({4})}).reason, "shadowed");
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(5, 3, 2, 1, 0));
}

TEST_F(Restore, SaysWhatItWaitsFor) {
  const auto get_wait = [&] { return find_restore_wait(context, state).value_or(ProgramWait()); };
  run_restore({}, 500ms);
  EXPECT_EQ(get_wait().reason, "step_interval");
  context.frequency_hz = 49.85;
  EXPECT_EQ(get_wait().message, "Waiting for frequency to rise from 49.850 to 49.9 Hz.");
  context.feeders[9].may_hold_old_table = true;
  EXPECT_EQ(get_wait().reason, "old_tables");
  EXPECT_EQ(get_wait().feeders, to_feeders({9}));
  context.telemetry_time -= 10s;
  EXPECT_EQ(get_wait().reason, "no_telemetry");
}

TEST_F(Restore, NeverClosesATaggedFeeder) {
  ASSERT_TRUE(apply_command(TagCommand{to_feeders({4})}).is_accepted);
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({3, 4})}).reason, "tagged");
  run_restore({}, 500ms);
  ASSERT_TRUE(apply_command(TagCommand{to_feeders({1})}).is_accepted);
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 3, 2, 0));
}

TEST_F(Restore, RemovingATagClosesNothingUntilTheNextRestore) {
  apply_command(TagCommand{to_feeders({0})});
  run_restore({}, 500ms);
  apply_command(TagCommand{to_feeders({0}), false});
  advance_time(20s);
  EXPECT_TRUE(context.feeders[0].breaker.is_open);
  run_restore();
  EXPECT_FALSE(context.feeders[0].breaker.is_open);
}

TEST_F(Restore, TagIsRefusedWhileACloseOrderMayBeInFlight) {
  start_first_step();
  apply_command(AbortCommand{});
  EXPECT_EQ(apply_command(TagCommand{to_feeders({4})}).reason, "close_in_progress");
  advance_time(2s);
  EXPECT_TRUE(apply_command(TagCommand{to_feeders({4})}).is_accepted);
}

TEST_F(Restore, NeverClosesAFeederThatSomethingElseOpened) {
  context.feeders[2].cause = wire::CAUSE_EXTERNAL;
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({2})}).reason, "opened_externally");
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 1, 0));
}

TEST_F(Restore, ClosesAnOpeningOfUnknownCauseOnlyByName) {
  context.feeders[2].cause = wire::CAUSE_UNKNOWN;
  run_restore();
  EXPECT_EQ(apply_command(RestoreCommand{}).feeders, to_feeders({2}));
  run_restore({.feeders = to_feeders({2})});
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 1, 0, 2));
}

TEST_F(Restore, NamesTheExclusionOfAShedFeederThatBecameUnsheddable) {
  grid.feeders[2].is_sheddable = false;
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({2})}).reason, "unsheddable");
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 1, 0));
}

TEST_F(Restore, DoesNotUndoAnOpeningAfterTheCommand) {
  run_restore({}, 500ms);
  context.feeders[0].breaker.operation_count = 2;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1));
}

TEST_F(Restore, ContinuesPastADeadRelayAndAStuckBreaker) {
  context.feeders[5].is_relay_reachable = false;
  stuck_feeders = {4, 5};
  run_restore({}, 40s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(state.restore().failed_feeders(), ElementsAre(4));
  EXPECT_EQ(state.restore().stop_reason(), "feeders_unavailable");
}

TEST_F(Restore, IsAcceptedOnlyOnceABreakerHasClosed) {
  crash_relays();
  run_restore({}, 5s);
  context.feeders[2].is_relay_reachable = true;
  advance_time(5s);
  EXPECT_FALSE(find_outcome());
  stuck_feeders.erase(2);
  advance_time(3s);
  EXPECT_THAT(switched_feeders, ElementsAre(2));
  EXPECT_TRUE(find_outcome().value().is_accepted);
}

TEST_F(Restore, IsRefusedWithTheFeedersIfNoBreakerCanClose) {
  crash_relays();
  run_restore({}, 16s);
  EXPECT_EQ(find_outcome().value().reason, "feeders_unavailable");
  EXPECT_EQ(find_outcome().value().feeders, to_feeders({5, 4, 3, 2, 1, 0}));
  stuck_feeders.clear();
  advance_time(20s);
  EXPECT_THAT(switched_feeders, IsEmpty());
}

TEST_F(Restore, RepeatedRequestGetsItsOwnStartTimeout) {
  crash_relays();
  run_restore({}, 10s);
  run_restore({}, 10s);
  stuck_feeders.clear();
  advance_time(2s);
  EXPECT_TRUE(find_outcome().value().is_accepted);
}

TEST_F(Restore, KeepsTheOrderWhenRelaysReturn) {
  crash_relays();
  run_restore({}, 5s);
  for (SwitchingFeeder& feeder : context.feeders) {
    feeder.is_relay_reachable = true;
  }
  stuck_feeders.clear();
  advance_time(20s);
  ASSERT_EQ(switched_feeders.size(), 6U);
  // The step in flight when they return may be out of order.
  EXPECT_TRUE(std::is_sorted(switched_feeders.rbegin(), switched_feeders.rend() - 2));
}

TEST_F(Restore, ClosesAFeederWhoseRelayReceivesButIsNotHeardLast) {
  context.feeders[5].is_relay_reachable = false;
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(4, 3, 2, 1, 0, 5));
}

TEST_F(Restore, ClosesAnOpeningOfUnknownCauseOnlyAfterItsRelayReportsTheCause) {
  context.feeders[5].is_relay_reachable = false;
  context.feeders[5].cause = wire::CAUSE_UNKNOWN;
  run_restore({}, 10s);
  EXPECT_TRUE(context.feeders[5].breaker.is_open);
  context.feeders[5].is_relay_reachable = true;
  context.feeders[5].cause = wire::CAUSE_ADAPTIVE;
  advance_time(2s);
  EXPECT_FALSE(context.feeders[5].breaker.is_open);
}

TEST_F(Restore, RepeatedRequestIsRefusedIfNothingMoreCloses) {
  stuck_feeders = {0};
  run_restore({}, 10s);
  run_restore({}, 16s);
  EXPECT_FALSE(find_outcome().value().is_accepted);
  EXPECT_EQ(find_outcome().value().feeders, to_feeders({0}));
}

TEST_F(Restore, RefusedRepeatDoesNotEndAnAcceptedRestoreThatWaits) {
  run_restore({}, 500ms);
  context.frequency_hz = 49.85;
  run_restore({}, 16s);
  EXPECT_EQ(find_outcome().value().reason, "restore_in_progress");
  context.frequency_hz = 50;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_F(Restore, RefusedRepeatNeverClosesAnOpeningThatItAdded) {
  run_restore({}, 500ms);
  context.frequency_hz = 49.85;
  log_opening(6, context.now, wire::CAUSE_OPERATOR);
  run_restore({}, 5s);
  run_restore({}, 16s);
  EXPECT_FALSE(find_outcome().value().is_accepted);
  context.frequency_hz = 50;
  advance_time(20s);
  EXPECT_TRUE(context.feeders[6].breaker.is_open);
}

TEST_F(Restore, RepeatedRequestAddsAnOpeningSinceTheFirst) {
  run_restore({}, 500ms);
  context.feeders[6].breaker = {.operation_count = 1, .is_open = true};
  context.feeders[6].cause = wire::CAUSE_OPERATOR;
  run_restore();
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 6, 3, 2, 1, 0));
}

TEST_F(Restore, WaitsForTheRecordOfAManualShedThatIsInTransit) {
  context.last_incident = context.now - 100ms;
  context.feeders[5].is_logged = false;
  run_restore({}, 8s);
  EXPECT_THAT(switched_feeders, IsEmpty());
  advance_time(7s);
  EXPECT_EQ(find_outcome().value().reason, "log_incomplete");
}

TEST_F(Restore, MakesOneAttemptAtABreakerThatIsReportedStuck) {
  stuck_feeders = {4, 5};
  context.feeders[4].is_stuck = context.feeders[5].is_stuck = true;
  run_restore({}, 1200ms);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2));
}

TEST_F(Restore, StartsWithinFifteenSecondsBehindManyStuckBreakers) {
  for (std::uint32_t index = 1; index < 12; ++index) {
    context.feeders[index] = context.feeders[0];
    context.feeders[index].load_mw = 3;
    stuck_feeders.insert(index);
  }
  stuck_feeders.insert(0);
  stuck_feeders.erase(5);
  run_restore({}, 14s);
  EXPECT_THAT(switched_feeders, ElementsAre(5));
}

TEST_F(Restore, RetriesAStepThatThePreviousLeaderNeverSent) {
  start_first_step();
  context.now += 4s;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_F(Restore, LeaderThatCannotCommitSendsNoOrderAfterTheStepExpires) {
  start_first_step();
  context.now += 1500ms;
  EXPECT_THAT(get_switch_orders(state, context), IsEmpty());
}

TEST_F(Restore, AbortEndsOrdersAtOnce) {
  start_first_step();
  EXPECT_TRUE(apply_command(AbortCommand{}).is_accepted);
  advance_time(20s);
  EXPECT_THAT(switched_feeders, IsEmpty());
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_ABORTED);
}

TEST_F(Restore, ExcursionEndsOrdersBeforeACommitAndTheRestoreDoesNotResume) {
  start_first_step();
  context.steady_since = context.now;
  EXPECT_THAT(get_switch_orders(state, context), IsEmpty());
  advance_time(50s);
  EXPECT_THAT(switched_feeders, IsEmpty());
  EXPECT_EQ(state.restore().stop_reason(), "frequency_not_steady");
}

TEST_F(Restore, IncidentDuringAStoreOutageStillStopsIt) {
  run_restore({}, 500ms);
  context.steady_since = context.last_automatic_opening = context.last_incident = context.now + 1s;
  context.now += 40s;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4));
  EXPECT_EQ(state.restore().stop_reason(), "frequency_not_steady");
}

TEST_F(Restore, WaitsWithoutTelemetryAndTimesOut) {
  run_restore({}, 500ms);
  has_telemetry = false;
  context.telemetry_time -= 5s;
  advance_time(61s);
  has_telemetry = true;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4));
  EXPECT_EQ(state.restore().stop_reason(), "timeout");
}

TEST_F(Restore, RefusesMalformedCommands) {
  for (const SwitchingCommand& command : std::vector<SwitchingCommand>{
           RestoreCommand{.mw = NAN}, RestoreCommand{.mw = 0},
           RestoreCommand{.feeders = to_feeders({12})}, ManualShedCommand{INFINITY}, TagCommand{},
           TagCommand{to_feeders({1}), true, std::string(max_note_size + 1, 'x')},
           FieldCheckCommand{SubstationId{3}}}) {
    EXPECT_EQ(apply_command(command).reason, "invalid_request");
  }
}

TEST_F(Restore, StoredStateWithAnUnknownVersionOrFeederIsAnError) {
  EXPECT_INPUT_ERROR(parse_switching_state("\xff", grid), "corrupt");
  state.set_format_version(4);
  EXPECT_INPUT_ERROR(parse_switching_state(state.SerializeAsString(), grid), "format version 4");
  state.add_tags()->set_feeder(12);
  EXPECT_INPUT_ERROR(parse_switching_state(serialize_switching_state(state), grid), "index 12");
}

TEST(RestoreProperty, KeepsOrderStepSizeAndReserveForRandomLoads) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    SwitchingFixture fixture;
    for (SwitchingFeeder& feeder : fixture.context.feeders) {
      feeder.load_mw = random.draw_uniform(0.1, 4.5);
    }
    fixture.context.generation_mw = random.draw_uniform(165, 184);
    ASSERT_TRUE(fixture.apply_command(RestoreCommand{}).is_accepted);
    fixture.advance_time(20s);
    ASSERT_FALSE(fixture.steps.empty());
    EXPECT_LE(fixture.context.generation_mw, 190);
    EXPECT_TRUE(std::is_sorted(fixture.switched_feeders.rbegin(), fixture.switched_feeders.rend()));
    for (const auto& step : fixture.steps) {
      double step_mw = 0;
      for (const std::uint32_t feeder : step) {
        step_mw += 1.3 * fixture.context.feeders[feeder].load_mw;
      }
      EXPECT_TRUE(step_mw <= 5 || step.size() == 1) << step_mw;
    }
  }
}

TEST(RestorePace, ShrinksAStepThatNeedsAStartingUnit) {
  SwitchingFixture fixture;
  // The inertia carries 2.7 MW inside the steady band, and one feeder's pickup is 1.95 MW.
  fixture.context.kinetic_energy_mw_s = 500;
  fixture.context.starting_headroom_mw = 100;
  fixture.apply_command(RestoreCommand{});
  fixture.advance_time(20s);
  EXPECT_EQ(fixture.state.restore().status(), wire::PROGRAM_COMPLETED);
  EXPECT_EQ(fixture.switched_feeders.size(), 6);
  EXPECT_THAT(fixture.steps, testing::Each(testing::SizeIs(1)));
}

TEST(RestorePace, WaitsWhileFrequencyFallsTowardTheEdgeOfTheBand) {
  SwitchingFixture fixture;
  fixture.apply_command(RestoreCommand{});
  fixture.advance_time(500ms);
  fixture.context.rocof_hz_per_s = -0.05;
  fixture.advance_time(5s);
  EXPECT_EQ(fixture.steps.size(), 1);
  fixture.context.rocof_hz_per_s = -0.01;
  fixture.advance_time(5s);
  EXPECT_EQ(fixture.steps.size(), 3);
}

}  // namespace
}  // namespace zomara

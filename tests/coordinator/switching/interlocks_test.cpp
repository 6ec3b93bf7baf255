#include "coordinator/switching/annotations.hpp"
#include "switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct RestoreInterlock : testing::Test, SwitchingFixture {
  std::string get_refusal_reason() { return apply_command(RestoreCommand{}).reason; }
};

TEST_F(RestoreInterlock, NeedsThirtySecondsOfSteadyFrequency) {
  context.steady_since = context.now - 29900ms;
  EXPECT_EQ(get_refusal_reason(), "frequency_not_steady");
  advance_time(100ms);
  EXPECT_EQ(get_refusal_reason(), "");
}

TEST_F(RestoreInterlock, NeedsThirtySecondsWithoutAnAutomaticOpening) {
  context.last_automatic_opening = context.now - 29900ms;
  EXPECT_EQ(get_refusal_reason(), "frequency_not_steady");
  advance_time(100ms);
  EXPECT_EQ(get_refusal_reason(), "");
}

TEST_F(RestoreInterlock, NeedsACurrentFrequencyMeasurement) {
  context.steady_since.reset();
  EXPECT_EQ(get_refusal_reason(), "frequency_not_steady");
}

TEST_F(RestoreInterlock, NeedsEveryOpeningCommitted) {
  context.feeders[3].is_logged = false;
  const SwitchingResult result = apply_command(RestoreCommand{});
  EXPECT_EQ(result.reason, "log_incomplete");
  EXPECT_EQ(result.feeders, to_feeders({3}));
}

TEST_F(RestoreInterlock, NeedsEveryBreakerReadSinceTheIncident) {
  disconnect_substation(2);
  const SwitchingResult result = apply_command(RestoreCommand{});
  EXPECT_EQ(result.reason, "log_incomplete");
  EXPECT_EQ(result.feeders, to_feeders({8, 9, 10, 11}));
  EXPECT_THAT(result.message, testing::EndsWith("Substations that need a field check: S2."));
  EXPECT_THAT(check_log_complete(context, state).substations, ElementsAre(SubstationId{2}));
}

TEST_F(RestoreInterlock, NeedsAnUnreachableSubstationReadAfterTheLastPossibleRound) {
  disconnect_substation(2);
  const GridTime read_time = context.feeders[8].read_time;
  context.steady_since = read_time - 11s;
  context.last_incident = context.last_automatic_opening = read_time - 5s;
  EXPECT_EQ(get_refusal_reason(), "log_incomplete");
  context.last_incident = context.last_automatic_opening = read_time - 11s;
  EXPECT_EQ(get_refusal_reason(), "");
}

TEST_F(RestoreInterlock, IdOfALostTagRemovesNoLaterTag) {
  const wire::SwitchingState backup = state;
  ASSERT_TRUE(apply_command(TagCommand{to_feeders({0}), true, "crew 1"}).is_accepted);
  const std::uint64_t lost_id = state.tags(0).id();
  state = backup;
  context.loss_mark = "restored";
  ASSERT_TRUE(apply_command(TagCommand{to_feeders({0}), true, "crew 2"}).is_accepted);
  EXPECT_EQ(apply_command(TagCommand{to_feeders({0}), false, "", {lost_id}}).reason,
            "tag_not_found");
  EXPECT_EQ(state.tags_size(), 1);
}

TEST_F(RestoreInterlock, NeedsFreshTelemetry) {
  has_telemetry = false;
  advance_time(5s);
  EXPECT_EQ(get_refusal_reason(), "no_telemetry");
}

TEST_F(RestoreInterlock, NeedsHeadroomForColdLoadAboveTheReserve) {
  context.generation_mw = 188.2;  // 10 MW of reserve and 1.8 MW of headroom.
  EXPECT_EQ(get_refusal_reason(), "no_headroom");
  context.generation_mw = 188.0;
  EXPECT_EQ(get_refusal_reason(), "");
}

TEST_F(RestoreInterlock, RefusedRestoreDoesNotStartWhenTheConditionLaterHolds) {
  context.steady_since = context.now;
  EXPECT_EQ(get_refusal_reason(), "frequency_not_steady");
  advance_time(60s);
  EXPECT_THAT(switched_feeders, IsEmpty());
}

TEST_F(RestoreInterlock, FieldCheckReplacesMissingReadings) {
  disconnect_substation(2);
  const SwitchingResult result =
      apply_command(FieldCheckCommand{SubstationId{2}, to_feeders({9}), "crew 4"});
  EXPECT_EQ(result.message, "Field check of S2 recorded. Open breakers: F9. Note: crew 4");
  EXPECT_EQ(list_unconfirmed_openings(context, state), to_feeders({9}));
  EXPECT_EQ(get_refusal_reason(), "");
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4, 3, 2, 1, 0));
}

TEST_F(RestoreInterlock, FieldCheckLogsOnlyAnOpeningThatARelayHasCounted) {
  log_opening(8, GridTime(920s), wire::CAUSE_UNKNOWN);
  context.feeders[8].is_logged = false;
  disconnect_substation(2);
  const auto result = apply_command(FieldCheckCommand{SubstationId{2}, to_feeders({8, 9})});
  ASSERT_EQ(result.log_records.size(), 1U);
  EXPECT_EQ(result.log_records[0].feeder(), 8U);
  EXPECT_EQ(result.log_records[0].operation_count(), 1U);
}

TEST_F(RestoreInterlock, DelayedFieldCheckDoesNotReplaceItsCorrection) {
  disconnect_substation(2);
  apply_command(FieldCheckCommand{SubstationId{2}});
  EXPECT_EQ(apply_command(FieldCheckCommand{SubstationId{2}, to_feeders({9})}, 2s).reason,
            "superseded");
}

TEST_F(RestoreInterlock, FieldCheckDoesNotCoverALaterIncident) {
  disconnect_substation(2);
  ASSERT_TRUE(apply_command(FieldCheckCommand{SubstationId{2}}).is_accepted);
  context.last_incident = context.now + 1s;
  advance_time(60s);
  EXPECT_EQ(get_refusal_reason(), "log_incomplete");
}

TEST_F(RestoreInterlock, FieldCheckIsRefusedForAReachableSubstationOrAnotherSubstationsFeeder) {
  EXPECT_EQ(apply_command(FieldCheckCommand{SubstationId{2}}).reason, "substation_reachable");
  disconnect_substation(2);
  EXPECT_EQ(apply_command(FieldCheckCommand{SubstationId{2}, to_feeders({1})}).message,
            "feeder F1 is not in substation S2");
}

TEST_F(RestoreInterlock, RestoreAwaitsNoFeederThatAFieldCheckFoundClosed) {
  disconnect_substation(1);
  ASSERT_TRUE(apply_command(FieldCheckCommand{SubstationId{1}}).is_accepted);
  ASSERT_TRUE(apply_command(RestoreCommand{}).is_pending);
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
}

}  // namespace
}  // namespace zomara

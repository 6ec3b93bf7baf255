#include "coordinator/switching/rotating_outage.hpp"

#include <random>

#include "coordinator/switching/outage_group.hpp"
#include "switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration slot_duration = 60s;

/// Feeders 0 to 5 have price 1 and the others 2. Feeders 0 to 5 are closed again.
struct RotatingOutage : testing::Test, SwitchingFixture {
  RotatingOutage() {
    for (std::size_t index = 0; index < context.feeders.size(); ++index) {
      context.feeders[index].breaker.is_open = false;
      context.feeders[index].continuity_price = index < 6 ? 1 : 2;
      grid.feeders[index].tariff = index < 6 ? "basic" : "plus";
    }
  }

  static OutagePlanCommand make_plan(double mw, int slot_count = 3) {
    return {.mw = mw, .end = slot_count * slot_duration, .slot_duration = slot_duration};
  }

  void start_plan(const OutagePlanCommand& command, Duration duration = 30s) {
    const SwitchingResult result = apply_command(command);
    ASSERT_TRUE(result.is_accepted) << result.message;
    advance_time(duration);
  }

  void apply_action(OutageAction action, Duration duration) {
    ASSERT_TRUE(apply_command(OutageActionCommand{action}).is_accepted);
    advance_time(duration);
  }

  std::vector<std::uint32_t> list_open() const {
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < context.feeders.size(); ++index) {
      if (context.feeders[index].breaker.is_open) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  std::string_view get_wait_reason() const {
    return find_rotating_outage_wait(context, state).value_or(ProgramWait()).reason;
  }

  wire::ProgramStatus get_status() const { return state.rotating_outage().status(); }
};

TEST_F(RotatingOutage, OpensTheNextGroupBeforeClosingTheLast) {
  OutagePlanCommand plan = make_plan(3);
  plan.start_time = context.now + 20s;
  start_plan(plan, 19s);
  EXPECT_THAT(switched_feeders, IsEmpty());
  advance_time(4 * slot_duration);
  EXPECT_THAT(switched_feeders, ElementsAre(0, 1, 2, 3, 0, 1, 4, 5, 2, 3, 4, 5));
  EXPECT_EQ(get_status(), wire::PROGRAM_COMPLETED);
  EXPECT_FALSE(is_switching_active(state));
}

TEST_F(RotatingOutage, FollowsItsNoticeListAndSharesSlotsWithinAPrice) {
  std::mt19937 random(1);
  for (SwitchingFeeder& feeder : context.feeders) {
    feeder.load_mw = 0.5 + static_cast<double>(random() % 100) / 50;
  }
  start_plan(make_plan(11, 9), 0s);
  const wire::SwitchingProgram accepted = state.rotating_outage();
  std::vector<int> slot_counts(context.feeders.size());
  for (std::size_t slot = 0; slot < 9; ++slot) {
    std::vector<std::uint32_t> noticed;
    for (const OutageNotice& notice :
         list_notices(slot, OutageSchedule(accepted), accepted.outage_plan(), context)) {
      noticed.push_back(to_index(notice.feeder));
      ++slot_counts[noticed.back()];
    }
    advance_time(slot_duration - 1s);
    EXPECT_THAT(list_open(), testing::UnorderedElementsAreArray(noticed)) << slot;
    advance_time(1s);
  }
  EXPECT_THAT(std::span(slot_counts).first(6), testing::Each(9));
  const auto [least, most] = std::ranges::minmax(std::span(slot_counts).last(6));
  EXPECT_GT(least, 0);
  EXPECT_LE(most - least, 1);
}

TEST_F(RotatingOutage, UsesOnlyEligibleFeedersAndStartsWithTheLeastRecentlyOpened) {
  context.feeders[8].opening_time = GridTime(900s);
  OutagePlanCommand plan = make_plan(1.5);
  plan.tariffs = {"plus"};
  plan.substations = {BusId{0}, BusId{2}};
  start_plan(plan);
  EXPECT_THAT(list_open(), ElementsAre(9));
}

TEST_F(RotatingOutage, KeepsTheAmountWhenLoadsChange) {
  start_plan(make_plan(3));
  context.feeders[2].load_mw = 3.5;
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(2));
  context.feeders[4].load_mw = context.feeders[5].load_mw = 0.8;
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(3, 4, 5)) << "feeder 3 was spared its own slot";
}

TEST_F(RotatingOutage, SkipsTaggedProtectedAndStuckFeeders) {
  start_plan(make_plan(3), 0s);
  apply_command(TagCommand{to_feeders({0})});
  context.feeders[1].is_blocked = true;
  stuck_feeders = {4};
  advance_time(30s);
  EXPECT_THAT(list_open(), testing::AllOf(testing::SizeIs(2), testing::IsSubsetOf({2, 3, 5})));
}

TEST_F(RotatingOutage, ReplacesAndClosesAFeederThatBecomesProtected) {
  start_plan(make_plan(3));
  context.feeders[0].is_blocked = true;
  advance_time(20s);
  EXPECT_THAT(switched_feeders, ElementsAre(0, 1, 4, 0));
}

TEST_F(RotatingOutage, TaggedFeederStaysOpenAndCountsTowardTheAmount) {
  start_plan(make_plan(3, 2));
  apply_command(TagCommand{to_feeders({0})});
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0, 2));
  advance_time(2 * slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0));
  EXPECT_EQ(state.rotating_outage().stop_reason(), "feeders_unavailable");
}

TEST_F(RotatingOutage, ClosesNoOpeningOfAnotherCause) {
  start_plan(make_plan(4.5, 1));
  context.feeders[0].breaker.is_open = false;
  log_opening(0, context.now, wire::CAUSE_OPERATOR);
  context.feeders[1].cause = wire::CAUSE_EXTERNAL;
  context.feeders[2].cause = wire::CAUSE_UNKNOWN;
  context.feeders[2].is_presumed_shed = true;
  apply_command(ManualShedCommand{.feeders = to_feeders({11})});
  advance_time(3 * slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0, 1, 2, 11));
}

TEST_F(RotatingOutage, DoesNotReopenAFeederThatACrewClosed) {
  start_plan(make_plan(1.5));
  context.feeders[0].breaker.is_open = false;
  advance_time(10s);
  EXPECT_THAT(list_open(), testing::AllOf(testing::SizeIs(1), testing::Not(testing::Contains(0))));
}

TEST_F(RotatingOutage, RestoreClosesOnlyOtherFeeders) {
  log_opening(11, context.now - 50s, wire::CAUSE_ADAPTIVE);
  start_plan(make_plan(3), 10s);
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({0})}).reason, "rotating_outage");
  EXPECT_TRUE(apply_command(RestoreCommand{}).is_accepted);
  advance_time(10s);
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
  apply_action(OutageAction::cancel, slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
  apply_command(RestoreCommand{});
  advance_time(10s);
  EXPECT_THAT(list_open(), IsEmpty());
}

TEST_F(RotatingOutage, TripOrAbortSuspendsItUntilItIsResumed) {
  start_plan(make_plan(3, 6));
  log_opening(11, context.now, wire::CAUSE_ADAPTIVE);
  advance_time(slot_duration);
  EXPECT_EQ(state.rotating_outage().stop_reason(), "trip");
  EXPECT_THAT(list_open(), ElementsAre(0, 1, 11));
  apply_action(OutageAction::resume, 20s);
  EXPECT_THAT(list_open(), ElementsAre(2, 3, 11));
  context.last_unit_trip = context.now;
  advance_time(1s);
  EXPECT_EQ(get_status(), wire::PROGRAM_SUSPENDED);
  apply_action(OutageAction::resume, 1s);
  apply_command(AbortCommand{});
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(2, 3, 11));
  apply_action(OutageAction::end, 20s);
  EXPECT_THAT(list_open(), ElementsAre(11));
  EXPECT_EQ(get_status(), wire::PROGRAM_COMPLETED);
}

TEST_F(RotatingOutage, SplitSuspendsItUntilTheGridIsWhole) {
  start_plan(make_plan(3));
  context.islands = {.islands = {{.buses = {BusId{0}}}, {.buses = {BusId{1}, BusId{2}}}},
                     .bus_islands = {0, 1, 1}};
  advance_time(slot_duration);
  EXPECT_EQ(state.rotating_outage().stop_reason(), "split");
  EXPECT_EQ(apply_command(OutageActionCommand{OutageAction::resume}).reason, "grid_split");
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
}

TEST_F(RotatingOutage, TripOrAbortBeforeItsStartLeavesItScheduled) {
  OutagePlanCommand plan = make_plan(3);
  plan.start_time = context.now + 60s;
  start_plan(plan, 10s);
  context.last_unit_trip = context.now;
  apply_command(AbortCommand{});
  advance_time(60s);
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
}

TEST_F(RotatingOutage, OpensNoFurtherGroupWhileTheLastCannotClose) {
  start_plan(make_plan(3, 5));
  has_telemetry = false;
  advance_time(2 * slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
  EXPECT_EQ(get_wait_reason(), "no_telemetry");
  has_telemetry = true;
  context.online_capacity_mw = 50;
  advance_time(2 * slot_duration);
  EXPECT_EQ(get_wait_reason(), "no_headroom");
  EXPECT_LE(list_open().size(), 5);
}

TEST_F(RotatingOutage, ChangesGroupsInPartsToKeepTheLargestUnitCovered) {
  context.largest_output_mw = 11.7;
  EXPECT_EQ(apply_command(make_plan(6)).reason, "largest_unit_uncovered");
  start_plan(make_plan(4.5));
  for (int period = 0; period < 600; ++period) {
    advance_time(100ms);
    ASSERT_THAT(list_open().size(), testing::AnyOf(3, 4));
  }
  EXPECT_THAT(list_open(), ElementsAre(3, 4, 5));
  context.largest_output_mw = 13;
  advance_time(slot_duration);
  EXPECT_EQ(get_wait_reason(), "largest_unit_uncovered");
}

TEST_F(RotatingOutage, ReportsAStallAfterAMinuteWithoutProgress) {
  OutagePlanCommand plan{.mw = 3, .end = Duration(10min), .slot_duration = 2min};
  start_plan(plan, 100s);
  EXPECT_FALSE(is_outage_stalled(context.now, state));
  has_telemetry = false;
  advance_time(85s);
  EXPECT_TRUE(is_outage_stalled(context.now, state));
}

TEST_F(RotatingOutage, ReplacementTakesOverTheOpenFeeders) {
  start_plan(make_plan(3));
  OutagePlanCommand plan = make_plan(1.5, 1);
  EXPECT_EQ(apply_command(plan).reason, "outage_in_progress");
  plan.should_replace = true;
  start_plan(plan);
  EXPECT_THAT(list_open(), ElementsAre(2));
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), IsEmpty());
}

TEST_F(RotatingOutage, StopsWhenTheStoreHasRolledBack) {
  start_plan(make_plan(3));
  context.loss_mark = "restored";
  advance_time(4 * slot_duration);
  EXPECT_THAT(switched_feeders, ElementsAre(0, 1));
  EXPECT_EQ(state.rotating_outage().stop_reason(), "store_rolled_back");
}

TEST_F(RotatingOutage, RefusesAPlanOutsideItsLimits) {
  EXPECT_EQ(apply_command(make_plan(19)).reason, "insufficient_load");
  EXPECT_EQ(apply_command(OutageActionCommand{OutageAction::end}).reason, "no_rotating_outage");
  std::vector<OutagePlanCommand> plans(5, make_plan(3));
  plans[0].start_time = context.now - 2min;
  plans[1].end = context.now;
  plans[2].slot_duration = 1s;
  plans[3].end = 1001 * slot_duration;
  plans[4].mw = 0;
  for (const OutagePlanCommand& plan : plans) {
    EXPECT_EQ(apply_command(plan).reason, "invalid_request");
  }
}

TEST_F(RotatingOutage, ClosesNoFeederThatHasSinceBeenShedByName) {
  start_plan(make_plan(3));
  EXPECT_THAT(apply_command(ManualShedCommand{.feeders = to_feeders({0})}).message,
              testing::HasSubstr("now kept open until a restore: F0."));
  advance_time(4 * slot_duration);
  EXPECT_EQ(get_status(), wire::PROGRAM_COMPLETED);
  EXPECT_THAT(list_open(), ElementsAre(0));
  apply_command(RestoreCommand{});
  advance_time(10s);
  EXPECT_THAT(list_open(), IsEmpty());
}

TEST_F(RotatingOutage, ShedOfASubstationTakesOverAnOpeningInFlight) {
  stuck_feeders = {0};
  start_plan(make_plan(1.5), 100ms);
  ASSERT_TRUE(apply_command(ManualShedCommand{.substations = {BusId{0}}}).is_accepted);
  stuck_feeders.clear();
  advance_time(4 * slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(state.manual_shed().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(RotatingOutage, RefusesACommandThatWasIssuedBeforeATrip) {
  OutagePlanCommand plan = make_plan(3);
  plan.should_replace = true;
  context.last_unit_trip = context.now - 1s;
  EXPECT_EQ(apply_command(plan, 2s).reason, "superseded");
  start_plan(plan);
  apply_action(OutageAction::suspend, 5s);
  log_opening(11, context.now - 1s, wire::CAUSE_ADAPTIVE);
  EXPECT_EQ(apply_command(OutageActionCommand{OutageAction::resume}, 2s).reason, "superseded");
  EXPECT_EQ(apply_command(OutageActionCommand{OutageAction::end}, 2s).reason, "superseded");
  EXPECT_EQ(apply_command(plan, 2s).reason, "superseded");
  EXPECT_TRUE(apply_command(OutageActionCommand{OutageAction::cancel}, 2s).is_accepted);
  plan.start_time = context.now + 60s;
  EXPECT_TRUE(apply_command(plan, 2s).is_accepted) << "the trip precedes its start";
}

TEST_F(RotatingOutage, DelayedCommandDoesNotHideATripThatIsLoggedAfterIt) {
  ASSERT_TRUE(apply_command(make_plan(3), 2s).is_accepted);
  log_opening(11, context.now - 1s, wire::CAUSE_ADAPTIVE);
  advance_time(5s);
  EXPECT_EQ(get_status(), wire::PROGRAM_SUSPENDED);
  ASSERT_TRUE(apply_command(OutageActionCommand{OutageAction::resume}, 2s).is_accepted);
  log_opening(10, context.now - 1s, wire::CAUSE_ADAPTIVE);
  advance_time(5s);
  EXPECT_THAT(list_open(), ElementsAre(10, 11));
}

TEST_F(RotatingOutage, RefusesAResumeThatWasIssuedBeforeASplit) {
  start_plan(make_plan(3));
  apply_action(OutageAction::suspend, 5s);
  context.islands = {.islands = {{.buses = {BusId{0}}}, {.buses = {BusId{1}, BusId{2}}}},
                     .bus_islands = {0, 1, 1}};
  advance_time(2s);
  context.islands = {};
  advance_time(1s);
  EXPECT_EQ(apply_command(OutageActionCommand{OutageAction::resume}, 4s).reason, "superseded");
  apply_action(OutageAction::resume, 1s);
  EXPECT_EQ(get_status(), wire::PROGRAM_RUNNING);
}

TEST_F(RotatingOutage, AddsNoFeederThatTakesAGroupOutOfItsTolerance) {
  start_plan(make_plan(3.1));
  const wire::SwitchingProgram& program = state.rotating_outage();
  EXPECT_THAT(OutageSchedule(program).list_members(1), ElementsAre(2, 3));
  EXPECT_THAT(list_open(), ElementsAre(0, 1));
  context.feeders[2].load_mw = 3.05;
  advance_time(slot_duration);
  EXPECT_THAT(list_open(), ElementsAre(2));
}

TEST_F(RotatingOutage, EndOfAScheduledPlanDoesNotPrecedeItsStart) {
  OutagePlanCommand plan = make_plan(3);
  plan.start_time = context.now + 60s;
  start_plan(plan, 1s);
  apply_action(OutageAction::end, 1s);
  EXPECT_EQ(get_status(), wire::PROGRAM_COMPLETED);
  EXPECT_EQ(state.rotating_outage().outage_plan().start_ns(),
            state.rotating_outage().outage_plan().end_ns());
}

}  // namespace
}  // namespace zomara

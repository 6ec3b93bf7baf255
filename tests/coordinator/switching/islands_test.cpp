#include "coordinator/switching/dead_area.hpp"
#include "coordinator/switching/manual_shed.hpp"
#include "switching_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

/// Each substation is an island of its own. S0 has shed feeders 0 to 3, and S1 feeders 4 and 5.
struct IslandSwitching : testing::Test, SwitchingFixture {
  IslandSwitching() {
    for (std::uint32_t bus = 0; bus < 3; ++bus) {
      context.islands.islands.push_back({.buses = {BusId{bus}},
                                         .online_capacity_mw = 60,
                                         .generation_mw = 30,
                                         .kinetic_energy_mw_s = 240,
                                         .frequency_hz = 50,
                                         .steady_since = GridTime(945s)});
      context.islands.bus_islands.push_back(bus);
    }
    context.islands.dead_times.resize(3);
    context.islands.live_buses.resize(3, true);
  }

  GridIsland& get_island(std::size_t index) { return context.islands.islands[index]; }

  void disturb_island(std::size_t index) {
    get_island(index).steady_since = get_island(index).last_excursion = context.now;
    context.steady_since = context.last_incident = context.now;
  }

  void set_dead(std::size_t index, bool is_dead) {
    get_island(index).is_dead = get_island(index).is_isolated = is_dead;
    context.islands.live_buses[index] = !is_dead;
    context.islands.dead_times[index] = context.now;
    for (const FeederId feeder : grid.substations[index].feeders) {
      context.feeders[to_index(feeder)].is_dead = is_dead;
    }
  }
};

TEST_F(IslandSwitching, IslandsTakeTurnsWithStepsWithinTheirOwnReserve) {
  apply_command(RestoreCommand{});
  advance_time(5s);
  // Two feeders need 3.9 MW, and each island's spinning reserve is 3 MW.
  EXPECT_THAT(switched_feeders, ElementsAre(3, 5, 2, 4, 1, 0));
  EXPECT_EQ(steps.size(), 6);
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(IslandSwitching, UnsteadyIslandIsOmittedAndNamedInTheAnswer) {
  disturb_island(1);
  apply_command(RestoreCommand{});
  advance_time(40s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2, 1, 0));
  EXPECT_THAT(answers.at(0).message, HasSubstr("Not restored: Island S1: Frequency"));
  EXPECT_EQ(state.restore().stop_reason(), "frequency_not_steady");
}

TEST_F(IslandSwitching, IncidentEndsOnlyItsIslandsPart) {
  apply_command(RestoreCommand{});
  advance_time(800ms);
  log_opening(7, context.now, wire::CAUSE_ADAPTIVE);
  advance_time(40s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 5, 2, 1, 0));
}

TEST_F(IslandSwitching, LaterRequestAddsAnIslandThatHasSinceRecovered) {
  get_island(1).steady_since = context.now - 29s;
  apply_command(RestoreCommand{});
  advance_time(1500ms);
  apply_command(RestoreCommand{.island_bus = BusId{1}});
  advance_time(5s);
  EXPECT_THAT(switched_feeders, UnorderedElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(state.restore().status(), wire::PROGRAM_COMPLETED);
}

TEST_F(IslandSwitching, HeadroomOfAnotherIslandCarriesNothing) {
  get_island(1).generation_mw = 56;
  EXPECT_EQ(apply_command(RestoreCommand{.island_bus = BusId{1}}).reason, "no_headroom");
  EXPECT_EQ(apply_command(RestoreCommand{.feeders = to_feeders({0, 4})}).reason, "no_headroom");
  disturb_island(0);
  EXPECT_EQ(apply_command(RestoreCommand{}).reason, "no_headroom");
}

TEST_F(IslandSwitching, FeederTooLargeForTheInertiaIsRefused) {
  get_island(1).kinetic_energy_mw_s = 50;
  const SwitchingResult result = apply_command(RestoreCommand{.buses = {BusId{1}}});
  EXPECT_EQ(result.reason, "no_headroom");
  EXPECT_THAT(result.message, HasSubstr("carry a step of 1.6 MW"));
  get_island(1).governor_ramp_mw_per_s = 100;
  EXPECT_TRUE(apply_command(RestoreCommand{.buses = {BusId{1}}}).is_accepted);
}

TEST_F(IslandSwitching, LogOfAnotherIslandBlocksNothingAndIsNotConfirmed) {
  context.feeders[4].is_logged = false;
  EXPECT_EQ(apply_command(RestoreCommand{.island_bus = BusId{1}}).reason, "log_incomplete");
  apply_command(RestoreCommand{});
  advance_time(10s);
  EXPECT_THAT(switched_feeders, ElementsAre(3, 2, 1, 0));
  EXPECT_EQ(state.log_confirmed_ns(), 0);
}

TEST_F(IslandSwitching, PickupWaitsForTheHoldTimeAfterEnergizing) {
  set_dead(1, true);
  EXPECT_THAT(apply_command(RestoreCommand{.buses = {BusId{1}}}).message, HasSubstr("no voltage"));
  set_dead(1, false);
  advance_time(29s);
  EXPECT_EQ(apply_command(RestoreCommand{.buses = {BusId{1}}}).reason, "no_supply");
  advance_time(1s);
  apply_command(RestoreCommand{.buses = {BusId{1}}});
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(5, 4));
}

TEST_F(IslandSwitching, DeadAreaOpensInOneStepDuringAnIncidentExceptRetainedFeeders) {
  set_dead(2, true);
  log_opening(6, context.now, wire::CAUSE_ADAPTIVE);
  context.last_automatic_opening = context.now;
  grid.feeders[10].is_sheddable = false;
  context.feeders[11].is_blocked = true;
  EXPECT_EQ(preview_dead_area({}, context).retained_feeders, to_feeders({10, 11}));
  EXPECT_TRUE(apply_command(DeadAreaCommand{}).is_accepted);
  advance_time(1s);
  EXPECT_THAT(steps, ElementsAre(ElementsAre(8, 9)));
  EXPECT_EQ(state.dead_area_opening().status(), wire::PROGRAM_COMPLETED);
  EXPECT_EQ(apply_command(DeadAreaCommand{}).reason, "nothing_to_open");
}

TEST_F(IslandSwitching, UnconfirmedDeadAreaMustBeNamedAndALiveOneIsRefused) {
  set_dead(2, true);
  get_island(2).is_isolated = false;
  EXPECT_EQ(apply_command(DeadAreaCommand{}).reason, "not_dead");
  EXPECT_EQ(apply_command(DeadAreaCommand{{BusId{1}, BusId{2}}}).reason, "not_dead");
  EXPECT_EQ(apply_command(DeadAreaCommand{{BusId{3}}}).reason, "invalid_request");
  EXPECT_TRUE(apply_command(DeadAreaCommand{{BusId{2}}}).is_accepted);
}

TEST_F(IslandSwitching, DeadAreaOpeningNeverResumesAfterVoltageHasReturned) {
  set_dead(2, true);
  context.feeders[8].is_relay_reachable = false;
  apply_command(DeadAreaCommand{});
  advance_time(2s);
  EXPECT_EQ(find_dead_area_wait(context, state).value_or(ProgramWait()).feeders, to_feeders({8}));
  set_dead(2, false);
  advance_time(1s);
  set_dead(2, true);
  context.feeders[8].is_relay_reachable = true;
  advance_time(2s);
  EXPECT_THAT(switched_feeders, ElementsAre(9, 10, 11));
  EXPECT_EQ(state.dead_area_opening().stop_reason(), "not_dead");
}

TEST_F(IslandSwitching, ManualShedSkipsDeadFeeders) {
  get_island(2).governor_ramp_mw_per_s = 400;
  set_dead(1, true);
  apply_command(ManualShedCommand{3});
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 9));
}

TEST_F(IslandSwitching, ManualShedOpensNothingInAnIslandWhoseFrequencyIsHighOrRising) {
  get_island(1).governor_ramp_mw_per_s = get_island(2).governor_ramp_mw_per_s = 400;
  get_island(1).frequency_hz = 50.3;
  apply_command(ManualShedCommand{5.5});
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 9));
  get_island(1).frequency_hz = 50;
  get_island(1).rocof_hz_per_s = 0.1;
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 9));
  get_island(1).rocof_hz_per_s = 0;
  advance_time(5s);
  EXPECT_THAT(switched_feeders, ElementsAre(8, 9, 6, 7));
}

TEST_F(IslandSwitching, ManualShedOpensNoFeederThatAnIslandWithNoGovernorCannotLose) {
  apply_command(ManualShedCommand{3});
  advance_time(5s);
  EXPECT_THAT(switched_feeders, testing::IsEmpty());
  EXPECT_THAT(find_manual_shed_wait(context, state).value().message,
              testing::HasSubstr("island of S1"));
}

TEST_F(IslandSwitching, AbortEndsADeadAreaOpening) {
  set_dead(2, true);
  apply_command(DeadAreaCommand{});
  apply_command(AbortCommand{});
  advance_time(2s);
  EXPECT_THAT(switched_feeders, IsEmpty());
}

}  // namespace
}  // namespace zomara

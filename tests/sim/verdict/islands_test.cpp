#include "sim/verdict/verdict_fixture.hpp"

namespace zomara {
namespace {

using testing::IsEmpty;

/// The fixture's loss is replaced by a split at 40 s. S2, with the dearest four feeders, imported
/// 30 MW and opens three of them. S1 has the surplus.
class IslandVerdict : public VerdictTest {
 protected:
  IslandVerdict() {
    grid->buses = {{"S1"}, {"S2"}};
    for (Feeder& feeder : grid->feeders) {
      feeder.bus = BusId{to_index(feeder.substation)};
    }
    scenario.events.clear();
    record.losses.clear();
    record.breakers.clear();
    record.log.clear();
    record.islands = {{40, 0, {BusId{0}}, true, -30, -30}, {40, 1, {BusId{1}}, true, 30, 30}};
    for (const FrequencyRow& row : record.frequency) {
      for (std::size_t island = 0; island < 2 && row.time_s > 40; ++island) {
        record.island_frequency.push_back({island, row});
      }
    }
    for (std::uint32_t index = 4; index < 7; ++index) {
      add_opening(index, 40.2);
    }
  }

  void set_island_frequency(std::size_t island, double start_s, double end_s, double hz) {
    for (auto& [index, row] : record.island_frequency) {
      if (index == island && start_s <= row.time_s && row.time_s < end_s) {
        row.coi_hz = row.min_hz = row.max_hz = hz;
      }
    }
    set_frequency(start_s, end_s, hz);
  }

  void add_loss(double time_s, std::uint32_t bus, double mw) {
    scenario.events.push_back(
        {.at_s = time_s, .type = EventType::generation_loss, .substation = BusId{bus}});
    record.losses.push_back({time_s, grid->buses[bus].name, mw});
  }

  void remove_last_opening() {
    record.breakers.pop_back();
    record.log.pop_back();
  }

  void add_restore(bool is_accepted) {
    record.commands.push_back(
        {.type = "restore", .sent_s = 80, .received_s = 80.1, .is_accepted = is_accepted});
  }
};

TEST_F(IslandVerdict, ImportIsTheDeficitAndOrderHoldsWithinTheIsland) {
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  const Verdict verdict = judge_run(scenario, record);
  ASSERT_EQ(verdict.incidents.size(), 2);
  EXPECT_EQ(verdict.incidents[1].deficit_mw, 30);
  EXPECT_NEAR(verdict.incidents[1].relief_ms.at(0).value(), 200, 1e-6);
  EXPECT_THAT(format_verdict(verdict), testing::HasSubstr("S1 (1 of 2 buses)\n  surplus 30.0 MW"));
}

TEST_F(IslandVerdict, TableNeedNotArmAFeederWhoseIslandHasLostItsLastMachine) {
  record.tables.push_back({TableVersion{999}, 60, 60.1});
  record.rankings[TableVersion{999}] = get_ranking();
  record.rankings[TableVersion{999}][0].state = RankingState::silent;
  EXPECT_THAT(list_violation_kinds(), testing::Contains("not_armed"));
  set_island_frequency(1, 55, 100, 0);
  EXPECT_THAT(list_violation_kinds(), testing::Contains("not_armed"));
  set_island_frequency(0, 55, 100, 0);
  EXPECT_THAT(list_violation_kinds(), testing::Not(testing::Contains("not_armed")));
}

TEST_F(IslandVerdict, SurplusIslandShedsNothingEvenWithNoNetwork) {
  add_opening(0, 40.3, 0.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
  isolate_relays(0, 7, 39);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
}

TEST_F(IslandVerdict, OpeningInTheOtherIslandRelievesNothing) {
  remove_last_opening();
  add_opening(0, 40.2);
  EXPECT_EQ(list_violation_kinds(), (Kinds{"over_shed", "under_shed"}));
}

TEST_F(IslandVerdict, SkippedFeederOfTheIslandBreaksTheOrder) {
  remove_last_opening();
  add_opening(7, 40.2);
  EXPECT_EQ(list_violation_kinds(), Kinds{"inversion"});
}

TEST_F(IslandVerdict, FrequencyBelongsToItsIsland) {
  set_island_frequency(0, 41, 42, 51.2);
  set_island_frequency(1, 55, 56, 49.7);
  std::map<std::string, std::optional<std::size_t>> incident_indexes;
  for (const Violation& violation : judge_shed(scenario, record).violations) {
    EXPECT_TRUE(incident_indexes.emplace(violation.kind, violation.incident_index).second);
  }
  EXPECT_THAT(incident_indexes, testing::ElementsAre(testing::Pair("no_recovery", 1),
                                                     testing::Pair("over_frequency", 0)));
}

TEST_F(IslandVerdict, OwnLossAddsToTheImport) {
  add_loss(43, 0, 50);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
  add_opening(0, 43.2);
  add_opening(1, 43.2);
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
}

TEST_F(IslandVerdict, SplitDuringAnIncidentUsesTheRemainingImbalance) {
  add_loss(39.9, 1, 20);
  record.islands[1].import_mw = 15;
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  EXPECT_EQ(judge_run(scenario, record).incidents.at(2).deficit_mw, 30);
}

TEST_F(IslandVerdict, DeadIslandOpensNothingAndIsNoCollapse) {
  record.islands[1].is_energized = false;
  record.losses.push_back({40, "S2", 5});
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_opening"});
}

TEST_F(IslandVerdict, ScheduledLossInADeadIslandHidesNoCollapse) {
  grid->units = {{.name = "G1", .bus = BusId{0}}};
  record.islands[1].is_energized = false;
  add_loss(41, 1, 5);
  EXPECT_FALSE(judge_run(scenario, record).is_collapsed);
  record.losses.push_back({43, "G1", 20});
  EXPECT_TRUE(judge_run(scenario, record).is_collapsed);
}

TEST_F(IslandVerdict, TripOfTheLastMachineNeedsNoShedAndExcusesNoEarlierShortfall) {
  grid->units = {{.name = "G1", .bus = BusId{1}}};
  record.losses.push_back({43, "G1", 20});
  EXPECT_THAT(list_violation_kinds(), testing::Contains("under_shed"));
  set_island_frequency(1, 43, 100, 0);
  EXPECT_THAT(list_violation_kinds(), testing::Not(testing::Contains("under_shed")));
  remove_last_opening();
  EXPECT_THAT(list_violation_kinds(), testing::Contains("under_shed"));
}

TEST_F(IslandVerdict, TripOfAUnitThatIsOfflineIsNoMissingEvent) {
  grid->units = {{.name = "G1", .bus = BusId{0}}};
  scenario.events.push_back({.at_s = 45, .type = EventType::unit_trip, .unit = UnitId{0}});
  EXPECT_THAT(list_violation_kinds(), testing::Contains("missing_event"));
  record.losses.push_back({43, "G1", 20});
  EXPECT_THAT(list_violation_kinds(), testing::Not(testing::Contains("missing_event")));
  scenario.events.insert(scenario.events.begin(),
                         {.at_s = 44, .type = EventType::unit_start, .unit = UnitId{0}});
  EXPECT_THAT(list_violation_kinds(), testing::Contains("missing_event"));
}

TEST_F(IslandVerdict, EveryCommandedTripNeedsSurplusOrOverFrequencyInItsIsland) {
  grid->units = {{.name = "G1", .bus = BusId{0}}, {.name = "G2", .bus = BusId{0}}};
  const auto add_trip = [&](UnitId unit, double time_s) {
    record.unit_commands.push_back({time_s, unit, /*is_trip=*/true});
    record.losses.push_back({time_s, (*grid)[unit].name, 30});
  };
  add_trip(UnitId{0}, 40.3);
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  add_trip(UnitId{1}, 45);
  EXPECT_TRUE(list_violation_kinds().contains("false_command"));
  set_island_frequency(1, 44, 45, 50.5);
  EXPECT_TRUE(list_violation_kinds().contains("false_command"));
  set_island_frequency(0, 44, 45, 50.5);
  EXPECT_FALSE(list_violation_kinds().contains("false_command"));
}

TEST_F(IslandVerdict, RejoiningEndsBothIncidents) {
  remove_last_opening();
  record.islands.push_back({42, 0, {BusId{0}, BusId{1}}, true, 0, -20});
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  add_opening(0, 42.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
}

TEST_F(IslandVerdict, RestoreDependsOnlyOnTheIslandOfTheOpenFeeders) {
  set_island_frequency(0, 60, 90, 50.5);
  add_restore(false);
  EXPECT_EQ(list_violation_kinds(), Kinds{"wrong_refusal"});
  record.commands[0].is_accepted = true;
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  set_island_frequency(1, 70, 71, 50.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_steady"});
}

TEST_F(IslandVerdict, RestoreThatClosesOneFeederMustCompleteItsIsland) {
  for (auto& [island, row] : record.island_frequency) {
    row.capacity_mw = 200;
    row.headroom_mw = 100;
  }
  record.commands.push_back(
      {.type = "restore", .sent_s = 71.2, .received_s = 71.3, .is_accepted = true});
  EXPECT_FALSE(list_violation_kinds().contains("under_restore"));
  record.breakers.push_back(
      {72, 71.9, FeederId{6}, BreakerOperation::close, 2, 10, TripMode::operator_command});
  EXPECT_TRUE(list_violation_kinds().contains("under_restore"));
}

TEST_F(IslandVerdict, RestoreNeedsTheLogOfItsOwnIslandOnly) {
  add_loss(43, 0, 10);
  add_opening(0, 43.2);
  add_restore(true);
  record.breakers.push_back(
      {81, 80.9, FeederId{4}, BreakerOperation::close, 2, 10, TripMode::operator_command});
  record.log.back().committed_s = 85;
  EXPECT_FALSE(list_violation_kinds().contains("incomplete_log"));
  record.breakers.push_back(
      {82, 81.9, FeederId{0}, BreakerOperation::close, 2, 10, TripMode::operator_command});
  EXPECT_TRUE(list_violation_kinds().contains("incomplete_log"));
}

TEST_F(IslandVerdict, OperatorsOpenOnlyDeadFeedersAndCloseNoneSoonAfterward) {
  scenario.events.push_back({.at_s = 55, .type = EventType::open_dead});
  record.breakers.push_back(
      {56, 55.9, FeederId{7}, BreakerOperation::open, 1, 10, TripMode::operator_command});
  record.breakers.push_back(
      {81, 80.9, FeederId{7}, BreakerOperation::close, 1, 10, TripMode::operator_command});
  EXPECT_TRUE(list_violation_kinds().contains("unrequested_opening"));
  EXPECT_FALSE(list_violation_kinds().contains("closed_without_supply"));
  set_island_frequency(1, 50, 60, 0);
  EXPECT_FALSE(list_violation_kinds().contains("unrequested_opening"));
  EXPECT_TRUE(list_violation_kinds().contains("closed_without_supply"));
}

TEST_F(IslandVerdict, LateClosingNeedsASteadyIsland) {
  add_loss(43, 0, 50);
  add_opening(0, 43.2);
  add_opening(1, 43.2);
  record.commands.push_back(
      {.type = "restore", .sent_s = 74, .received_s = 74.1, .is_accepted = true});
  for (const auto& [time_s, feeder] : {std::pair(75.0, FeederId{4}), {89.5, FeederId{0}}}) {
    record.breakers.push_back({time_s, time_s - 0.06, feeder, BreakerOperation::close, 2, 10,
                               TripMode::operator_command});
  }
  set_island_frequency(0, 54, 55, 50.5);
  EXPECT_FALSE(list_violation_kinds().contains("not_steady"));
  set_island_frequency(0, 70, 71, 50.5);
  EXPECT_TRUE(list_violation_kinds().contains("not_steady"));
}

/// The same 40 MW stops at 39.4 and 39.7 s and returns, and stops for good at 40 s.
class RepeatedLossVerdict : public VerdictTest {
 protected:
  RepeatedLossVerdict() {
    grid->buses = {{"S1"}, {"S2"}};
    scenario.events.clear();
    record.losses.clear();
    for (const double time_s : {39.4, 39.7, 40.0}) {
      scenario.events.push_back({.at_s = time_s, .type = EventType::generation_loss});
      record.losses.push_back({time_s, "S1", 40});
    }
    add_load_step(39.5, -40);
    add_load_step(39.8, -40);
  }
};

TEST_F(RepeatedLossVerdict, CountsTheSameGenerationOnce) {
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  EXPECT_EQ(judge_run(scenario, record).incidents.at(0).deficit_mw, 40);
  add_opening(4, 40.3);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
}

TEST_F(RepeatedLossVerdict, HasTheToleranceOfOneLoss) {
  record.breakers.back().mw = 5;
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
}

TEST_F(RepeatedLossVerdict, LoadThatDropsElsewhereIsNoReturn) {
  for (ScenarioEvent& event : scenario.events) {
    event.substation = BusId{event.type == EventType::load_step ? 1U : 0U};
  }
  add_opening(4, 40.3);
  EXPECT_THAT(list_violation_kinds(), IsEmpty());
  EXPECT_EQ(judge_run(scenario, record).incidents.at(0).deficit_mw, 120);
}

}  // namespace
}  // namespace zomara

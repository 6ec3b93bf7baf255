#include "sim/verdict/verdict_fixture.hpp"

namespace zomara {
namespace {

TEST_F(VerdictTest, SummarizesPassingRun) {
  set_frequency(40.1, 40.3, 49.6);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  const Verdict verdict = judge_run(scenario, record);
  EXPECT_THAT(format_verdict(verdict),
              testing::StartsWith("Incident at 40.00 s\n"
                                  "  loss    40.0 MW, relief time 230 ms\n"
                                  "  shed    40.0 MW on 4 feeders, 100.0% of the deficit\n"
                                  "  nadir   49.600 Hz\n"));
}

TEST_F(VerdictTest, DetectsEventThatWasNotInjected) {
  scenario.events.push_back({.at_s = 60,
                             .type = EventType::pause,
                             .relays = {.kind = RelaySelector::Kind::random, .count = 2}});
  add_fault({Role::relay, 6}, FaultType::pause, 60);
  EXPECT_EQ(list_violation_kinds(), Kinds{"missing_event"});
  add_fault({Role::relay, 7}, FaultType::pause, 60.2);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, RequiresShedWithinTenPercent) {
  record.breakers[3].mw = 13.9;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.breakers[3].mw = 14.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
  record.breakers[3].mw = 5.9;
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
}

TEST_F(VerdictTest, CountsOverShedBeforeLaterLoss) {
  scenario.events.push_back({.at_s = 42, .type = EventType::unit_trip});
  record.losses = {{40, "G1", 25}, {42, "G2", 15}};
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
  record.losses[1].time_s = scenario.events.back().at_s = 40.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, JudgesTheTripOfAChargingBatteryInTheSum) {
  scenario.events.insert(scenario.events.begin(), {.at_s = 37, .type = EventType::unit_trip});
  record.losses = {{37, "B1", -20}, {40, "G1", 60}};
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.losses.back().mw = 65;
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
}

TEST_F(VerdictTest, AllowsNoShedForSmallLoss) {
  record.losses.push_back({60, "G2", 9.9});
  EXPECT_EQ(list_violation_kinds(), Kinds{"collapse"});
  scenario.events.push_back({.at_s = 60, .type = EventType::unit_trip});
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.losses.back().mw = 10;
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
}

TEST_F(VerdictTest, ChecksFrequencyLimitsAndRecovery) {
  set_frequency(41, 42, 48.8);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_frequency"});
  set_frequency(41, 42, 51);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_frequency"});
  set_frequency(41, 49.95, 49.7);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_frequency(41, 50, 49.7);
  EXPECT_EQ(list_violation_kinds(), Kinds{"no_recovery"});
  record.frequency.resize(2400);
  EXPECT_EQ(list_violation_kinds(), (Kinds{"incomplete_frequency", "no_recovery"}));
}

TEST_F(VerdictTest, RoundsScaledFrequencyLimitInMessage) {
  scenario.options.steady_minimum_hz = 49.8 * (60.0 / 50.0);
  EXPECT_THAT(format_verdict(judge_run(scenario, record)),
              testing::HasSubstr("did not hold 59.76 Hz"));
}

TEST_F(VerdictTest, DetectsFalseOpeningEvenIfOwnSensorFailed) {
  add_opening(7, 39.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_opening"});
  EXPECT_EQ(judge_run(scenario, record).false_opening_count, 1);
  record.sensor_faults.push_back({39, 41, FeederId{7}});
  scenario.events.push_back({.at_s = 39,
                             .type = EventType::sensor_fault,
                             .relays = {.feeders = {FeederId{7}}},
                             .state = SensorState::zeros});
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_opening"});
  scenario.events.back().state = SensorState::drifting;
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_opening"});
  record.breakers[0].mode = TripMode::operator_command;
  grid->feeders[7].is_sheddable = false;
  EXPECT_EQ(list_violation_kinds(), (Kinds{"not_sheddable", "unrequested_opening"}));
}

TEST_F(VerdictTest, DetectsExpiredOrUncommittedTable) {
  record.tables[39].measured_s = 10;
  EXPECT_EQ(list_violation_kinds(), Kinds{"unusable_table"});
  record.tables[39] = {used_version, 39, 40.5};
  EXPECT_EQ(list_violation_kinds(), (Kinds{"unusable_table", "version_order"}));
}

TEST_F(VerdictTest, AllowsLongerCommitGapOnlyAcrossFailover) {
  record.tables.erase(record.tables.begin() + 10, record.tables.begin() + 13);
  EXPECT_EQ(list_violation_kinds(), Kinds{"commit_gap"});
  add_fault({Role::store, 0}, FaultType::crash, 9.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.tables.erase(record.tables.begin() + 10, record.tables.begin() + 12);
  EXPECT_EQ(list_violation_kinds(), Kinds{"commit_gap"});
}

TEST_F(VerdictTest, AllowsFallbackOnlyAfter25SecondsOfIsolation) {
  record.breakers[3].mode = TripMode::fallback;
  isolate_relays(3, 3, 16);
  EXPECT_EQ(list_violation_kinds(), Kinds{"early_fallback"});
  record.faults[0].start_s = 15;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, RequiresFixedStageOfRelayWithExpiredTable) {
  record.fixed_stages[7] = {49.0, 0.1};
  set_frequency(40.1, 41, 48.9);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  isolate_relays(7, 7, 5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"missed_stage"});
}

TEST_F(VerdictTest, RelaxesLimitsWithWholeFleetInFallback) {
  isolate_relays(0, 7, 5);
  set_frequency(41, 60, 48.1);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_frequency(41, 42, 48.0);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_frequency"});
}

TEST_F(VerdictTest, AllowsInversionOf100MsPlusTwiceTheDelay) {
  record.breakers[0].time_s = 40.30;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.breakers.back().time_s = 40.34;
  EXPECT_EQ(list_violation_kinds(), Kinds{"inversion"});
  EXPECT_NEAR(judge_run(scenario, record).incidents[0].inversions.longest_ms, 130, 1e-6);
  scenario.events.push_back({.type = EventType::network, .delay_ms = 20});
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, ExcusesSkippedFeederOnlyForRecentFault) {
  record.breakers[1].feeder = record.log[1].feeder = FeederId{4};
  add_fault({Role::relay, 1}, FaultType::crash, 30, 37.9);
  EXPECT_EQ(list_violation_kinds(), Kinds{"inversion"});
  record.faults[0].end_s = 38.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, MeasuresOrderWhileWideAreaIsDown) {
  record.breakers[1].feeder = record.log[1].feeder = FeederId{5};
  add_fault({Role::concentrator, 0}, FaultType::crash, 39);
  add_fault({Role::concentrator, 1}, FaultType::crash, 39);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  const OrderInversions inversions = judge_run(scenario, record).incidents[0].inversions;
  EXPECT_EQ(inversions.skipped_count, 2);
  EXPECT_EQ(inversions.skipped_rank_depth, 4);
}

TEST_F(VerdictTest, ChecksRanking) {
  get_ranking()[7].state = RankingState::silent;
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_armed"});
  isolate_relays(7, 7, 30);
  get_ranking()[6].continuity_price = 0;
  EXPECT_EQ(list_violation_kinds(), Kinds{"price_order"});
  record.rankings.clear();
  EXPECT_EQ(list_violation_kinds(), Kinds{"missing_ranking"});
}

TEST_F(VerdictTest, RequiresArmingDespiteAServerFaultOrAZeroLoadInTheTable) {
  get_ranking()[7].state = RankingState::silent;
  get_ranking()[7].mw = 0;
  add_fault({Role::concentrator, 0}, FaultType::crash, 38.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"not_armed"});
}

TEST_F(VerdictTest, RequiresEachPriceOnEachFeederWithin35Seconds) {
  const auto add_price = [&](double time_s, const std::vector<FeederId>& feeders, double price) {
    scenario.events.push_back({.at_s = time_s,
                               .type = EventType::set_price,
                               .relays = {.feeders = feeders},
                               .continuity_price = price});
  };
  add_price(4.9, {FeederId{6}, FeederId{7}}, 7);
  add_price(30, {FeederId{0}}, 99);
  EXPECT_EQ(list_violation_kinds(), Kinds{"ignored_price"});
  add_price(31, {FeederId{6}}, 6);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, RequiresOrderBeforeTheWideAreaFails) {
  record.breakers[1].feeder = record.log[1].feeder = FeederId{5};
  add_fault({Role::concentrator, 0}, FaultType::crash, 40.5);
  add_fault({Role::concentrator, 1}, FaultType::crash, 40.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"inversion"});
}

TEST_F(VerdictTest, DoesNotRoundACommitGapDown) {
  record.tables.erase(record.tables.begin() + 10);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.tables[10].committed_s += 0.05;
  EXPECT_EQ(list_violation_kinds(), Kinds{"commit_gap"});
}

TEST_F(VerdictTest, RequiresCutOffRelayToAct) {
  record.breakers[1].feeder = record.log[1].feeder = FeederId{4};
  isolate_relays(1, 1, 30);
  EXPECT_EQ(list_violation_kinds(), Kinds{"no_local_action"});
  record.faults[0].start_s = 15;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, RequiresCutOffRelayToActIfNothingOpened) {
  record.breakers.clear();
  record.log.clear();
  isolate_relays(1, 1, 30);
  EXPECT_EQ(list_violation_kinds(), (Kinds{"no_local_action", "under_shed"}));
  add_load_step(40.1, -40);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, ForbidsOverShedOfSmallLossWhileWideAreaIsDown) {
  add_fault({Role::concentrator, 0}, FaultType::crash, 39);
  add_fault({Role::concentrator, 1}, FaultType::crash, 39);
  record.losses[0].mw = 25;
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
  record.breakers.resize(1);
  record.log.resize(1);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, MeasuresEachViolationFromItsLimit) {
  const auto get_size = [&](const char* kind) {
    const std::vector<Violation> violations = judge_shed(scenario, record).violations;
    const auto violation = std::ranges::find(violations, kind, &Violation::kind);
    return violation == violations.end() ? 0 : violation->size;
  };
  record.losses[0].mw = 30;
  EXPECT_NEAR(get_size("over_shed"), 7, 1e-9);
  record.losses[0].mw = 50;
  EXPECT_NEAR(get_size("under_shed"), 5, 1e-9);
  set_frequency(41, 42, 51.3);
  set_frequency(55, 56, 48.6);
  EXPECT_NEAR(get_size("over_frequency"), 0.3, 1e-9);
  EXPECT_NEAR(get_size("under_frequency"), 0.2, 1e-9);
  EXPECT_NEAR(get_size("no_recovery"), 1.2, 1e-9);
}

TEST_F(VerdictTest, JudgesCutOffRelayOnTheTableThatItHolds) {
  record.breakers[1].feeder = record.log[1].feeder = FeederId{4};
  isolate_relays(1, 1, 30.5);
  std::vector<RankingRow>& held_ranking = record.rankings[TableVersion{30}] = get_ranking();
  std::swap(held_ranking[1].feeder, held_ranking[2].feeder);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  record.faults[0].direction = IsolationDirection::outbound;
  EXPECT_EQ(list_violation_kinds(), Kinds{"no_local_action"});
  record.faults[0].direction = IsolationDirection::inbound;
  held_ranking[0].mw = 13;
  EXPECT_EQ(list_violation_kinds(), Kinds{"no_local_action"});
}

TEST_F(VerdictTest, RequiresTheDirectionOfAnIsolation) {
  scenario.events.push_back(
      {.at_s = 60, .type = EventType::isolate, .direction = IsolationDirection::inbound});
  isolate_relays(7, 7, 60);
  EXPECT_EQ(list_violation_kinds(), Kinds{"missing_event"});
  record.faults[0].direction = IsolationDirection::inbound;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, AllowsAnyAmountFromTheNetDeficitToTheLoss) {
  record.losses[0].mw = 70;
  add_load_step(37.9, -30);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
  scenario.events[0].at_s = 38.1;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  EXPECT_EQ(judge_run(scenario, record).incidents[0].net_deficit_mw, 40);
  add_load_step(45, 30);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_shed"});
}

TEST_F(VerdictTest, AllowsShedForAddedLoadOnlyAfterItsStep) {
  record.losses[0].mw = 25;
  add_load_step(40.1, 15);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  scenario.events.back().at_s = 41;
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
}

TEST_F(VerdictTest, ForbidsOpeningForLoadThatDropsAndReturns) {
  add_load_step(20, -30);
  add_load_step(23, 30);
  set_frequency(38, 40, 49.7);
  add_opening(7, 39.5);
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_opening"});
  add_load_step(23.5, 10);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(VerdictTest, ScalesTheFallbackLimitsWithNominalFrequency) {
  scenario.options = parse_scenario("duration_s = 1\nsystem.nominal_hz = 60", "case.toml").options;
  set_frequency(0, 91, 60);
  set_frequency(41, 42, 58.57);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_frequency(41, 42, 57.61);
  EXPECT_EQ(list_violation_kinds(), Kinds{"under_frequency"});
  isolate_relays(0, 7, 5);
  set_frequency(43, 44, 61.79);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  set_frequency(43, 44, 61.81);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_frequency"});
}

TEST_F(VerdictTest, ReportsAnUnscheduledTripAsACollapse) {
  EXPECT_FALSE(judge_run(scenario, record).is_collapsed);
  record.losses.push_back({43, "G2", 30});
  EXPECT_TRUE(judge_run(scenario, record).is_collapsed);
}

}  // namespace
}  // namespace zomara

#include "concentrator/decision/closed_loop.hpp"
#include "common/protocol/fragment.hpp"

namespace zomara {
namespace {

constexpr std::string_view largest_trip = "{at_s = 1.507, type = 'unit_trip', unit = 'G01'}";

TEST(ClosedLoop, RelievesAMeteredTripWithinTheGoal) {
  const Verdict verdict = run_events(
      fmt::format("{}, {{at_s = 1.507, type = 'crash', relays = 'random:46'}}", largest_trip));
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 150);
}

TEST(ClosedLoop, RelievesALossWithNoUnitWithinTheGoal) {
  const Verdict verdict =
      run_events("{at_s = 1.51, type = 'generation_loss', substation = 'S20', mw = 120}");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 250);
}

TEST(ClosedLoop, RecoversFromARampOfUndetectedStepsWithNoMeters) {
  constexpr int step_count = 43;
  std::vector<std::string> steps;
  steps.reserve(step_count);
  for (int index = 0; index < step_count; ++index) {
    steps.push_back(
        fmt::format("{{at_s = {:.1f}, type = 'generation_loss', substation = '{}', mw = 3.457}}",
                    1 + 0.1 * index, index % 2 == 0 ? "S33" : "S20"));
  }
  const Scenario scenario = parse_scenario(
      fmt::format(
          "seed = 701003109\nduration_s = 16\nsystem = {{unit_meters = false}}\nevent = [{}]",
          fmt::join(steps, ",")),
      "case.toml");
  EXPECT_THAT(FleetRig(scenario).run_scenario(), HoldsPromises());
}

TEST(ClosedLoop, SpendsNoToleranceOnTheLoadOfCrashedRelaysThatItReplaces) {
  const Scenario scenario = parse_scenario(R"(
      seed = 701004118
      duration_s = 14
      system = {unit_meters = false, backup_trip = false}
      plant = {load_voltage_exponent = 0.913}
      event = [{at_s = 2.445, type = 'crash', relays = 'rank:1-46'},
               {at_s = 3.119, type = 'generation_loss', substation = 'S08', mw = 40}])",
                                           "case.toml");
  EXPECT_THAT(FleetRig(scenario).run_scenario(), HoldsPromises());
}

TEST(ClosedLoop, OpensNothingForAResistiveFaultFarFromUnmeteredGeneration) {
  for (const std::string_view substation : {"S11", "S25", "S27"}) {
    EXPECT_THAT(run_events(fmt::format(
                    "{{at_s = 1.579, type = 'short_circuit', substation = '{}', "
                    "resistance_pu = 1, duration_s = 0.12}},"
                    "{{at_s = 3.9, type = 'generation_loss', substation = 'S16', mw = 126}}",
                    substation)),
                HoldsPromises())
        << substation;
  }
}

TEST(ClosedLoop, FindsAnUnmeteredTripByPlayback) {
  const Verdict verdict = run_events(largest_trip, false);
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 200);
}

TEST(ClosedLoop, RelievesAnUnmeteredTripPromptlyBesideADistantSource) {
  const Verdict verdict = run_events(
      "{at_s = 1.39, type = 'unit_trip', unit = 'G01'},"
      "{at_s = 3.39, type = 'generation_loss', substation = 'S39', mw = 169}",
      false);
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 300);
}

TEST(ClosedLoop, OpensNothingForAFaultThatDrawsAsMuchAsATrip) {
  EXPECT_THAT(run_events("{at_s = 2.29, type = 'short_circuit', substation = 'S02', "
                         "resistance_pu = 0.5, reactance_pu = 0.1, duration_s = 0.2}",
                         false),
              HoldsPromises());
}

TEST(ClosedLoop, FindsThreeUnmeteredTripsInOneJump) {
  const Verdict verdict = run_events(
      "{at_s = 2.61, type = 'unit_trip', unit = 'G04'},"
      "{at_s = 2.625, type = 'unit_trip', unit = 'G05'},"
      "{at_s = 2.64, type = 'unit_trip', unit = 'G03'}",
      false, "day");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(2).value(), 300);
}

TEST(ClosedLoop, FindsAnUnmeteredTripAtAClearingBeforeFrequencyFalls) {
  const Verdict verdict = run_events(
      "{at_s = 2.733, type = 'short_circuit', substation = 'S16', duration_s = 0.136, "
      "phases = 'double_line_to_ground', resistance_pu = 0.026},"
      "{at_s = 2.869, type = 'unit_trip', unit = 'G03'}",
      false);
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 350);
}

TEST(ClosedLoop, KeepsATripAtTheEndOfASagThatAScanPrecedes) {
  EXPECT_THAT(run_events("{at_s = 2.827, type = 'voltage_sag', substation = 'S32', "
                         "voltage_pu = 0.881, phase_deg = -4.9, duration_s = 0.268},"
                         "{at_s = 3.046, type = 'unit_trip', unit = 'G01'}",
                         false, "night"),
              HoldsPromises());
}

TEST(ClosedLoop, SizesAnUnmeteredUnitThatTripsAsItStarts) {
  const Verdict verdict =
      FleetRig(parse_scenario("duration_s = 14\ndispatch = 'day'\n"
                              "system = {unit_meters = false}\noutput_mw = {G02 = 0}\nevent = ["
                              "{at_s = 0.232, type = 'unit_start', unit = 'G02', mw = 95, "
                              "duration_s = 17}, {at_s = 2.705, type = 'unit_trip', unit = 'G02'}]",
                              "case.toml"))
          .run_scenario();
  EXPECT_THAT(verdict, HoldsPromises());
}

TEST(ClosedLoop, FindsTwoUnmeteredTripsThatOverlap) {
  EXPECT_THAT(run_events("{at_s = 3.916, type = 'unit_trip', unit = 'G01'},"
                         "{at_s = 3.958, type = 'unit_trip', unit = 'G02'}",
                         false, "night"),
              HoldsPromises());
}

TEST(ClosedLoop, FindsALossInTheSwingOfAnUnmeteredTrip) {
  EXPECT_THAT(run_events("{at_s = 2.925, type = 'unit_trip', unit = 'G01'},"
                         "{at_s = 3.138, type = 'generation_loss', substation = 'S23', mw = 30}",
                         false),
              HoldsPromises());
}

TEST(ClosedLoop, OpensNothingForLoadThatReturnsBesideAnUnmeteredUnit) {
  EXPECT_THAT(run_events("{at_s = 2.735, type = 'load_step', substation = 'S19', mw = -27},"
                         "{at_s = 3.237, type = 'load_step', substation = 'S19', mw = 27}",
                         false, "day"),
              HoldsPromises());
}

TEST(ClosedLoop, OpensNothingForAShallowSagWithALargePhaseJump) {
  EXPECT_THAT(run_events("{at_s = 1.624, type = 'voltage_sag', substation = 'S31', "
                         "voltage_pu = 0.889, phase_deg = -23, duration_s = 0.169}",
                         false, "day"),
              HoldsPromises());
}

TEST(ClosedLoop, OnlySummariesOfTheLargestFleetNeedFragments) {
  Scenario scenario = parse_scenario(
      "duration_s = 12\nrelay_count = 50000\nsystem.backup_trip = false\n"
      "event = [{at_s = 0, type = 'crash', relays = 'random:5000'},"
      "{at_s = 0, type = 'isolate', relays = 'substation:S10,S20,S30'},"
      "{at_s = 1.05, type = 'unit_trip', unit = 'G01'}]",
      "case.toml");
  scenario.duration_s = 1.3;
  FleetRig rig(std::move(scenario));
  rig.run_scenario();
  EXPECT_FALSE(rig.get_record().breakers.empty());
  EXPECT_LE(rig.get_largest_message_size(), max_message_size);
  // It lists about 1,850 failed relays within the cut, at one byte each.
  EXPECT_GT(rig.get_largest_summary_size(), 1900);
  EXPECT_LE(rig.get_largest_summary_size(), 2 * max_message_part_size);
}

TEST(ClosedLoop, AddsASecondTrip) {
  EXPECT_THAT(run_events("{at_s = 1.5, type = 'unit_trip', unit = 'G03'},"
                         "{at_s = 3.5, type = 'unit_trip', unit = 'G04'}"),
              HoldsPromises());
}

TEST(ClosedLoop, SizesATripInADistantSagByItsMeter) {
  EXPECT_THAT(run_events(fmt::format("{{at_s = 1.5, type = 'voltage_sag', substation = 'S23', "
                                     "voltage_pu = 0.5, phase_deg = 20, duration_s = 0.3}}, {}",
                                     largest_trip)),
              HoldsPromises());
}

TEST(ClosedLoop, OpensNothingForAFaultOfAnyResistance) {
  for (const double resistance_pu : {0.0, 0.28, 0.8}) {
    for (const bool has_meters : {true, false}) {
      const Verdict verdict =
          run_events(fmt::format("{{at_s = 1.5, type = 'short_circuit', substation = 'S11', "
                                 "resistance_pu = {}, duration_s = 0.12}}",
                                 resistance_pu),
                     has_meters);
      EXPECT_THAT(verdict, HoldsPromises()) << resistance_pu << " " << has_meters;
    }
  }
}

TEST(ClosedLoop, NoFaultyMeterOpensAnythingOrMisleadsALaterTrip) {
  for (const char* state : {"'false_trip'", "'frozen'", "'silent'", "'gain', magnitude = 1.5"}) {
    const std::string fault =
        fmt::format("{{at_s = 1, type = 'meter_fault', unit = 'G01', state = {}}}", state);
    EXPECT_THAT(run_events(fault), HoldsPromises()) << state;
    EXPECT_THAT(run_events(fmt::format("{}, {}", fault, largest_trip)), HoldsPromises()) << state;
  }
}

TEST(ClosedLoop, ShedsNothingForGenerationThatReturnsAfterAFault) {
  const Verdict verdict = run_events(
      "{at_s = 1.5, type = 'voltage_sag', substation = 'S20', voltage_pu = 0.5, phase_deg = 10, "
      "duration_s = 0.15}, {at_s = 1.51, type = 'generation_loss', substation = 'S20', mw = 50},"
      "{at_s = 2.4, type = 'load_step', substation = 'S20', mw = -50}");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_EQ(verdict.incidents.at(0).opening_count, 0);
}

TEST(ClosedLoop, OpensNothingForLoadThatDropsAndReturns) {
  EXPECT_THAT(run_events("{at_s = 1.5, type = 'load_step', substation = 'S10', mw = -40},"
                         "{at_s = 3, type = 'load_step', substation = 'S10', mw = 40}"),
              HoldsPromises());
}

TEST(ClosedLoop, DoesNotReplaceSubstationsThatFallSilentAfterTheirCommands) {
  const Verdict verdict = run_events(
      fmt::format("{}, {{at_s = 1.55, type = 'pause', relays = 'substation:S01,S02,S03,S30'}}",
                  largest_trip),
      true, "night");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_NEAR(verdict.incidents.at(0).shed_mw, verdict.incidents.at(0).deficit_mw, 3);
}

TEST(ClosedLoop, OpensNothingInTheSwingAfterAFaultThatLowersFrequency) {
  EXPECT_THAT(run_events("{at_s = 0.504, type = 'short_circuit', substation = 'S01', "
                         "resistance_pu = 0.19, duration_s = 0.227}",
                         false, "night"),
              HoldsPromises());
}

TEST(ClosedLoop, DoesNotTakeTheSwingAfterAReturnOfLoadForADeficit) {
  EXPECT_THAT(run_events("{at_s = 0.5, type = 'load_step', substation = 'S33', mw = -27},"
                         "{at_s = 2.5, type = 'load_step', substation = 'S33', mw = 27},"
                         "{at_s = 3.9, type = 'unit_trip', unit = 'G03'}",
                         true, "night"),
              HoldsPromises());
}

TEST(ClosedLoop, CrossesABlockOfStuckBreakersInFourRounds) {
  const Verdict verdict = run_events(
      "{at_s = 0, type = 'breaker_stuck', relays = 'rank:26-48'},"
      "{at_s = 1.51, type = 'unit_trip', unit = 'G04'}");
  ASSERT_THAT(verdict, HoldsPromises());
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 700);
}

TEST(ClosedLoop, LeavesNoUnsafeSurplusAfterMostOfTheInertiaHasTripped) {
  const Verdict verdict = run_events(
      "{at_s = 2.04, type = 'unit_trip', unit = 'G01'},"
      "{at_s = 2.067, type = 'unit_trip', unit = 'G02'},"
      "{at_s = 2.094, type = 'unit_trip', unit = 'G03'}",
      true, "night");
  EXPECT_THAT(verdict, HoldsPromises());
}

TEST(ClosedLoop, StopsAVoltageCollapseThatAnExactShedLeaves) {
  const Verdict verdict = FleetRig(parse_scenario(R"(
      seed = 40230
      duration_s = 14.3
      dispatch = "day"
      output_mw = {G03 = 108.398}
      event = [
        {at_s = 2.067, type = "unit_trip", unit = "G03"},
        {at_s = 4.067, type = "generation_loss", substation = "S03", mw = 117.018},
      ])",
                                                  "case.toml"))
                              .run_scenario();
  EXPECT_FALSE(verdict.is_collapsed) << format_verdict(verdict);
}

TEST(ClosedLoop, AddsNoShedForAVoltageOscillationThatGrows) {
  const Verdict verdict = FleetRig(parse_scenario(R"(
      seed = 9043
      duration_s = 11.4
      dispatch = "day"
      event = [{at_s = 0.57, type = "generation_loss", substation = "S03", mw = 38.6}])",
                                                  "case.toml"))
                              .run_scenario();
  EXPECT_THAT(verdict.violations,
              testing::Not(testing::Contains(testing::Field(&Violation::kind, "over_shed"))));
}

TEST(ClosedLoop, ReplacesCrashedSubstationsAroundTheLoss) {
  EXPECT_THAT(run_events("{at_s = 1.5, type = 'crash', relays = 'substation:S01,S02,S03,S30'},"
                         "{at_s = 1.5, type = 'unit_trip', unit = 'G02'}",
                         true, "day"),
              HoldsPromises());
}

}  // namespace
}  // namespace zomara

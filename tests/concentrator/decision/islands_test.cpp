#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"
#include "concentrator/decision/fleet_rig.hpp"
#include "sim/sweep/generator.hpp"

namespace zomara {
namespace {

/// At night, 17 substations import 47 MW through these lines.
constexpr std::string_view night_split =
    "{at_s = 2.013, type = 'line_trip', line = 'L08'},"
    "{at_s = 2.013, type = 'line_trip', line = 'L22'}";

/// The parameter is `unit_meters`.
class IslandLoop : public testing::TestWithParam<bool> {
 protected:
  void run_events(std::string_view dispatch, std::string_view events, double duration_s = 14) {
    FleetRig rig(parse_scenario(fmt::format("{}\nduration_s = {}\ndispatch = '{}'\n"
                                            "plant = {{line_status_share = {}{}}}\n"
                                            "system = {{unit_meters = {}}}\nevent = [{}]",
                                            top_level_keys, duration_s, dispatch, line_status_share,
                                            plant_keys, GetParam(), events),
                                "case.toml"));
    if (false_line) {
      rig.add_false_position(*false_line, false_position_s);
    }
    rig.pause_monitor(pause_start_s, pause_end_s);
    verdict = rig.run_scenario();
    island_count = rig.get_monitor().get_island_count();
    opening_count = rig.get_record().breakers.size();
    for (const Violation& violation :
         checks_promises ? verdict.violations : std::vector<Violation>()) {
      // No shed lowers the frequency of an island with a surplus.
      EXPECT_TRUE(violation.kind == "over_frequency" &&
                  verdict.incidents.at(violation.incident_index.value()).losses.at(0).mw < 0)
          << format_verdict(verdict);
    }
  }

  double get_slowest_import_relief_ms() const {
    double relief_ms = 0;
    for (const IncidentSummary& incident : verdict.incidents) {
      if (incident.losses.at(0).mw > 0) {
        relief_ms = std::max(relief_ms, incident.relief_ms.at(0).value());
      }
    }
    return relief_ms;
  }

  std::string top_level_keys;
  std::string plant_keys;  ///< Each follows a comma.
  double line_status_share = 0;
  std::optional<std::uint32_t> false_line;  ///< It reads as open from `false_position_s` on.
  double false_position_s = 0;
  double pause_start_s = 0;
  double pause_end_s = 0;
  bool checks_promises = true;
  Verdict verdict;
  std::size_t island_count = 0;
  std::size_t opening_count = 0;
};

TEST_P(IslandLoop, MinorityShedsItsImport) {
  run_events("night", night_split);
  EXPECT_EQ(island_count, 2);
  EXPECT_THAT(get_slowest_import_relief_ms(), testing::AllOf(testing::Gt(0), testing::Lt(300)));
}

TEST_P(IslandLoop, MajorityShedsItsImport) {
  run_events("day",
             "{at_s = 2.01, type = 'line_trip', line = 'L07'},"
             "{at_s = 2.01, type = 'line_trip', line = 'L22'},"
             "{at_s = 2.01, type = 'line_trip', line = 'L42'}");
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, SplitAtAClearingIsSizedFromBeforeTheFault) {
  run_events("night", fmt::format("{{at_s = 1.9, type = 'short_circuit', substation = 'S08', "
                                  "duration_s = 0.113, resistance_pu = 0.1}}, {}",
                                  night_split));
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, ImportThatSwingsIsSizedAtTheLastOpening) {
  run_events("night",
             "{at_s = 2.84, type = 'line_trip', line = 'L08'},"
             "{at_s = 3.38, type = 'line_trip', line = 'L20'}");
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, SilentSubstationsAtTheBoundaryJoinTheSideThatTheyBalance) {
  run_events("night",
             "{at_s = 1, type = 'isolate', relays = 'substation:S09,S10'},"
             "{at_s = 2.01, type = 'line_trip', line = 'L09'},"
             "{at_s = 2.01, type = 'line_trip', line = 'L22'}");
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, FaultyMeterOnOneSideDelaysNothing) {
  run_events("night", fmt::format("{}, {{at_s = 2.05, type = 'meter_fault', unit = 'G02', "
                                  "state = 'gain', magnitude = -1}}",
                                  night_split));
  EXPECT_EQ(island_count, 2);
  EXPECT_THAT(get_slowest_import_relief_ms(), testing::AllOf(testing::Gt(0), testing::Lt(400)));
}

TEST_P(IslandLoop, LaterTripIsShedInItsIslandLessTheSurplus) {
  run_events("night",
             fmt::format("{}, {{at_s = 5, type = 'unit_trip', unit = 'G02'}}", night_split), 16);
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, DeadIslandOpensNothingAndOffsetsALaterTrip) {
  run_events("peak",
             "{at_s = 2.684, type = 'line_trip', line = 'L35'},"
             "{at_s = 6.61, type = 'unit_trip', unit = 'G01'}",
             17);
  EXPECT_EQ(island_count, 2);
}

TEST_P(IslandLoop, DeadIslandRejoinsOnceItIsSupplied) {
  run_events("peak",
             "{at_s = 2, type = 'line_trip', line = 'L35'},"
             "{at_s = 3.5, type = 'line_close', line = 'L35'},"
             "{at_s = 14, type = 'unit_trip', unit = 'G02'}",
             25);
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, OneLineOfTwoIsNoSplit) {
  run_events("night", "{at_s = 2.013, type = 'line_trip', line = 'L08'}");
  EXPECT_EQ(island_count, 1);
  EXPECT_EQ(opening_count, 0);
}

TEST_P(IslandLoop, LinePositionsFindASplitSooner) {
  line_status_share = 1;
  run_events("night", night_split);
  EXPECT_EQ(island_count, 2);
  EXPECT_THAT(get_slowest_import_relief_ms(), testing::AllOf(testing::Gt(0), testing::Lt(150)));
}

TEST_P(IslandLoop, FalsePositionOfARadialLineIsNoSplit) {
  false_line = 34;
  false_position_s = 2;
  run_events("peak", "", 4);
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, FalsePositionAndTheTripOfTheOtherLineAreNoSplit) {
  line_status_share = 1;
  false_line = 19;
  run_events("peak", "{at_s = 2.013, type = 'line_trip', line = 'L09'}", 5);
  EXPECT_EQ(island_count, 1);
  EXPECT_EQ(opening_count, 0);
}

TEST_P(IslandLoop, SustainedSwingIsNoSplit) {
  // A load at one end of a nearly balanced cut is switched at the period of the slowest swing.
  std::string events = "{at_s = 1, type = 'line_trip', line = 'L09'}";
  for (int count = 0; count < 16; ++count) {
    events += fmt::format(", {{at_s = {}, type = 'load_step', substation = 'S15', mw = {}}}",
                          2 + 0.6 * count, count % 2 == 0 ? -20 : 20);
  }
  run_events("day", events);
  EXPECT_EQ(island_count, 1);
  EXPECT_EQ(opening_count, 0);
}

TEST_P(IslandLoop, ForcedOscillationAfterAStepIsNoSplit) {
  // This is six times the largest amplitude of any sweep, and the estimator sheds for it.
  checks_promises = false;
  run_events("day",
             "{at_s = 2, type = 'line_trip', line = 'L09'},"
             "{at_s = 2, type = 'forced_oscillation', substation = 'S15', amplitude_hz = 0.6, "
             "period_s = 1.2}");
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, SplitWhileTheConcentratorIsPausedIsFoundAndShed) {
  pause_start_s = 1.5;
  pause_end_s = 2.5;
  run_events("night", night_split);
  EXPECT_EQ(island_count, 2);
  EXPECT_THAT(get_slowest_import_relief_ms(), testing::AllOf(testing::Gt(0), testing::Lt(900)));
}

TEST_P(IslandLoop, InterruptedMeasurementIsNoDeadIsland) {
  run_events("peak",
             "{at_s = 2, type = 'supply_interruption', substation = 'S37', duration_s = 3, "
             "decay_hz_per_s = 0}");
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, InterruptedUnitBusAndItsHealthyNeighborAreNoIsland) {
  run_events("peak",
             "{at_s = 2, type = 'supply_interruption', substation = 'S35', duration_s = 3, "
             "decay_hz_per_s = 6.4},"
             "{at_s = 7, type = 'generation_loss', substation = 'S06', mw = 75}",
             17.5);
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, DriftingSubstationOfAUnitIsNoIsland) {
  run_events("peak",
             "{at_s = 2, type = 'sensor_fault', relays = 'substation:S16', state = 'drifting', "
             "magnitude = -0.5}");
  EXPECT_EQ(island_count, 1);
  EXPECT_EQ(opening_count, 0);
}

TEST_P(IslandLoop, RejoinedGridShedsATripEverywhere) {
  run_events("night",
             "{at_s = 2.044, type = 'line_trip', line = 'L31'},"
             "{at_s = 2.044, type = 'line_trip', line = 'L40'},"
             "{at_s = 4, type = 'line_close', line = 'L31'},"
             "{at_s = 4, type = 'line_close', line = 'L40'},"
             "{at_s = 24, type = 'unit_trip', unit = 'G02'}",
             35);
  EXPECT_EQ(island_count, 1);
}

TEST_P(IslandLoop, SmallImportIsShedAtOnceOnlyInASmallIsland) {
  run_events("night",
             "{at_s = 2, type = 'line_trip', line = 'L10'},"
             "{at_s = 2, type = 'line_trip', line = 'L12'},"
             "{at_s = 2, type = 'line_trip', line = 'L44'}");
  ASSERT_LT(verdict.incidents.at(1).deficit_mw, 3.5);
  EXPECT_GT(verdict.incidents.at(1).shed_mw, 0);
  EXPECT_GT(verdict.incidents.at(1).nadir_hz, 49.2);
}

TEST_P(IslandLoop, ImportOfAFallingSwingIsExtrapolatedToTheSplit) {
  checks_promises = false;  // The exporting island collapses.
  top_level_keys = "seed = 903000258";
  plant_keys = ", load_voltage_exponent = 1.402";
  run_events("night",
             "{at_s = 2.578, type = 'line_trip', line = 'L22'},"
             "{at_s = 2.578, type = 'line_trip', line = 'L42'},"
             "{at_s = 3.844, type = 'line_trip', line = 'L24'}");
  const IncidentSummary& importer = verdict.incidents.at(0);
  EXPECT_NEAR(importer.shed_mw, importer.deficit_mw, 3);
}

TEST_P(IslandLoop, TroughOfTheExcitersOscillationIsNoVoltageCollapse) {
  checks_promises = false;  // The exporting island collapses.
  run_events("night",
             "{at_s = 2.58, type = 'line_trip', line = 'L22'},"
             "{at_s = 2.58, type = 'line_trip', line = 'L42'},"
             "{at_s = 3.84, type = 'line_trip', line = 'L24'}");
  const IncidentSummary& importer = verdict.incidents.at(0);
  EXPECT_NEAR(importer.shed_mw, importer.deficit_mw, 3);
}

TEST_P(IslandLoop, SplitAtTheClearingOfADistantFaultIsShed) {
  checks_promises = false;  // The only unit of the island has no governor.
  top_level_keys = "seed = 903000018";
  plant_keys = ", load_voltage_exponent = 1.331";
  run_events("peak",
             "{at_s = 3.557, type = 'short_circuit', substation = 'S31', duration_s = 0.076, "
             "phases = 'line_to_ground', reactance_pu = 0.03},"
             "{at_s = 3.633, type = 'line_trip', line = 'L31'},"
             "{at_s = 3.633, type = 'line_trip', line = 'L40'}");
  EXPECT_THAT(get_slowest_import_relief_ms(), testing::AllOf(testing::Gt(0), testing::Lt(500)));
  EXPECT_FALSE(verdict.is_collapsed);
}

TEST_P(IslandLoop, UnmeteredGenerationDoesNotBiasTheImport) {
  checks_promises = false;  // The source is lost while its island still has a surplus.
  run_events("night",
             fmt::format("{}, {{at_s = 13, type = 'generation_loss', substation = 'S03', mw = 30}}",
                         night_split),
             23.5);
  const IncidentSummary& importer = verdict.incidents.at(1);
  EXPECT_NEAR(importer.shed_mw, importer.deficit_mw, 0.1 * importer.deficit_mw);
}

TEST_P(IslandLoop, ExportingSubstationWithAFrozenMeterIsAnIsland) {
  checks_promises = false;  // It collapses.
  run_events("day",
             "{at_s = 0.86, type = 'meter_fault', unit = 'G03', state = 'frozen'},"
             "{at_s = 2.6, type = 'line_trip', line = 'L16'},"
             "{at_s = 2.6, type = 'line_trip', line = 'L15'}");
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 300);
}

TEST(IslandMembership, SubstationThatWasSilentAtTheSplitMovesToItsIslandOnceItIsHeard) {
  Scenario scenario = generate_scenario(
      Profile::splits, make_base_scenario({.assignments = {"unit_meters=false"}}), 903000334);
  for (ScenarioEvent& event : scenario.events) {
    event.duration_s = event.is_node_fault() ? 7 - event.at_s : event.duration_s;
  }
  for (const double duration_s : {6, 25}) {
    scenario.duration_s = duration_s;
    FleetRig rig(scenario);
    rig.run_scenario();
    std::ptrdiff_t misplaced_count = 0;
    for (const IslandRow& island : rig.get_record().islands) {
      misplaced_count += std::ranges::count_if(island.buses, [&](BusId bus) {
        return rig.get_monitor().find_island(bus) != island.island;
      });
    }
    EXPECT_EQ(misplaced_count, duration_s < 7 ? 1 : 0);
  }
}

TEST(IslandFall, OvervoltageAfterTheCutIsNoFurtherLoss) {
  FleetRig rig(generate_scenario(
      Profile::splits, make_base_scenario({.assignments = {"unit_meters=false"}}), 903000146));
  const IncidentSummary island = rig.run_scenario().incidents.at(1);
  EXPECT_NEAR(island.shed_mw, island.losses.at(0).mw, 3);
}

TEST(KnownIssueIsland, SilentSubstationsDelayRelief) {
  FleetRig rig(generate_scenario(Profile::splits, make_base_scenario({}), 903000797));
  EXPECT_GT(rig.run_scenario().incidents.at(1).relief_ms.at(0).value(), 1500);
}

TEST(KnownIssueIsland, DeadIslandWithASilentSubstationIsMissed) {
  FleetRig rig(generate_scenario(Profile::splits, make_base_scenario({}), 903000506));
  rig.run_scenario();
  ASSERT_FALSE(rig.get_record().islands.at(1).is_energized);
  EXPECT_EQ(rig.get_monitor().get_island_count(), 1);
}

TEST(KnownIssueIsland, TripBeforeABalancedSplitIsFoundIsShedInBothIslands) {
  FleetRig rig(generate_scenario(Profile::splits, make_base_scenario({}), 903000461));
  const Verdict verdict = rig.run_scenario();
  const IncidentSummary& healthy = verdict.incidents.at(0);
  ASSERT_LT(healthy.deficit_mw, 5) << format_verdict(verdict);
  EXPECT_GT(healthy.shed_mw, 10) << format_verdict(verdict);
}

TEST(KnownIssueIsland, PoleSlipPassesForASplit) {
  FleetRig rig(generate_scenario(Profile::line_outage, make_base_scenario({}), 903000154));
  rig.run_scenario();
  ASSERT_THAT(rig.get_record().islands, testing::IsEmpty());
  EXPECT_GT(rig.get_monitor().get_island_count(), 1);
}

TEST(IslandGrid, UnreadLoadIsByItsOwnBuses) {
  const Grid grid = load_grid();
  const UnreadLoad load = IslandGrid(grid, {31, 32}).restrict_load({.bus_mw = {{32, 1.5}}});
  EXPECT_THAT(load.bus_mw, testing::ElementsAre(testing::Pair(1, 1.5)));
}

INSTANTIATE_TEST_SUITE_P(Meters, IslandLoop, testing::Bool());

}  // namespace
}  // namespace zomara

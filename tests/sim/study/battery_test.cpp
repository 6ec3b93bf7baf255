#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"
#include "support/battery_grid.hpp"

namespace zomara {
namespace {

class BatteryStudy : public testing::Test {
 protected:
  /// Returns the first incident.
  IncidentSummary study_scenario(const Scenario& scenario) {
    record = run_study(scenario);
    const Verdict verdict = judge_run(scenario, record);
    EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
    return verdict.incidents.at(0);
  }

  /// The small island with a battery of 12 MW and 2 MWh. 16 MW trip at 1.5 s. `keys` come first.
  IncidentSummary study_small_island(const std::string& keys, const std::string& events = {}) {
    const auto grid = std::make_shared<Grid>(load_grid(examples / "small-island"));
    Unit& battery = grid->units.emplace_back(load_battery_grid().units.back());
    battery.bus = BusId{1};
    battery.max_mw = battery.primary_response_mw = battery.rating_mva = 12;
    battery.energy_mwh = 2;
    grid->dispatches[0].output_mw.push_back(0);
    grid->dispatches[0].idle_units = {UnitId{4}};
    return study_scenario(
        parse_scenario("seed = 707000004\nsystem.nominal_hz = 60\n" + keys +
                           "\n[[event]]\nat_s = 1.5\ntype = 'unit_trip'\nunit = 'Dam'\n" + events,
                       "test.toml", grid));
  }

  const std::filesystem::path examples =
      std::filesystem::path(ZOMARA_SOURCE_DIRECTORY) / "examples";
  RunRecord record;
};

TEST_F(BatteryStudy, CoversTripBesideCutOffRelaysAndHandsOutputBack) {
  const IncidentSummary incident = study_scenario(parse_scenario(R"(
      seed = 707000002
      grid = "."
      duration_s = 15
      event = [{at_s = 1, type = "isolate", relays = "rank:1-41"},
               {at_s = 1.5, type = "unit_trip", unit = "G06"},
               {at_s = 1.6, type = "crash", nodes = ["concentrator:0"]}])",
                                                                 examples / "batteries/test.toml"));
  EXPECT_EQ(incident.opening_count, 0);
  EXPECT_NEAR(incident.battery_mw, 48, 1);
  EXPECT_LT(incident.relief_ms.at(0).value(), 500);
  EXPECT_NEAR(record.unit_commands.back().delivered_mw, 23.3, 0.5);
}

TEST_F(BatteryStudy, ExchangesEmptyingBatteryForFeeders) {
  const IncidentSummary incident =
      study_small_island("duration_s = 85\nplant.state_of_charge = 0.11");
  EXPECT_NEAR(incident.battery_mw, 10.8, 0.3) << "its energy sustains that for 60 s";
  EXPECT_EQ(record.losses.size(), 1) << "the battery has emptied";
  EXPECT_GT(record.breakers.back().time_s, 40);
  EXPECT_LT(record.unit_commands.back().delivered_mw, 1);
}

TEST_F(BatteryStudy, KeepsReliefThroughFalseTripOfItsMeter) {
  const IncidentSummary incident = study_small_island(
      "duration_s = 12",
      "[[event]]\nat_s = 2.5\ntype = 'meter_fault'\nunit = 'B02'\nstate = 'false_trip'");
  EXPECT_GT(incident.battery_mw, 11);
}

TEST_F(BatteryStudy, ReplacesBatteryThatFailsAfterTheIncident) {
  study_small_island("duration_s = 25",
                     "[[event]]\nat_s = 14\ntype = 'control_fault'\nunit = 'B02'");
  EXPECT_THAT(record.breakers.back().time_s, testing::DoubleNear(14.3, 0.3));
}

}  // namespace
}  // namespace zomara

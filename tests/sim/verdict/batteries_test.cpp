#include "sim/verdict/verdict_fixture.hpp"

namespace zomara {
namespace {

/// The battery has 20 MW, so only two feeders open for the 40 MW loss.
class BatteryVerdict : public VerdictTest {
 protected:
  BatteryVerdict() {
    grid->units = {{.name = "B1",
                    .max_mw = 20,
                    .kind = UnitKind::battery,
                    .control = UnitControl::relief,
                    .energy_mwh = 10}};
    scenario.events.front().unit = UnitId{1};
    scenario.plant.output_mw = {0};
    scenario.plant.idle_units = {UnitId{0}};
    record.breakers.resize(2);
    record.log.resize(2);
    add_relief(40.3, 20);
  }

  void add_relief(double time_s, double mw, double energy_mwh = 5) {
    record.unit_commands.push_back({time_s, UnitId{0}, false, mw, mw, energy_mwh});
  }
};

TEST_F(BatteryVerdict, CountsDeliveredReliefApartFromShedLoad) {
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  EXPECT_THAT(format_verdict(judge_run(scenario, record)),
              testing::HasSubstr("relief time 300 ms\n"
                                 "  shed    20.0 MW on 2 feeders, 50.0% of the deficit\n"
                                 "  battery 20.0 MW\n"));
  record.unit_commands.back().delivered_mw = 15.9;
  EXPECT_EQ(list_violation_kinds(), (Kinds{"under_shed", "battery_unused"}));
}

TEST_F(BatteryVerdict, RefusesFeederBesideBatteryThatCoversIt) {
  add_opening(2, 40.22);
  EXPECT_EQ(list_violation_kinds(), Kinds{"over_shed"});
  add_relief(41, 10);
  EXPECT_EQ(list_violation_kinds(), Kinds{"battery_unused"});
  scenario.events.push_back({.at_s = 41, .type = EventType::control_fault});
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(BatteryVerdict, AllowsUnusedHeadroomOnlyForLoadDropAfterFirstOpening) {
  add_relief(41, 10);
  add_load_step(40.5, -10);
  EXPECT_EQ(list_violation_kinds(), Kinds{});
  scenario.events.pop_back();
  add_load_step(39.5, -10);
  EXPECT_EQ(list_violation_kinds(), Kinds{"battery_unused"});
}

TEST_F(BatteryVerdict, AllowsLateOpeningOnlyForEmptyingBattery) {
  add_relief(57, 20);
  add_relief(60, 10);
  add_opening(2, 60.1);
  EXPECT_EQ(list_violation_kinds(), Kinds{false_opening_kind});
  record.unit_commands.back().energy_mwh = 0.3;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(BatteryVerdict, AllowsLateOpeningForAFailedBatteryButNotForItsMeter) {
  add_relief(57, 20);
  add_relief(60, 10);
  add_opening(2, 60.1);
  scenario.events.push_back({.at_s = 59, .type = EventType::meter_fault});
  EXPECT_EQ(list_violation_kinds(), Kinds{false_opening_kind});
  scenario.events.back().type = EventType::control_fault;
  EXPECT_EQ(list_violation_kinds(), Kinds{});
}

TEST_F(BatteryVerdict, RefusesCommandWithNoLoss) {
  record.unit_commands.insert(record.unit_commands.begin(), {20, UnitId{0}, false, 1, 0, 5});
  EXPECT_EQ(list_violation_kinds(), Kinds{"false_command"});
}

}  // namespace
}  // namespace zomara

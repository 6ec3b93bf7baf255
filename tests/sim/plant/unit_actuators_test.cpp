#include "sim/plant/plant_fixture.hpp"
#include "support/battery_grid.hpp"

namespace zomara {
namespace {

class UnitCommandTest : public PlantFixture {
 protected:
  static constexpr UnitId generator{6};
  static constexpr UnitId battery{14};

  UnitCommandTest() {
    armed_grid.units[to_index(generator)].control = UnitControl::trip;
    settings.output_mw = armed_grid.dispatches[0].output_mw;
    settings.idle_units = armed_grid.dispatches[0].idle_units;
  }

  /// Repeats `command` at every sample for `duration`.
  static void repeat_command(Plant& plant, UnitCommand command, Duration duration) {
    for (const GridTime end = plant.get_time() + duration; plant.get_time() < end;) {
      command.expiry = plant.get_time() + unit_command_lifetime;
      plant.command_unit(plant.get_time(), command);
      plant.advance_sample();
    }
  }

  static const UnitSample& get_sample(const Plant& plant, UnitId unit) {
    return plant.get_unit_samples()[to_index(unit)];
  }

  Grid armed_grid = load_battery_grid();
};

TEST_F(UnitCommandTest, BatteryKeepsOnlyTheHeldOffsetAndSpendsEnergy) {
  Plant plant(armed_grid, settings, start_time);
  repeat_command(plant, {battery, false, 12, 6}, 1s);
  EXPECT_NEAR(get_sample(plant, battery).output_mw, 12, 1);
  EXPECT_NEAR(get_sample(plant, battery).energy_mwh, 12.5 - 12 * 0.83 / 3600, 3e-4);
  advance_until(plant, 3200ms);
  EXPECT_NEAR(get_sample(plant, battery).offset_mw, 6, 0.01);
}

TEST_F(UnitCommandTest, EmptyBatteryTrips) {
  settings.state_of_charge = 1e-4;
  Plant plant(armed_grid, settings, start_time);
  repeat_command(plant, {battery, false, 25, 25}, 1s);
  ASSERT_EQ(plant.get_record().losses.size(), 1);
  EXPECT_EQ(plant.get_record().losses[0].source, "B01");
}

TEST_F(UnitCommandTest, TripNeedsArmingAndOverFrequency) {
  Plant plant(armed_grid, settings, start_time);
  plant.schedule_event(start_time, LoadStep{BusId{3}, 5});
  advance_until(plant, 500ms);
  repeat_command(plant, {generator, true, -10, -10}, 200ms);
  EXPECT_TRUE(plant.get_record().unit_commands.empty());
  plant.schedule_event(plant.get_time(), LoadStep{BusId{3}, -60});
  advance_until(plant, 1200ms);
  repeat_command(plant, {UnitId{0}, true}, 200ms);
  repeat_command(plant, {battery, true}, 200ms);
  EXPECT_TRUE(plant.get_record().losses.empty());
  repeat_command(plant, {generator, true}, 200ms);
  ASSERT_EQ(plant.get_record().losses.size(), 1);
  EXPECT_TRUE(plant.get_record().unit_commands.at(0).is_trip);
  EXPECT_TRUE(get_sample(plant, generator).has_trip_command);
}

TEST(UnitCommandLatch, IgnoresExpiredCommandAndWrongDirection) {
  const GridTime now{100s};
  UnitCommandLatch latch({.max_mw = 40, .control = UnitControl::runback}, 50);
  latch.add_command(now, {{}, false, -10, -10, now - 1ms}, 50.5);
  latch.add_command(now, {{}, true, 10, 10, now + 100ms}, 50.5);
  EXPECT_EQ(latch.get_offset_mw(now), 0);
  EXPECT_FALSE(latch.is_tripping(now));
  latch.add_command(now, {{}, false, -10, -10, now + 100ms}, 50.5);
  latch.add_command(now, {{}, false, -20, -20, now + 100ms}, 49.9);
  EXPECT_EQ(latch.get_offset_mw(now), -10);
  EXPECT_NEAR(latch.get_offset_mw(now + offset_hold_time + offset_fade_time / 2), -5, 1e-9);
  EXPECT_EQ(latch.get_offset_mw(now + 2 * offset_fade_time), 0);
}

}  // namespace
}  // namespace zomara

#include <gmock/gmock.h>

#include "sim/plant/plant_fixture.hpp"

namespace zomara {
namespace {

constexpr std::size_t first_tie_line = 7;
constexpr std::size_t second_tie_line = 21;
constexpr std::size_t radial_line = 32;
constexpr BusId radial_bus{33};

class IslandsTest : public PlantFixture {
 protected:
  static void schedule_split(Plant& plant, Duration elapsed) {
    plant.schedule_event(start_time + elapsed, LineSwitching{first_tie_line});
    plant.schedule_event(start_time + elapsed, LineSwitching{second_tie_line});
  }

  const Sample& get_sample(const Plant& plant, BusId bus) const {
    return plant
        .get_samples()[std::ranges::find(grid.feeders, bus, &Feeder::bus) - grid.feeders.begin()];
  }
};

TEST_F(IslandsTest, ShortCircuitAndLineTripThatSplitNothingRecordNoIsland) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time + 103ms, ShortCircuit{{BusId{7}}, 0.1});
  plant.schedule_event(start_time + 203ms, LineSwitching{6});
  advance_until(plant, 200ms);
  EXPECT_LT(get_sample(plant, BusId{7}).voltage_pu, 0.01);
  advance_until(plant, 10s);
  EXPECT_NEAR(get_sample(plant, BusId{7}).voltage_pu, 1, 0.02);
  EXPECT_THAT(plant.get_record().islands, testing::IsEmpty());
  EXPECT_THAT(plant.get_record().island_frequency, testing::IsEmpty());
  EXPECT_THAT(plant.get_record().losses, testing::IsEmpty());
}

TEST_F(IslandsTest, SplitRecordsTheImportsFromBeforeTheFault) {
  settings.output_mw = grid.dispatches[2].output_mw;
  Plant plant(grid, settings, start_time);
  schedule_split(plant, 203ms);
  advance_until(plant, 1s);
  Plant faulted(grid, settings, start_time);
  faulted.schedule_event(start_time + 103ms, ShortCircuit{{BusId{7}}, 0.1});
  schedule_split(faulted, 203ms);
  advance_until(faulted, 1s);

  const std::vector<IslandRecord>& islands = plant.get_record().islands;
  ASSERT_EQ(islands.size(), 2);
  EXPECT_EQ(islands[1].time, start_time + 203ms);
  EXPECT_EQ(islands[0].buses.size() + islands[1].buses.size(), grid.buses.size());
  EXPECT_GT(islands[1].import_mw, 30);
  EXPECT_NEAR(islands[1].import_mw, islands[1].imbalance_mw, 0.01);
  EXPECT_NEAR(islands[0].import_mw, -islands[1].import_mw, 1);
  EXPECT_NEAR(faulted.get_record().islands.at(1).import_mw, islands[1].import_mw, 0.01);
  const auto last_rows = plant.get_record().island_frequency.rbegin();
  EXPECT_LT(last_rows[0].frequency.max_hz, 49.5);
  EXPECT_GT(last_rows[1].frequency.min_hz, 50.3);
}

TEST_F(IslandsTest, IslandWithNoMachineIsDeadWhileTheOtherRuns) {
  settings.output_mw = grid.dispatches[2].output_mw;
  Plant plant(grid, settings, start_time);
  // S38 to S40 have no unit at night, so they are dead at once.
  for (const std::size_t line : {42, 43, 44}) {
    plant.schedule_event(start_time + 100ms, LineSwitching{line});
  }
  advance_until(plant, 1s);
  EXPECT_FALSE(plant.get_record().islands.at(1).is_energized);
  EXPECT_EQ(get_sample(plant, BusId{38}).voltage_pu, 0);
  EXPECT_EQ(plant.get_record().island_frequency.back().frequency.max_hz, 0);
  EXPECT_GT(plant.get_record().frequency.back().min_hz, 50);
}

TEST_F(IslandsTest, SecondaryControlRestoresEachIsland) {
  Plant plant(grid, settings, start_time);
  schedule_split(plant, 100ms);
  advance_until(plant, 11s);
  const auto get_error_hz = [&](std::size_t island) {
    return std::abs(
        plant.get_record().island_frequency.end()[static_cast<int>(island) - 2].frequency.coi_hz -
        50);
  };
  const std::array initial_errors_hz = {get_error_hz(0), get_error_hz(1)};
  advance_until(plant, 100s);
  EXPECT_LT(get_error_hz(0), 0.2 * initial_errors_hz[0]);
  EXPECT_LT(get_error_hz(1), 0.2 * initial_errors_hz[1]);
}

TEST_F(IslandsTest, ClosingReenergizesAndTelemetryFollowsOneSecondLate) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time + 500ms, LineSwitching{radial_line});
  plant.schedule_event(start_time + 2500ms, LineSwitching{radial_line, false});
  std::vector<int> open_counts;
  while (plant.get_time() < start_time + 5s) {
    plant.advance_sample();
    if (const auto& telemetry = plant.get_telemetry()) {
      open_counts.push_back(telemetry->open_lines_size());
    }
  }
  EXPECT_THAT(open_counts, testing::ElementsAre(0, 0, 1, 1, 0));
  EXPECT_NEAR(get_sample(plant, radial_bus).voltage_pu, 1, 0.05);
  EXPECT_NEAR(get_sample(plant, radial_bus).frequency_hz, get_sample(plant, BusId{34}).frequency_hz,
              0.01);
  ASSERT_EQ(plant.get_record().islands.size(), 3);
  EXPECT_EQ(plant.get_record().islands[2].buses.size(), grid.buses.size());
}

}  // namespace
}  // namespace zomara

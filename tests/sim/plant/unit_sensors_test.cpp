#include "sim/plant/plant_fixture.hpp"

namespace zomara {
namespace {

class UnitSensorsTest : public PlantFixture {
 protected:
  /// The first unit's sample at `elapsed` after `event`.
  UnitSample measure_after(const PlantEvent& event, Duration elapsed) const {
    Plant plant(grid, settings, start_time);
    plant.schedule_event(start_time + 1s - elapsed, event);
    advance_until(plant, 1s);
    return plant.get_unit_samples()[0];
  }

  double get_ratio(const UnitSample& sample) const {
    return sample.output_mw / settings.output_mw[0];
  }

  static constexpr double tolerance = 0.02;  ///< The gain error and three deviations of noise.
  const UnitTrip trip{UnitId{0}};
};

TEST_F(UnitSensorsTest, SteadyOutputHasNoiseAndFixedGainError) {
  Plant plant(grid, settings, start_time);
  EXPECT_EQ(plant.get_unit_samples()[0].status, UnitStatus::missing);
  constexpr int sample_count = 500;
  double sum = 0;
  double square_sum = 0;
  for (int index = 0; index < sample_count; ++index) {
    advance_until(plant, 60ms + index * sample_period);
    const double error = get_ratio(plant.get_unit_samples()[0]) - 1;
    sum += error;
    square_sum += error * error;
  }
  const double mean = sum / sample_count;
  EXPECT_NEAR(mean, 0, 0.0057);
  EXPECT_NEAR(std::sqrt(square_sum / sample_count - mean * mean), 0.005, 0.0005);
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    const UnitSample& sample = plant.get_unit_samples()[unit];
    const double expected_mw = settings.output_mw[unit];
    EXPECT_EQ(sample.status, expected_mw > 0 ? UnitStatus::online : UnitStatus::offline);
    EXPECT_NEAR(sample.output_mw, expected_mw, 1.5 * tolerance * expected_mw);
  }
}

TEST_F(UnitSensorsTest, TripOpensStatusAtOnceAndPowerFollowsFilter) {
  EXPECT_EQ(measure_after(trip, 3ms).status, UnitStatus::offline);
  EXPECT_NEAR(get_ratio(measure_after(trip, 20ms)), 0.5, tolerance);
  EXPECT_NEAR(get_ratio(measure_after(trip, 41ms)), 0, 1e-9);
}

TEST_F(UnitSensorsTest, SampleDelayAppliesToStatusAndPower) {
  settings.sample_delay_ms = 33;
  EXPECT_EQ(measure_after(trip, 30ms).status, UnitStatus::online);
  EXPECT_EQ(measure_after(trip, 36ms).status, UnitStatus::offline);
  EXPECT_NEAR(get_ratio(measure_after(trip, 53ms)), 0.5, tolerance);
}

TEST_F(UnitSensorsTest, OtherUnitsPickUpLossBeforeGovernorsAct) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time + 1s, trip);
  advance_until(plant, 1060ms);
  double increase_mw = 0;
  for (std::size_t unit = 1; unit < grid.units.size(); ++unit) {
    increase_mw += plant.get_unit_samples()[unit].output_mw - settings.output_mw[unit];
  }
  // Voltage relief hides at most two thirds.
  EXPECT_GT(increase_mw, settings.output_mw[0] / 3);
  EXPECT_LT(increase_mw, settings.output_mw[0]);
}

TEST_F(UnitSensorsTest, SagScalesAndRotatesPower) {
  const BusId bus = grid.units[0].bus;
  const UnitSample steady = measure_after(VoltageSag{bus, 1, 0, 0.1}, 60ms);
  const UnitSample sample = measure_after(VoltageSag{bus, 0.5, 90, 0.1}, 60ms);
  EXPECT_EQ(sample.status, UnitStatus::online);
  EXPECT_NEAR(sample.output_mvar / steady.output_mw, 0.5, tolerance);
  EXPECT_NEAR(sample.output_mw / steady.output_mvar, -0.5, tolerance);
  EXPECT_EQ(measure_after(SupplyInterruption{bus, 0, 0.5}, 60ms).status, UnitStatus::online);
  EXPECT_EQ(measure_after(SupplyInterruption{bus, 0, 0.5}, 60ms).output_mw, 0);
}

TEST_F(UnitSensorsTest, MeterFaultsChangeOnlyTheirMeterAndEnd) {
  const auto measure_fault = [&](MeterState state, Duration elapsed) {
    return measure_after(MeterFault{UnitId{0}, state, 1.5, 0.1}, elapsed);
  };
  EXPECT_EQ(measure_fault(MeterState::silent, 50ms).status, UnitStatus::missing);
  EXPECT_EQ(measure_fault(MeterState::false_trip, 50ms).status, UnitStatus::offline);
  EXPECT_EQ(measure_fault(MeterState::false_trip, 50ms).output_mw, 0);
  EXPECT_NEAR(get_ratio(measure_fault(MeterState::gain, 50ms)), 1.5, 1.5 * tolerance);
  EXPECT_NEAR(get_ratio(measure_fault(MeterState::false_trip, 110ms)), 1, tolerance);
  EXPECT_NEAR(get_ratio(measure_after(MeterFault{UnitId{1}, MeterState::silent, 0, 1}, 50ms)), 1,
              tolerance);
}

TEST_F(UnitSensorsTest, FrozenMeterHidesTrip) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time + 110ms, MeterFault{UnitId{0}, MeterState::frozen, 0, 1});
  plant.schedule_event(start_time + 200ms, trip);
  advance_until(plant, 100ms);
  const UnitSample expected = plant.get_unit_samples()[0];
  advance_until(plant, 300ms);
  EXPECT_EQ(plant.get_unit_samples()[0].status, UnitStatus::online);
  EXPECT_EQ(plant.get_unit_samples()[0].output_mw, expected.output_mw);
}

}  // namespace
}  // namespace zomara

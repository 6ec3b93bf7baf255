#include "sim/plant/built_in_dynamics.hpp"
#include "sim/plant/plant_fixture.hpp"
#include "support/inverter_grid.hpp"
#include "support/lattice_grid.hpp"

namespace zomara {
namespace {

class PlantTest : public PlantFixture {
 protected:
  static BreakerCommand make_command(std::size_t feeder, BreakerOperation operation,
                                     std::uint32_t operation_count) {
    return {to_id<FeederId>(feeder), operation,       TripMode::adaptive,
            TableVersion{7},         operation_count, start_time + 10s};
  }

  static double get_frequency_hz(const Plant& plant) {
    return plant.get_record().frequency.back().coi_hz;
  }
};

TEST_F(PlantTest, SourceOfGenerationLossProducesFromTheStart) {
  const double base_mw = Plant(grid, settings, start_time).get_feeder_mw(FeederId{0});
  settings.source_mw = {0, 0, 0, 0, 0, 78};
  Plant plant(grid, settings, start_time);
  advance_until(plant, 2s);
  EXPECT_NEAR(plant.get_feeder_mw(FeederId{0}) / base_mw, 1.1, 0.015);
  EXPECT_NEAR(get_frequency_hz(plant), 50, 1e-6);
}

TEST_F(PlantTest, StartsWithVoltageNextToCornerOfMvarSchedule) {
  const PlantSettings night{.seed = 70'000'134, .output_mw = grid.dispatches[2].output_mw};
  Plant plant(grid, night, start_time);
  advance_until(plant, 100ms);
  EXPECT_NEAR(get_frequency_hz(plant), 50, 0.001);
}

TEST_F(PlantTest, ResumesInSteadyStateWithOpenBreakers) {
  const double base_mw = Plant(grid, settings, start_time).get_feeder_mw(FeederId{1});
  std::vector<BreakerState> breakers(grid.feeders.size());
  for (std::size_t feeder = 0; feeder < breakers.size(); feeder += 5) {
    breakers[feeder] = {1, true};
  }
  Plant plant(grid, settings, start_time, breakers);
  advance_until(plant, 2s);
  EXPECT_NEAR(plant.get_feeder_mw(FeederId{1}) / base_mw, 1, 0.02);
  EXPECT_NEAR(get_frequency_hz(plant), 50, 1e-6);
}

TEST_F(PlantTest, BreakerOpensOnceAfterItsTravelTime) {
  Plant plant(grid, settings, start_time);
  plant.command_breaker(start_time + 3ms, make_command(2, BreakerOperation::open, 0));
  plant.command_breaker(start_time + 9ms, make_command(2, BreakerOperation::open, 0));
  advance_until(plant, 200ms);
  ASSERT_EQ(plant.get_record().breakers.size(), 1);
  const BreakerRecord& opening = plant.get_record().breakers[0];
  EXPECT_EQ(opening.command_time, start_time + 3ms);
  EXPECT_NEAR(to_seconds(opening.time - opening.command_time), 0.065, 0.015);
  EXPECT_NEAR(opening.mw, 2.14 * 0.9887, 1e-3);  // Line losses are 1.13% of generation.
  EXPECT_EQ(opening.table_version, TableVersion{7});
  EXPECT_EQ(plant.get_samples()[0].breakers[2], (BreakerState{1, true}));
  EXPECT_EQ(plant.get_samples()[2].load_mw, 0);
}

TEST_F(PlantTest, BreakersOfALargeGridShareStepsAndKeepTheirOwnTimes) {
  static std::size_t step_count;
  struct CountingDynamics : BuiltInDynamics {
    using BuiltInDynamics::BuiltInDynamics;
    const DynamicsOutputs& step_until(double until_s, const DynamicsInputs& inputs) override {
      ++step_count;
      return BuiltInDynamics::step_until(until_s, inputs);
    }
  };
  const Grid large_grid = make_lattice_grid(21);
  PlantSettings large_settings{.output_mw = large_grid.dispatches.front().output_mw};
  large_settings.make_dynamics = [&] { return std::make_unique<CountingDynamics>(large_settings); };
  Plant plant(large_grid, large_settings, start_time);
  step_count = 0;
  constexpr std::size_t command_count = 150;
  for (std::size_t feeder = 0; feeder < command_count; ++feeder) {
    plant.command_breaker(start_time + 100us * feeder,
                          make_command(feeder, BreakerOperation::open, 0));
  }
  advance_until(plant, 100ms);
  EXPECT_LE(step_count, 100ms / 1250us);
  ASSERT_EQ(plant.get_record().breakers.size(), command_count);
  for (const auto& row : plant.get_record().breakers) {
    EXPECT_EQ(row.command_time, start_time + 100us * to_index(row.feeder));
    EXPECT_GE(row.time - row.command_time, 50ms);
    EXPECT_LE(row.time - row.command_time, 80ms);
  }
}

TEST_F(PlantTest, BreakerIgnoresCommandWhenStuckExpiredOrForAnotherCount) {
  std::vector<BreakerState> breakers(grid.feeders.size());
  breakers[2] = {2, true};
  Plant plant(grid, settings, start_time, breakers);
  plant.schedule_event(start_time, BreakerStuck{{FeederId{0}}});
  plant.command_breaker(start_time + 1ms, make_command(0, BreakerOperation::open, 0));
  plant.command_breaker(start_time + 11s, make_command(1, BreakerOperation::open, 0));
  plant.command_breaker(start_time + 1ms, make_command(2, BreakerOperation::close, 1));
  advance_until(plant, 12s);
  EXPECT_TRUE(plant.get_record().breakers.empty());
}

TEST_F(PlantTest, DispatchFollowsLoadRampAndUnitStart) {
  settings.output_mw = grid.dispatches[1].output_mw;
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time, LoadRamp{grid.substations[0].feeders, 2, 5});
  plant.schedule_event(start_time + 1s, UnitStart{UnitId{5}, 40, 5});
  advance_until(plant, 8s);
  for (const FrequencyRecord& row : plant.get_record().frequency) {
    ASSERT_NEAR(row.coi_hz, 50, 0.02);
  }
  plant.schedule_event(plant.get_time(), UnitTrip{UnitId{5}});
  plant.advance_sample();
  EXPECT_NEAR(plant.get_record().losses.at(0).mw, 40, 0.2);
}

TEST_F(PlantTest, SecondaryControlIsFrozenThenRemovesTheError) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time, GenerationLoss{BusId{3}, 20});
  advance_until(plant, 10s);
  EXPECT_LT(get_frequency_hz(plant), 49.95);
  advance_until(plant, 240s);
  EXPECT_NEAR(get_frequency_hz(plant), 50, 0.002);
}

TEST_F(PlantTest, TelemetryIsOneSecondLate) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time + 500ms, UnitTrip{UnitId{13}});
  std::vector<bool> readings;
  while (plant.get_time() < start_time + 3s) {
    plant.advance_sample();
    if (const auto& telemetry = plant.get_telemetry()) {
      EXPECT_EQ(to_grid_time(telemetry->measured_ns()), plant.get_time() - 1s);
      readings.push_back(telemetry->is_online(13));
    }
  }
  EXPECT_EQ(readings, (std::vector{true, true, false}));
}

TEST_F(PlantTest, GridCollapsesWithoutShedding) {
  Plant plant(grid, settings, start_time);
  plant.schedule_event(start_time, UnitTrip{UnitId{0}});
  advance_until(plant, 10s);
  EXPECT_EQ(plant.get_record().losses.size(), grid.units.size());
  EXPECT_EQ(get_frequency_hz(plant), 0);
  EXPECT_EQ(plant.get_samples()[0].voltage_pu, 0);
}

TEST_F(PlantTest, CondenserAndChargingBatterySupportTheGridThroughTrip) {
  constexpr std::size_t tripped_unit = 1;
  constexpr std::size_t condenser = 4;
  constexpr std::size_t battery = 7;
  Grid mixed_grid = grid;
  mixed_grid.units[battery] = make_inverter_grid().units[battery];
  mixed_grid.units[condenser].kind = UnitKind::condenser;
  mixed_grid.units[condenser].max_mw = mixed_grid.units[condenser].primary_response_mw = 0;
  settings.output_mw[condenser] = 0;
  settings.output_mw[battery] = -20;

  struct TripResult {
    double fall_hz = 0;             ///< After 300 ms, before any breaker opens.
    wire::UnitTelemetry telemetry;  ///< Measured 1 s after the trip.
  };
  const auto simulate_trip = [&] {
    Plant plant(mixed_grid, settings, start_time);
    plant.schedule_event(start_time + 1s, UnitTrip{to_id<UnitId>(tripped_unit)});
    advance_until(plant, 980ms);
    EXPECT_NEAR(get_frequency_hz(plant), 50, 1e-5);
    advance_until(plant, 1300ms);
    TripResult result{50 - get_frequency_hz(plant)};
    double shed_mw = 0;
    for (std::size_t feeder = 0; shed_mw < 0.95 * settings.output_mw[tripped_unit]; feeder += 5) {
      plant.command_breaker(plant.get_time(), make_command(feeder, BreakerOperation::open, 0));
      shed_mw += plant.get_feeder_mw(to_id<FeederId>(feeder));
    }
    advance_until(plant, 2500ms);
    while (!plant.get_telemetry()) {
      plant.advance_sample();
    }
    result.telemetry = *plant.get_telemetry();
    advance_until(plant, 60s);
    EXPECT_NEAR(get_frequency_hz(plant), 50, 0.05);
    EXPECT_EQ(plant.get_record().losses.size(), 1);
    return result;
  };
  const TripResult without_condenser = simulate_trip();
  settings.idle_units = {to_id<UnitId>(condenser)};
  const TripResult result = simulate_trip();

  // The condenser adds 317 MW s to about 2,780 MW s of machines and motors.
  EXPECT_NEAR(result.fall_hz / without_condenser.fall_hz, 0.9, 0.05);
  EXPECT_TRUE(result.telemetry.is_online(condenser));
  EXPECT_EQ(result.telemetry.output_mw(condenser), 0);
  // The battery's droop is 16 MW for each Hz, so it still charges, at a lower rate.
  EXPECT_NEAR(result.telemetry.output_mw(battery), -20 + 16 * result.fall_hz, 1.5);
}

TEST_F(PlantTest, SensorNoiseHasTheStatedStandardDeviation) {
  settings.frequency_noise_hz = 0.003;
  settings.has_load_noise = true;
  const Plant plant(grid, settings, start_time);
  double frequency_variance = 0;
  double load_variance = 0;
  for (std::size_t feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    const Sample& sample = plant.get_samples()[feeder];
    frequency_variance += std::pow(sample.frequency_hz - 50, 2) / 460;
    load_variance +=
        std::pow(sample.load_mw / plant.get_feeder_mw(to_id<FeederId>(feeder)) - 1, 2) / 460;
  }
  EXPECT_NEAR(std::sqrt(frequency_variance), 0.003, 0.0003);
  EXPECT_NEAR(std::sqrt(load_variance), 0.01, 0.001);
}

}  // namespace
}  // namespace zomara

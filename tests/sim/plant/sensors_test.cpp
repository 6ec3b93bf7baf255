#include "common/core/missing_sample.hpp"
#include "sim/plant/plant_fixture.hpp"

namespace zomara {
namespace {

class SensorsTest : public PlantFixture {
 protected:
  /// The first feeder's sample at `elapsed` after `event`.
  Sample measure_after(const PlantEvent& event, Duration elapsed) const {
    Plant plant(grid, settings, start_time);
    plant.schedule_event(start_time + 1s - elapsed, event);
    advance_until(plant, 1s);
    EXPECT_NEAR(plant.get_record().frequency.back().min_hz, 50, 1e-6);
    Sample sample = plant.get_samples()[0];
    sample.breakers = {};
    return sample;
  }

  const VoltageSag sag{BusId{0}, 0.6, 0, 0.1};
};

TEST_F(SensorsTest, VoltageStepFollowsTriangularWeightsOverTwoCycles) {
  EXPECT_NEAR(measure_after(sag, 10ms).voltage_pu, 1 - 0.4 / 8, 1e-6);
  EXPECT_NEAR(measure_after(sag, 20ms).voltage_pu, 0.8, 1e-6);
  EXPECT_NEAR(measure_after(sag, 40ms).voltage_pu, 0.6, 1e-6);
  EXPECT_NEAR(measure_after(sag, 132ms).voltage_pu, 1 - 0.4 * 0.08, 1e-6);
}

TEST_F(SensorsTest, SettingsChangeWindowAndDelay) {
  settings.filter_cycles = 4;
  settings.sample_delay_ms = 33;
  EXPECT_NEAR(measure_after(sag, 33ms).voltage_pu, 1, 1e-6);
  EXPECT_NEAR(measure_after(sag, 73ms).voltage_pu, 0.8, 1e-6);
}

TEST_F(SensorsTest, PhaseJumpAppearsAsFrequency) {
  const VoltageSag jump{BusId{0}, 1, -14.4, 0.1};
  EXPECT_NEAR(measure_after(jump, 20ms).frequency_hz, 49, 1e-6);
  EXPECT_NEAR(measure_after(jump, 60ms).frequency_hz, 50, 1e-6);
  EXPECT_NEAR(measure_after(jump, 140ms).frequency_hz, 51, 1e-6);
  settings.frequency_resolution_hz = 0.3;
  EXPECT_NEAR(measure_after(jump, 20ms).frequency_hz, 48.9, 1e-9);
}

TEST_F(SensorsTest, InterruptedSupplyDecaysAndReturns) {
  const SupplyInterruption interruption{BusId{0}, 5, 0.5};
  const Sample sample = measure_after(interruption, 220ms);
  // Voltage is 20 ms late, and frequency 30 ms.
  EXPECT_NEAR(sample.voltage_pu, std::exp(-1), 0.001);
  EXPECT_NEAR(sample.frequency_hz, 50 - 5 * 0.19, 0.005);
  EXPECT_NEAR(measure_after(interruption, 560ms).frequency_hz, 50, 1e-6);
}

TEST_F(SensorsTest, InterruptionWithoutDecayReadsZeroAtOnce) {
  const Sample sample = measure_after(SupplyInterruption{BusId{0}, 0, 0.5}, 3ms);
  EXPECT_EQ(sample.voltage_pu, 0);
  EXPECT_EQ(sample.frequency_hz, 0);
  EXPECT_EQ(sample.load_mw, 0);
}

TEST_F(SensorsTest, LocalSwitchingStepsAboutOnceAMinuteAndStaysBounded) {
  settings.has_voltage_errors = true;
  Plant plant(grid, settings, start_time);
  int step_count = 0;
  for (Duration elapsed = 1s; elapsed <= 300s; elapsed += 1s) {
    const std::vector<Sample> previous = plant.get_samples();
    advance_until(plant, elapsed);
    for (const Substation& substation : grid.substations) {
      const std::size_t feeder = to_index(substation.feeders.front());
      const double voltage_pu = plant.get_samples()[feeder].voltage_pu;
      ASSERT_NEAR(voltage_pu, 1, 0.0303);
      step_count += std::abs(voltage_pu - previous[feeder].voltage_pu) > 1e-6 ? 1 : 0;
    }
  }
  EXPECT_NEAR(step_count, 5 * 40, 45);
}

TEST_F(SensorsTest, DelayedRecoveryDecaysAfterTheFaultClears) {
  const Sample sample = measure_after(VoltageSag{BusId{0}, 0.5, -18, 0.1, 0.8}, 920ms);
  EXPECT_NEAR(sample.voltage_pu, 1 - 0.4 * 0.5 * std::exp(-1), 0.001);
  EXPECT_NEAR(sample.frequency_hz, 50 + 0.4 * 18 / 360 / 0.8 * std::exp(-1), 0.0005);
}

TEST_F(SensorsTest, ForcedOscillationHasItsAmplitudeAndPeriod) {
  const ForcedOscillation oscillation{BusId{0}, 0.05, 0.3, 10};
  EXPECT_NEAR(measure_after(oscillation, 630ms).frequency_hz, 50.05, 0.002);
  EXPECT_NEAR(measure_after(oscillation, 780ms).frequency_hz, 49.95, 0.002);
}

TEST_F(SensorsTest, DetectableFaultsReplaceTheReadings) {
  const auto measure_fault = [&](SensorState state) {
    return measure_after(SensorFault{grid.substations[0].feeders, state, -10}, 100ms);
  };
  EXPECT_EQ(measure_fault(SensorState::fuse_failure).frequency_hz, 40);
  EXPECT_LT(measure_fault(SensorState::fuse_failure).voltage_pu, 0.01);
  EXPECT_EQ(measure_fault(SensorState::zeros).frequency_hz, 0);
  EXPECT_TRUE(std::isnan(measure_fault(SensorState::nan).voltage_pu));
  EXPECT_EQ(measure_fault(SensorState::missing).frequency_hz, missing_sample_hz);
}

}  // namespace
}  // namespace zomara

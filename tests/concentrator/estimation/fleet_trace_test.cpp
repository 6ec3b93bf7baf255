#include "concentrator/estimation/fleet_trace.hpp"

#include <numbers>

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

/// Returns the trace of a grid at nominal frequency, in which three buses read `deviation_hz` at
/// `voltage_pu` for `sample_count` samples.
FleetTrace record_low_readings(const Grid& grid, double voltage_pu, float deviation_hz,
                               SampleIndex sample_count) {
  FleetTrace trace(grid, SystemOptions());
  trace.set_weights(wire::GridModel(), std::vector<bool>(grid.units.size(), true));
  for (SampleIndex index = 50'000; index < 50'000 + sample_count; ++index) {
    BusFrame frame{index, std::vector<float>(grid.buses.size(), 0),
                   std::vector<float>(grid.buses.size(), 1)};
    std::fill_n(frame.deviations_hz.begin(), 3, deviation_hz);
    std::fill_n(frame.voltages_pu.begin(), 3, voltage_pu);
    EXPECT_TRUE(trace.add_frame(frame));
  }
  return trace;
}

TEST(FleetTrace, IgnoresTheFrequencyOfBusesBelowTheUndervoltageSetting) {
  const Grid grid = load_grid();
  const double setting_pu = SystemOptions().undervoltage_pu;
  // Neither the brief deviation nor the small one is an outlier.
  for (const auto& [deviation_hz, sample_count] : {std::pair(-2.0F, 5), std::pair(-0.02F, 20)}) {
    const auto get_lowest_hz = [&, hz = deviation_hz, count = sample_count](double voltage_pu) {
      return record_low_readings(grid, voltage_pu, hz, count).get_lowest_deviation_hz();
    };
    EXPECT_EQ(get_lowest_hz(setting_pu - 0.01), 0);
    EXPECT_EQ(get_lowest_hz(setting_pu + 0.01), deviation_hz);
  }
}

TEST(FleetTrace, KeepsTheAnglesWhileEveryBusIsBelowTheUndervoltageSetting) {
  const Grid grid = load_grid();
  FleetTrace trace = record_low_readings(grid, 1, 0, 10);
  const SampleIndex before = trace.get_means().get_newest_index();
  for (int age = 1; age <= 10; ++age) {
    const bool is_in_fault = age <= 5;
    BusFrame frame{before + age, std::vector<float>(grid.buses.size(), 0),
                   std::vector<float>(grid.buses.size(), is_in_fault ? 0.5 : 1)};
    frame.deviations_hz[4] = is_in_fault ? -0.02 : 0;
    EXPECT_TRUE(trace.add_frame(frame));
  }
  const std::vector<float>& angles_rad = trace.find_frame(before + 10)->angles_rad;
  EXPECT_NEAR(angles_rad[4] - angles_rad[5],
              2 * std::numbers::pi * -0.02 * to_seconds(5 * sample_period), 1e-6);
  EXPECT_EQ(trace.find_frame(before + 5)->phasors.voltages_pu[4], 0.5);
}

TEST(FleetTrace, IgnoresBusesThatContradictASteadyGridAtAnyVoltage) {
  const Grid grid = load_grid();
  for (const double voltage_pu : {0.6, 0.71, 1.0}) {
    EXPECT_EQ(record_low_readings(grid, voltage_pu, -2, 20).get_lowest_deviation_hz(), 0);
  }
}

}  // namespace
}  // namespace zomara

#include "concentrator/incident/fleet_trace.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

/// Returns the trace of a grid at nominal frequency, in which three buses read 2 Hz less at
/// `voltage_pu`, too briefly to be excluded as outliers.
FleetTrace record_low_readings(const Grid& grid, double voltage_pu) {
  FleetTrace trace(grid, SystemOptions());
  trace.set_weights(wire::GridModel(), std::vector<bool>(grid.units.size(), true));
  for (SampleIndex index = 50'000; index < 50'005; ++index) {
    BusFrame frame{index, std::vector<float>(grid.buses.size(), 0),
                   std::vector<float>(grid.buses.size(), 1)};
    std::fill_n(frame.deviations_hz.begin(), 3, -2);
    std::fill_n(frame.voltages_pu.begin(), 3, voltage_pu);
    EXPECT_TRUE(trace.add_frame(frame));
  }
  return trace;
}

TEST(FleetTrace, IgnoresTheFrequencyOfBusesBelowTheUndervoltageSetting) {
  const Grid grid = load_grid();
  const double setting_pu = SystemOptions().undervoltage_pu;
  EXPECT_EQ(record_low_readings(grid, setting_pu - 0.01).get_lowest_deviation_hz(), 0);
  EXPECT_EQ(record_low_readings(grid, setting_pu + 0.01).get_lowest_deviation_hz(), -2);
}

}  // namespace
}  // namespace zomara

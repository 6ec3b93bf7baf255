#include "model/ac/common_parameters.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(CommonParameters, ChangeOnlyValuesThatTheFilesOmit) {
  Grid grid = load_grid();
  grid.buses[0].motor_share = 0.1;
  grid.buses[0].load_voltage_exponent = 2;
  grid.lines[0].resistance_pu = 0.01;
  AcParameters parameters = make_typical_ac_parameters(grid, 50);
  for (const CommonParameter parameter : common_parameters) {
    set_common_parameter(grid, parameter, 0.5, parameters);
    EXPECT_NEAR(get_common_parameter(grid, parameter, parameters).value(), 0.5, 1e-12);
  }
  EXPECT_EQ(parameters.loads[0].motor_share, 0.1);
  EXPECT_EQ(parameters.loads[0].active_voltage_exponent, 2);
  EXPECT_EQ(parameters.lines[0].resistance_pu, 0.01);
  EXPECT_NEAR(parameters.lines[1].resistance_pu / parameters.lines[1].reactance_pu, 0.1, 1e-12);
}

TEST(CommonParameters, RangeOfImpossibleEstimateHasOnlyPossibleValues) {
  const UniformRange range = compute_confidence_range(CommonParameter::motor_share, {-0.2, 0.05});
  EXPECT_EQ(range.low, 0);
  EXPECT_NEAR(range.high, 0.129, 1e-9);
}

}  // namespace
}  // namespace zomara

#include "concentrator/estimation/line_network.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(LineNetwork, MatchesTheClosedFormOfOneLine) {
  const Grid grid{.buses = {{"A"}, {"B"}},
                  .lines = {{.to_bus = BusId{1}, .reactance_pu = 0.1, .resistance_pu = 0.02}}};
  const LineNetwork network(grid, {});
  const Eigen::VectorXd angles_rad =
      network.solve_angles_rad(Eigen::Vector2d(50, 0), Eigen::Vector2d(0, 50));
  EXPECT_NEAR(angles_rad[0] - angles_rad[1], 0.05, 1e-6);
  // The current is 0.5 pu.
  EXPECT_NEAR(network.compute_losses_mw(angles_rad, Eigen::Vector2d(1, 1)), 0.5, 1e-4);
  const Eigen::VectorXcd exports_mva =
      network.compute_exports_mva(angles_rad, Eigen::Vector2d(1, 1));
  EXPECT_NEAR(exports_mva.sum().real() / exports_mva.sum().imag(), 0.2, 1e-9);
}

}  // namespace
}  // namespace zomara

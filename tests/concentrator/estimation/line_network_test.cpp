#include "concentrator/estimation/line_network.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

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

TEST(LineNetwork, OvervoltageDrivesLossesThatNoMeterShows) {
  const Grid grid{.buses = {{"A"}, {"B"}},
                  .lines = {{.to_bus = BusId{1}, .reactance_pu = 0.1, .resistance_pu = 0.02}}};
  const LineNetwork network(grid, {});
  const Eigen::VectorXd loads_mw = Eigen::Vector2d(0, 50);
  const auto compute_losses_mw = [&](const Eigen::VectorXd& voltages_pu) {
    const LineNetwork::FlowInput input{Eigen::VectorXcd::Zero(2), &loads_mw, &voltages_pu};
    return network.solve_flows({&input, 1}).front().losses_mw;
  };
  EXPECT_EQ(compute_losses_mw(Eigen::Vector2d(1.15, 1)), 0);
  // The flow is 400 Mvar.
  EXPECT_NEAR(compute_losses_mw(Eigen::Vector2d(1.6, 1.2)), 32 / (1.6 * 1.2), 1e-6);
}

TEST(LineNetwork, ExportsMatchTheClosedFormAtEveryAngle) {
  const Grid grid{.buses = {{"A"}, {"B"}},
                  .lines = {{.to_bus = BusId{1}, .reactance_pu = 0.1, .resistance_pu = 0.02}}};
  const LineNetwork network(grid, {});
  for (int index = -200; index <= 200; ++index) {
    const double angle_rad = 0.1 * index;
    const std::complex<double> phasor_pu = std::polar(0.9, angle_rad);
    const std::complex<double> expected_mva =
        network_base_mva * phasor_pu * std::conj((phasor_pu - 1.0) / std::complex(0.02, 0.1));
    const Eigen::VectorXcd exports_mva =
        network.compute_exports_mva(Eigen::Vector2d(angle_rad, 0), Eigen::Vector2d(0.9, 1));
    EXPECT_LT(std::abs(exports_mva[0] - expected_mva), 1e-10) << angle_rad;
  }
}

TEST(LineNetwork, BatchOfFlowsEqualsEachFlowAlone) {
  const Grid grid = load_grid();
  const LineNetwork network(grid, {});
  const auto bus_count = std::ssize(grid.buses);
  const Eigen::VectorXd loads_mw = Eigen::VectorXd::LinSpaced(bus_count, 1, 20);
  std::vector<Eigen::VectorXd> voltages_pu(5);
  std::vector<LineNetwork::FlowInput> inputs;
  for (int index = 0; index < std::ssize(voltages_pu); ++index) {
    voltages_pu[index] = Eigen::VectorXd::LinSpaced(bus_count, 0.2 * index, 1);
    inputs.push_back({-loads_mw.cast<std::complex<double>>(), &loads_mw, &voltages_pu[index]});
    inputs.back().injections_mva[index] += std::complex(400.0, 50.0);
  }
  const std::vector<LineNetwork::Flow> flows = network.solve_flows(inputs);
  ASSERT_EQ(flows.size(), inputs.size());
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const LineNetwork::Flow expected = network.solve_flows({&inputs[index], 1}).at(0);
    EXPECT_GT(expected.losses_mw, 0);
    EXPECT_EQ(flows[index].losses_mw, expected.losses_mw);
    EXPECT_EQ(flows[index].angles_rad, expected.angles_rad);
  }
}

}  // namespace
}  // namespace zomara

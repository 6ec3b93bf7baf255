#include "concentrator/estimation/network_check.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(LocateByVoltages, FindsNoBusIfTheHistoryLacksTheSampleBeforeTheStep) {
  const Grid grid{.buses = {{"A"}, {"B"}},
                  .lines = {{.to_bus = BusId{1}, .reactance_pu = 0.1, .resistance_pu = 0.02}}};
  const LineNetwork network(grid, {});
  const BusGraph graph(grid, {});
  const UnitSources units(0);
  BalanceHistory history(1);
  history.back().index = 100;
  history.back().loads_mw = Eigen::Vector2d(0, 50);
  history.back().voltages_pu = Eigen::Vector2d(1, 1);
  history.back().is_missing.resize(2);
  EXPECT_FALSE(locate_by_voltages({grid, network, graph, units, history}, 99, 50));
}

}  // namespace
}  // namespace zomara

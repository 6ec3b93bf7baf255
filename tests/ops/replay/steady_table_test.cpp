#include "ops/replay/steady_table.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(SteadyHeader, CountsAUnitThatIsOnlineWithoutOutput) {
  const Grid grid = load_grid();
  std::vector<double> output_mw = grid.dispatches[0].output_mw;
  output_mw[0] = 0.01;
  const wire::TableHeader expected = make_steady_header(grid, output_mw, {});
  output_mw[0] = 0;
  const wire::TableHeader header = make_steady_header(grid, output_mw, {}, {UnitId{0}});
  EXPECT_EQ(header.online_units(), expected.online_units());
  EXPECT_EQ(header.kinetic_energy_mw_s(), expected.kinetic_energy_mw_s());
  EXPECT_LT(make_steady_header(grid, output_mw, {}).kinetic_energy_mw_s(),
            expected.kinetic_energy_mw_s());
}

}  // namespace
}  // namespace zomara

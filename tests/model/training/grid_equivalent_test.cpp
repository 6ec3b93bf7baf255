#include "model/training/grid_equivalent.hpp"

#include <gtest/gtest.h>

#include "model/ac/system.hpp"
#include "support/lattice_grid.hpp"
#include "support/modelled_grid.hpp"

namespace zomara {
namespace {

class GridEquivalentTest : public testing::Test {
 protected:
  Grid grid = make_lattice_grid(20);
  ModelInputs inputs = make_model_inputs(grid);
  std::vector<std::uint32_t> kept_units{0, 1};
};

AcSystem make_system(const Grid& grid, const ModelInputs& inputs) {
  return {make_typical_ac_parameters(grid, 50), {inputs.bus_load_mw, {}, inputs.output_mw}};
}

TEST_F(GridEquivalentTest, KeepsLoadOutputAndInertiaAndGroupsEveryBusOnce) {
  inputs.output_mw[5].reset();
  inputs.open_lines = {7};
  const GridEquivalent equivalent = reduce_grid(grid, inputs, kept_units);
  EXPECT_EQ(equivalent.grid.buses.size(), max_equivalent_bus_count);
  const auto sum_totals = [](const Grid& grid, const ModelInputs& inputs) {
    Eigen::Vector3d totals(std::reduce(inputs.bus_load_mw.begin(), inputs.bus_load_mw.end()),
                           sum_outputs_mw(inputs.output_mw), 0);
    for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
      totals[2] += inputs.output_mw[unit] ? grid.units[unit].get_kinetic_energy_mw_s() : 0;
    }
    return totals;
  };
  EXPECT_TRUE(sum_totals(equivalent.grid, equivalent.inputs).isApprox(sum_totals(grid, inputs)));
  EXPECT_EQ(equivalent.grid.units[equivalent.unit_indexes.at(1)].name, grid.units[1].name);
  EXPECT_EQ(equivalent.groups.size(), max_bus_group_count);
  std::vector<int> counts(grid.buses.size());
  for (const std::vector<std::uint32_t>& group : equivalent.groups) {
    std::ranges::for_each(group, [&](std::uint32_t bus) { ++counts[bus]; });
  }
  EXPECT_EQ(counts, std::vector(grid.buses.size(), 1));
}

TEST_F(GridEquivalentTest, InterpolatesTheFrequencyOfEveryBusAfterATrip) {
  const GridEquivalent equivalent = reduce_grid(grid, inputs, kept_units);
  AcSystem whole = make_system(grid, inputs);
  AcSystem reduced = make_system(equivalent.grid, equivalent.inputs);
  whole.trip_unit(UnitId{0});
  reduced.trip_unit(UnitId{equivalent.unit_indexes.at(0)});
  const auto read_deviations_hz = [](const AcSystem& system, Eigen::Index bus_count) {
    return Eigen::VectorXd(Eigen::VectorXd::NullaryExpr(bus_count, [&](Eigen::Index bus) {
      return system.get_bus_frequency_hz(to_id<BusId>(bus)) - 50;
    }));
  };
  for (int step = 1; step <= 100; ++step) {
    whole.advance_time(0.01);
    reduced.advance_time(0.01);
    if (step % 25 == 0) {
      const Eigen::VectorXd expected_hz = read_deviations_hz(whole, equivalent.weights.rows());
      const Eigen::VectorXd errors_hz =
          equivalent.weights * read_deviations_hz(reduced, equivalent.weights.cols()) - expected_hz;
      // The unknown data of a plant move a response by about a tenth.
      EXPECT_LT(errors_hz.norm(), 0.05 * expected_hz.norm()) << step;
    }
  }
}

TEST_F(GridEquivalentTest, LargeGridHasFewDistinctModelsThatFitASlowLink) {
  const std::vector<std::string> contents = build_response_models(grid, {}, inputs, 2);
  EXPECT_EQ(std::set(contents.begin(), contents.end()).size(), max_bus_group_count);
  EXPECT_LT(std::ranges::max(contents, {}, &std::string::size).size(), 80'000);
  const auto model = parse_response_model(contents.back());
  ASSERT_NE(model, nullptr);
  const auto& sources = model->grid.incident_sources();
  const auto trip = std::ranges::find_if(sources, &wire::Hypothesis::has_unit);
  ASSERT_NE(trip, sources.end());
  EXPECT_EQ(trip->unit(), 0);
  EXPECT_LT(model->incident_responses[trip - sources.begin()].loss.end()[-2].mean, 0);
}

}  // namespace
}  // namespace zomara

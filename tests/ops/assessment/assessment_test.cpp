#include "ops/assessment/assessment.hpp"

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

class CoverageTest : public testing::Test {
 protected:
  CoverageTest() { grid.dispatches.resize(1); }

  std::vector<UnitCoverage> assess_units() const {
    return assess_grid(grid, {}).dispatches.front().units;
  }

  std::uint32_t find_line(const std::string& name) const {
    return find_by_name<std::uint32_t>(grid.lines, name).value();
  }

  Grid grid = load_grid();
};

TEST_F(CoverageTest, PredictsTheLargestTripOfTheBuiltInGrid) {
  const std::vector<UnitCoverage> units = assess_units();
  ASSERT_EQ(units.size(), 14);
  EXPECT_TRUE(std::ranges::all_of(units, &Coverage::is_covered));
  EXPECT_NEAR(units[0].cut.shed_mw, 170, 2);
  const UnitCoverage screened =
      screen_units(grid, {}, make_coverage_inputs(grid, grid.dispatches.front())).front();
  EXPECT_EQ(screened.state, CoverageState::unknown);
  // The calibrated RoCoF for 250 ms. The lowest substation of the worst draw is lower.
  EXPECT_NEAR(screened.nadir_hz.value(), 50 - 1.6 * 0.25, 0.02);
  EXPECT_LT(units[0].nadir_hz, screened.nadir_hz);
}

TEST_F(CoverageTest, StopsAtAFeederThatWouldPassTheTolerance) {
  Feeder& feeder = *std::ranges::find(grid.feeders, 0, &Feeder::continuity_price);
  feeder.continuity_price = 0.5;
  feeder.peak_mw = 90;
  const std::vector<UnitCoverage> units =
      screen_units(grid, {}, make_coverage_inputs(grid, grid.dispatches.front()));
  EXPECT_FALSE(units[0].is_uncovered());
  EXPECT_EQ(units[1].output_mw, 110);
  EXPECT_EQ(units[1].cut.rank_indexes.size(), 39);
  EXPECT_TRUE(units[1].is_uncovered());
}

TEST_F(CoverageTest, ReportsTooLittleSheddableLoad) {
  for (Feeder& feeder : grid.feeders) {
    feeder.is_sheddable = feeder.continuity_price == 0;
  }
  const std::vector<UnitCoverage> units = assess_units();
  EXPECT_TRUE(units.front().is_uncovered());
  EXPECT_LT(units.front().nadir_hz, 48.8);
  EXPECT_EQ(units.front().cut.rank_indexes.size(), 40);
  EXPECT_TRUE(units.back().is_covered());
}

TEST_F(CoverageTest, LineOutageUncoversATripThatItsCutWouldCover) {
  CoverageInputs inputs = make_coverage_inputs(grid, grid.dispatches.front());
  const Contingency trip{{UnitId{1}}};
  EXPECT_TRUE(assess_contingency(grid, {}, inputs, trip).is_covered());
  inputs.grid_state.open_lines = {find_line("L02")};
  const Coverage coverage = assess_contingency(grid, {}, inputs, trip);
  EXPECT_FALSE(coverage.cut.is_short || coverage.cut.lacks_armed_load);
  EXPECT_THAT(coverage.describe_failure(), HasSubstr("collapses the grid"));
}

TEST_F(CoverageTest, OverFrequencyIsAFailure) {
  const CoverageInputs inputs = make_coverage_inputs(grid, grid.dispatches.front());
  SystemOptions options;
  const Contingency trip{{UnitId{0}}};
  options.maximum_hz = assess_contingency(grid, options, inputs, trip).outcome->peak_hz;
  EXPECT_EQ(assess_contingency(grid, options, inputs, trip).describe_failure(),
            "passes a frequency limit in 1 of 15 simulations");
}

TEST_F(CoverageTest, ListsExactlyTheLinesThatSplitTheGrid) {
  ModelInputs state = make_dispatch_inputs(grid, grid.dispatches.front());
  state.open_lines = {find_line("L41")};
  std::vector<Contingency> expected;
  for (std::uint32_t line = 0; line < grid.lines.size(); ++line) {
    if (balance_contingency(grid, state, {.lines = {line}}).islands.get_count() > 1) {
      expected.push_back({.lines = {line}});
    }
  }
  EXPECT_THAT(expected, testing::Contains(Contingency{.lines = {find_line("L42")}}));
  EXPECT_THAT(list_splitting_lines(grid, state), testing::UnorderedElementsAreArray(expected));
}

TEST_F(CoverageTest, SplitShedsOnlyInTheImportingIsland) {
  const CoverageInputs inputs = make_coverage_inputs(grid, grid.dispatches.front());
  const Contingency split{.lines = {find_line("L41"), find_line("L42")}};
  const ContingencyBalance balance = balance_contingency(grid, inputs.grid_state, split);
  const PlannedCut cut = screen_contingency(grid, inputs, split, balance).cut;
  ASSERT_EQ(balance.deficits_mw.size(), 2);
  EXPECT_NEAR(cut.deficit_mw, cut.surplus_mw, 1e-6);
  EXPECT_NEAR(cut.shed_mw, cut.deficit_mw, 3);
  ASSERT_FALSE(cut.rank_indexes.empty());
  for (const std::uint32_t index : cut.rank_indexes) {
    const BusId bus = grid[inputs.ranking[index].feeder].bus;
    EXPECT_GT(balance.deficits_mw[balance.islands.get_island(bus)], 0);
  }
}

TEST_F(CoverageTest, LossOfEveryUnitLeavesEveryCustomerDark) {
  Contingency blackout;
  for (std::size_t unit = 0; unit < grid.units.size(); ++unit) {
    blackout.units.push_back(to_id<UnitId>(unit));
  }
  const Coverage coverage =
      assess_contingency(grid, {}, make_coverage_inputs(grid, grid.dispatches.front()), blackout);
  EXPECT_TRUE(coverage.is_uncovered());
  EXPECT_EQ(coverage.cut.dark_customer_count, 95'000);
}

TEST_F(CoverageTest, ArmedBatteriesGoBeforeFeeders) {
  grid = load_grid(ZOMARA_SOURCE_DIRECTORY "/examples/batteries");
  const CoverageInputs inputs = make_coverage_inputs(grid, grid.dispatches.front());
  const Coverage small = assess_contingency(grid, {}, inputs, {{UnitId{6}}});
  EXPECT_TRUE(small.is_covered());
  EXPECT_NEAR(small.cut.battery_mw, 36, 0.01);
  EXPECT_TRUE(small.cut.rank_indexes.empty());
  EXPECT_NEAR(small.outcome->envelope.min_hz.back(), 50, 0.02);
  const Coverage large = assess_contingency(grid, {}, inputs, {{UnitId{0}}});
  EXPECT_TRUE(large.is_covered());
  EXPECT_NEAR(large.cut.shed_mw, 170 - 50, 2);
}

TEST_F(CoverageTest, ReportHasStagesPlotsAndVerdictsAndEscapesNames) {
  grid.units.front().name = "<G01>";
  const std::string html = format_assessment(grid, {}, "a&b", assess_grid(grid, {}));
  EXPECT_THAT(html, HasSubstr("<td>Trips of single units</td><td>pass</td>"));
  EXPECT_THAT(html, HasSubstr("<h3>Loss of &lt;G01&gt;</h3><svg"));
  EXPECT_THAT(html, HasSubstr("<tr><td>48.58</td>"));
  EXPECT_THAT(html, HasSubstr("assessment of a&amp;b"));
}

}  // namespace
}  // namespace zomara

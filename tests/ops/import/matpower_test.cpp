#include <gtest/gtest.h>
#include <boost/algorithm/string/replace.hpp>

#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "model/ac/system.hpp"
#include "ops/import/grid_import.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

const std::string case_text = R"(function mpc = example
%% mpc.bus(:, 3) = 0; is a comment
%{
mpc.baseMVA = 1;
%}
mpc.version = '2'; mpc.baseMVA = 50;
mpc.bus = [
  10 3 0   0  0 0;
  20 1 160 120 0 30;  % a capacitor
  30, 1, 40, 0, 0, -5
  40 4 9   0  0 0;
  50 1 -3  0  0 0;
];
mpc.gen = [
  10 120 0 Inf -Inf 1 180 1 150 0;
  20 60  0 10  -10  1 50  1 60  0;
  20 0   0 40  -20  1 50  1 0   0;
  30 25  0 10  -10  1 50  0 34  0;
  30 -4  0 0   0    1 50  1 0   -4;
  30 25  0 10  -10  1 50  1 30  -30;
  40 9   0 10  -10  1 50  1 10  0;
];
mpc.branch = [
  10 20 0     0.03 0    0 0 0 1.05 0 1;
  20 30 0.005 0.05 0.3  0 0 0 0    0 1;
  20 30 0.005 5e-2 0.02 0 0 0 ... a continuation
                              0    0 1;
  10 30 0.005 0.05 0    0 0 0 0    0 0;
  30 40 0.005 0.05 0    0 0 0 0    0 1;
  30 50 0     -0.1 0    0 0 0 0    0 1];
mpc.gentype = {'GT'; 'UN'; 'SC'; 'ST'; 'DL'; 'BA'; 'ST'};
mpc.genfuel = {'oil'; 'wind'; 'syncgen'; 'nuclear'; 'dl'; 'ess'; 'coal'};
mpc.bus_name = {'50% [north'; 'b'; 'c'; 'd'; 'e'};
)";

class MatpowerImport : public testing::Test {
 protected:
  Grid import_case(std::string_view text = case_text, const ImportOptions& options = {}) {
    write_file(directory / "case.m", text);
    notes = import_matpower(directory / "case.m", directory / "grid", options).notes;
    return load_grid(directory / "grid");
  }

  Grid import_variant(std::string_view old_text, std::string_view new_text) {
    return import_case(boost::replace_all_copy(case_text, old_text, new_text));
  }

  TemporaryDirectory directory;
  std::string notes;
};

TEST_F(MatpowerImport, ConvertsBranchesInServiceTo100Mva) {
  const Grid grid = import_variant("\n", "\r\n");
  ASSERT_EQ(grid.buses.size(), 4);
  ASSERT_EQ(grid.lines.size(), 4);
  EXPECT_EQ(grid.lines[1].resistance_pu, 0.01);
  EXPECT_EQ(grid.lines[1].charging_pu, 0.1);
  EXPECT_EQ(grid.lines[2].reactance_pu, 0.1);
  EXPECT_THAT(notes, HasSubstr("with their loads and units: B40."));
  EXPECT_THAT(notes, HasSubstr("island are omitted: L4, L5."));
  EXPECT_THAT(notes, HasSubstr("no phase shift: L1."));
  EXPECT_THAT(notes, HasSubstr("raised to 0.0001: L6."));
  EXPECT_EQ(read_file(directory / "grid/defaults.txt"), notes);
}

TEST_F(MatpowerImport, ConvertsGenerators) {
  const Grid grid = import_case();
  std::string units;
  for (const Unit& unit : grid.units) {
    units += fmt::format("{} {} {:.0f}; ", unit.name, unit.type, unit.rating_mva);
  }
  EXPECT_EQ(units,
            "G1 gas_turbine 180; G2 wind 71; G3 synchronous_condenser 40; G4 nuclear 40; "
            "G6 battery 35; ");
  EXPECT_EQ(grid.units[0].machine.transformer_pu, 0);
  const AcOperatingPoint point = make_operating_point(grid, grid.dispatches[0]);
  EXPECT_EQ(point.output_mw, (UnitOutputs{120, 60, 0, std::nullopt, 25}));
  EXPECT_NEAR(AcSystem(make_typical_ac_parameters(grid, 60), point).get_load_scale(), 1.02, 0.005);
}

TEST_F(MatpowerImport, SplitsBusLoadsIntoFeeders) {
  const Grid grid = import_case();
  EXPECT_THAT(make_operating_point(grid, grid.dispatches[0]).load_mw,
              testing::Pointwise(testing::DoubleNear(0.01), {0.0, 160.0, 44.0, -3.0}));
  EXPECT_EQ(grid.feeders.size(), 64 + 22 + 2);
  EXPECT_FALSE(grid.feeders.back().is_sheddable);
  EXPECT_EQ(grid.buses[1].power_factor, 0.8);
  EXPECT_EQ(grid.buses[1].capacitor_share, 0.25);
}

TEST_F(MatpowerImport, BalancesUnsolvedDispatch) {
  EXPECT_NEAR(import_variant("10 120", "10 0").dispatches[0].output_mw[0], 120, 0.1);
  EXPECT_THAT(notes, HasSubstr("PG sums to 85.0 MW"));
}

TEST_F(MatpowerImport, AppliesUnitTypeOption) {
  EXPECT_INPUT_ERROR(import_case(case_text, {.unit_types = {{"G9", "wind"}}}), "named \"G9\"");
  EXPECT_INPUT_ERROR(import_case(case_text, {.unit_types = {{"G1", "coal"}}}), "got \"coal\"");
  EXPECT_EQ(import_case(case_text, {.unit_types = {{"g1", "Hydro"}}}).units[0].type, "hydro");
}

TEST_F(MatpowerImport, RejectsBadCaseAndLeavesNoFile) {
  EXPECT_INPUT_ERROR(import_variant("%% ", ""), "case.m line 2: a statement changes mpc.bus");
  EXPECT_INPUT_ERROR(import_variant("160", "160/2"), "line 9: PD must be a number");
  EXPECT_INPUT_ERROR(import_variant("50 1 -3", "20 1 -3"), "line 12: bus 20 appears twice");
  EXPECT_INPUT_ERROR(import_variant("10 120", "11 120"), "line 15: GEN_BUS 11 is not in mpc.bus");
  EXPECT_INPUT_ERROR(import_variant("1 150 0", "1"), "line 15: the row has 8 columns");
  EXPECT_INPUT_ERROR(import_variant("'GT'; ", ""), "has 6 entries, and mpc.gen has 7 rows");
  EXPECT_INPUT_ERROR(import_case(case_text.substr(0, 300)), "the file ends inside a matrix");
  EXPECT_INPUT_ERROR(import_case(""), "mpc.baseMVA is missing");
  EXPECT_INPUT_ERROR(import_variant("5e-2", "500"), "reactance_pu must be from");
  EXPECT_TRUE(is_empty(directory / "grid"));
}

TEST_F(MatpowerImport, RefusesToOverwriteGrid) {
  import_case();
  EXPECT_INPUT_ERROR(import_case(), "the output directory must be empty");
}

TEST_F(MatpowerImport, SlackGeneratorWithoutLimitsSuppliesTheRemainingLoad) {
  const Grid grid = import_variant("10 120 0 Inf -Inf 1 180 1 150", "10 0 0 Inf -Inf 1 180 1 0");
  EXPECT_EQ(grid.units[0].type, "gas_turbine");
  EXPECT_NEAR(grid.dispatches[0].output_mw[0], 120, 0.1);
}

TEST_F(MatpowerImport, SplitsAVeryLargeLoadWithinTheFeederLimit) {
  EXPECT_EQ(import_variant("20 1 160", "20 1 60000").feeders[0].peak_mw, 937.5);
}

}  // namespace
}  // namespace zomara

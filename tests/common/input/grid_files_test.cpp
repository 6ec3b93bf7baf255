#include "common/input/grid_files.hpp"

#include "common/input/files.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

Grid load_grid_with_row(const std::string& file_name, const std::string& row) {
  const TemporaryDirectory directory;
  copy_grid_files({}, directory.get_path());
  write_file(directory / file_name, read_file(directory / file_name) + row);
  return load_grid(directory.get_path());
}

TEST(GridFiles, InconsistentRowsAreRefused) {
  EXPECT_INPUT_ERROR(load_grid_with_row("feeders.csv", "f001,S01,1,1,a,1,true"),
                     "feeders.csv line 462: feeder \"f001\" appears twice");
  EXPECT_INPUT_ERROR(load_grid_with_row("feeders.csv", "F461,S99,1,1,a,1,true"),
                     "line 462: unknown substation \"S99\"");
  EXPECT_INPUT_ERROR(load_grid_with_row("substations.csv", "S41,0,0"),
                     "line 42: lines.csv does not connect \"S41\"");
  EXPECT_INPUT_ERROR(load_grid_with_row("dispatch.csv", "storm,G01,171"),
                     "output_mw must be from 0 to 170");
  EXPECT_INPUT_ERROR(load_grid("/nonexistent"), "substations.csv: cannot read");
}

TEST(GridFiles, MisspelledDispatchNameIsRefusedOnEveryRow) {
  const TemporaryDirectory directory;
  copy_grid_files({}, directory.get_path());
  const std::string text = read_file(directory / "dispatch.csv");
  int line_number = 1;
  for (std::size_t end = text.find('\n'); end + 1 < text.size(); end = text.find('\n', end + 1)) {
    write_file(directory / "dispatch.csv", std::string(text).insert(end + 1, "x"));
    const std::string expected =
        "dispatch.csv line " + std::to_string(++line_number) + ": dispatch \"x";
    EXPECT_INPUT_ERROR(load_grid(directory.get_path()), expected);
  }
  EXPECT_EQ(line_number, 36);
}

TEST(GridFiles, IntendedDispatchOfOneUnitLoads) {
  // No other dispatch omits G01, so this row cannot belong to one of them.
  EXPECT_EQ(load_grid_with_row("dispatch.csv", "storm,G01,100").dispatches.size(), 4);
  EXPECT_EQ(load_grid_with_row("dispatch.csv", "storm,G06,40\nstorm,G01,0").dispatches.size(), 4);
}

Grid load_grid_with_units(const std::string& unit_rows, const std::string& dispatch_rows) {
  const TemporaryDirectory directory;
  copy_grid_files({}, directory.get_path());
  write_file(directory / "units.csv",
             "unit,substation,type,max_mw,rating_mva,inertia_h_s,damping_pu,xd_pu\n" + unit_rows);
  write_file(directory / "dispatch.csv", "dispatch,unit,output_mw,online\n" + dispatch_rows);
  return load_grid(directory.get_path());
}

TEST(GridFiles, InvertersAndCondensersNeedOnlyTheirOwnColumns) {
  const Grid grid = load_grid_with_units(
      "PV,S01,Solar,50,55,0.1\nB1,S02,battery,20,20\nB2,S02,battery,20,20\n"
      "C1,S03,synchronous_condenser,0,60,2,1,1.5\n",
      "day,PV,0\nday,B1,-15\nday,B2,0,yes\nday,C1,0\n");
  EXPECT_EQ(grid.units[0].get_kinetic_energy_mw_s(), 0);
  EXPECT_EQ(grid.units[0].primary_response_mw, 0);
  EXPECT_EQ(grid.units[1].primary_response_mw, 20);
  EXPECT_EQ(grid.units[3].get_kinetic_energy_mw_s(), 120);
  EXPECT_EQ(grid.units[3].machine.d_axis.synchronous_pu, 1.5);
  EXPECT_EQ(to_unit_outputs(grid.dispatches[0].output_mw, grid.dispatches[0].idle_units),
            (UnitOutputs{std::nullopt, -15, 0, 0}));
}

TEST(GridFiles, InconsistentUnitsAreRefused) {
  EXPECT_INPUT_ERROR(load_grid_with_units("G,S01,steam,50,55", ""), "line 2: inertia_h_s is empty");
  EXPECT_INPUT_ERROR(load_grid_with_units("C,S01,condenser,0,55,2,1,0.2", ""),
                     "xd_transient_pu <= xd_pu, got 0.2, 0.25, 0.3 and 0.2");
  EXPECT_INPUT_ERROR(load_grid_with_units("W,S01,wind,50,55", "day,W,-1"),
                     "output_mw must be from 0 to 50");
  EXPECT_INPUT_ERROR(load_grid_with_units("W,S01,wind,50,55", "day,W,5,no"),
                     "output_mw must be 0 if online is false");
}

TEST(GridFiles, SplitFleetKeepsLoadCustomersAndBuses) {
  const Grid original = load_grid();
  const Grid split = load_grid({}, 10'000);
  ASSERT_EQ(original.feeders.size(), 460);
  ASSERT_EQ(split.feeders.size(), 10'000);
  std::map<std::string, Feeder> sums;
  for (std::size_t index = 0; index < split.feeders.size(); ++index) {
    const Feeder& part = split.feeders[index];
    const Substation& substation = split[part.substation];
    ASSERT_EQ(to_index(substation.feeders.at(part.breaker_index)), index);
    ASSERT_NEAR(substation.feeders.size(), 12, 1);
    sums[part.original_name].peak_mw += part.peak_mw;
    sums[part.original_name].customer_count += part.customer_count;
    sums[part.original_name].bus = substation.bus;
  }
  for (const Feeder& feeder : original.feeders) {
    EXPECT_NEAR(sums[feeder.name].peak_mw, feeder.peak_mw, 1e-9);
    EXPECT_EQ(sums[feeder.name].customer_count, feeder.customer_count);
    EXPECT_EQ(sums[feeder.name].bus, feeder.bus);
  }
  EXPECT_INPUT_ERROR(load_grid({}, 459), "relay_count must be from 460");
}

}  // namespace
}  // namespace zomara

#include "common/input/system_options.hpp"
#include "model/ac/system.hpp"
#include "ops/import/psse_fixture.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

double get_reactance_pu(const Grid& grid, std::string_view name) {
  return grid.lines.at(find_by_name<std::size_t>(grid.lines, name).value()).reactance_pu;
}

TEST_F(PsseImport, ConvertsBranchesInServiceTo100Mva) {
  const Grid grid = import_case();
  EXPECT_EQ(grid.buses.size(), 6);
  EXPECT_EQ(grid.lines.size(), 5);
  EXPECT_NEAR(get_reactance_pu(grid, "L102-103-1"), 0.1, 1e-9);
  EXPECT_NEAR(get_reactance_pu(grid, "T101-102-1"), 0.1 * 1.05, 1e-9);
  EXPECT_NEAR(get_reactance_pu(grid, "T103-104-105-1-W1"), 0.14, 1e-9);
  EXPECT_NEAR(get_reactance_pu(grid, "T103-104-105-1-W2"), 0.06, 1e-9);
  EXPECT_NEAR(get_reactance_pu(grid, "T103-104-105-1-W3"), 0.10, 1e-9);
  EXPECT_THAT(notes, HasSubstr("ratio of 1 and no phase shift: T101-102-1."));
}

TEST_F(PsseImport, SumsLoadsAndShuntsInServiceAndSolves) {
  const Grid grid = import_case();
  EXPECT_NEAR(sum_load_mw(grid, "B102"), 60, 0.01);
  EXPECT_NEAR(sum_load_mw(grid, "B103"), 11 + 20 * 0.95, 0.01);
  EXPECT_THAT(read_grid_files(), HasSubstr(",0.94868,0.5000\nB103"));
  EXPECT_EQ(read_grid_nominal_hz(directory / "grid"), 60);
  const AcSystem system(make_typical_ac_parameters(grid, 60),
                        make_operating_point(grid, grid.dispatches.front()));
  EXPECT_NEAR(system.get_load_scale(), 1, 0.03);
}

TEST_F(PsseImport, EveryVersionAndSpellingGivesTheSameGrid) {
  import_case();
  const std::string expected = read_grid_files();
  std::vector<std::string> variants = {
      read_sample("island-34.raw"),
      read_sample("island-35.raw"),
      boost::replace_first_copy(raw, " 33,", " 32,"),
      boost::replace_all_copy(raw, "\n", "\r\n"),
      "\xEF\xBB\xBF" + raw,
      boost::replace_all_copy(raw, "0.005, 0.05, ", "5D-3  .5e-1\t")};
  for (std::string& variant : variants) {
    raw = std::move(variant);
    import_case();
    EXPECT_EQ(read_grid_files(), expected) << raw;
  }
}

TEST_F(PsseImport, ClosedSwitchingDeviceIsALine) {
  raw = read_sample("island-35.raw");
  replace_text(raw, "0,1,1,2,'TIE'", "1,1,1,2,'TIE'");
  EXPECT_NEAR(get_reactance_pu(import_case(), "S102-103-S1"), 0.0002, 1e-9);
}

TEST_F(PsseImport, ConvertsLoadLossAndImpedanceMagnitude) {
  replace_text(raw, "'1 ',2,2,1", "'1 ',2,3,1");
  replace_text(raw, "0, 0.12, 120.0", "6e6, 0.13, 120.0");
  EXPECT_NEAR(get_reactance_pu(import_case(), "T101-102-1"), 0.1 * 1.05, 1e-9);
}

TEST_F(PsseImport, NegativeStarLegKeepsTheImpedancesToItsWinding) {
  replace_text(raw, "0, 0.12, 50", "0, 0.20, 50");
  const Grid grid = import_case();
  EXPECT_NEAR(get_reactance_pu(grid, "T103-104-105-1-W1"), 0.2, 1e-9);
  EXPECT_NEAR(get_reactance_pu(grid, "T103-104-105-1-W3"), 0.16, 1e-9);
}

TEST_F(PsseImport, SeriesCapacitorLowersTheReactanceOfItsLine) {
  replace_text(raw, "132.0,4", "132.0,1");
  replace_text(raw, "102,-103,", "106,103,'1', 0, -0.02\n102,106,");
  const Grid grid = import_case();
  EXPECT_NEAR(get_reactance_pu(grid, "L102-106-1") + get_reactance_pu(grid, "L106-103-1"), 0.06,
              1e-9);
}

TEST_F(PsseImport, ListsOmittedDcLines) {
  replace_text(raw, "0 / END OF TWO-TERMINAL", "'DC',1,5,20\n0,0\n0,0\n0 / END OF TWO-TERMINAL");
  import_case();
  EXPECT_THAT(notes, HasSubstr("power that they move: two-terminal DC lines."));
  EXPECT_THAT(notes, HasSubstr("BINIT: B102."));
}

TEST_F(PsseImport, RefusesABadFileAndWritesNothing) {
  const std::string original = raw;
  for (const auto& [old_text, new_text, message] :
       {std::tuple(" 33,", " 30,", "REV of 32 to 35, got \"30\""),
        {"0, 50.0,", "1, 50.0,", "line 1: expected a base case"},
        {" 60.0, 20.0", " 6O.0, 20.0", "line 11: PL (field 6) must be a number, got \"6O.0\""},
        {"102,-103", "102,-107", "bus 107 is not in the bus data"},
        {"102,103,'2 '", "102,103,'1'", "L102-103-1 appears twice"},
        {"'HARBOUR '", "'HARBOUR", "line 5: a quotation mark is not closed"}}) {
    raw = original;
    replace_text(raw, old_text, new_text);
    EXPECT_INPUT_ERROR(import_case(), message);
    EXPECT_FALSE(exists(directory / "grid"));
  }
  raw = original.substr(0, original.find("0 / END OF BRANCH"));
  EXPECT_INPUT_ERROR(import_case(), "the file ends inside the branch data");
}

class FeederListImport : public PsseImport {
 protected:
  Grid import_list(const std::string& rows) {
    options.feeder_path = directory / "list.csv";
    write_file(
        options.feeder_path,
        "Our feeders\nFeeder;Substation;Peak_MW;Customers;Tariff;Continuity_Price;Sheddable\n" +
            rows);
    return import_case();
  }
};

TEST_F(FeederListImport, FindsBusesByNumberOrNameAndKeepsTheUnlistedLoad) {
  const Grid grid = import_list(
      "Quay, "
      "east;harbour;20,5;300;home;2;yes\nPier;102;9,5;1;port;9;no\nSaw;B104;40;2;works;5;yes\n");
  EXPECT_EQ(grid.feeders[0].name, "Quay, east");
  EXPECT_EQ(grid[grid.feeders[0].bus].name, "B102");
  EXPECT_EQ(grid.feeders[0].peak_mw, 20.5);
  EXPECT_EQ(std::ranges::count(grid.feeders, true, &Feeder::is_sheddable), 2);
  EXPECT_NEAR(sum_load_mw(grid, "B102"), 60, 0.01);
  EXPECT_NEAR(sum_load_mw(grid, "B104"), 40, 0.01);
  EXPECT_THAT(notes, HasSubstr("not sheddable: B102 30.0 MW, B103 30.0 MW, B105 5.0 MW."));
}

TEST_F(FeederListImport, StatesByHowMuchTheListExceedsTheCase) {
  import_list("A;102;400;1;home;2;yes\n");
  EXPECT_THAT(notes, HasSubstr("B102 400.0 for 60.0 MW"));
}

TEST_F(FeederListImport, NamesTheLineOfABadRow) {
  EXPECT_INPUT_ERROR(import_list("A;mill;1;1;home;2;yes\n"),
                     "list.csv line 3: substation \"mill\" could be B104 or B105");
  EXPECT_INPUT_ERROR(import_list("A;106;1;1;home;2;yes\n"), "line 3: substation \"106\" is not");
  EXPECT_INPUT_ERROR(import_list("A;102;1;1;home;2;yes\na;102;1;1;home;2;yes\n"),
                     "line 4: feeder \"a\" appears twice");
}

}  // namespace
}  // namespace zomara

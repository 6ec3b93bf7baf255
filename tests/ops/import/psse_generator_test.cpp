#include "ops/import/psse_fixture.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;

TEST_F(PsseImport, GeneratorAtALoadBusIsOffline) {
  replace_text(raw, "132.0,2,", "132.0,1,");
  import_case();
  EXPECT_THAT(read_grid_files(), HasSubstr("peak,G103-H,0.000,false"));
  EXPECT_THAT(notes, HasSubstr("IDE of 1 are offline, as in PSS/E: G103-H."));
}

TEST_F(PsseImport, BaseLoadedUnitHasNoPrimaryResponse) {
  for (const std::string flag : {"0", "1", "2"}) {
    raw = read_sample("island-35.raw");
    replace_text(raw, ",100,100,0,0,", ",100,100,0," + flag + ',');
    EXPECT_EQ(import_case().units.at(0).primary_response_mw, flag == "0" ? 100 : 0) << flag;
  }
  EXPECT_THAT(notes, HasSubstr("BASLOD other than 0 have no primary response: G101-1."));
}

TEST_F(PsseImport, InverterWithNoCapacityHasNoInertia) {
  replace_text(raw, "'W1',12,", "'W1',0,");
  replace_text(raw, ",100,18,", ",100,0,");
  const Unit unit = import_case().units.at(2);
  EXPECT_EQ(unit.type, "wind");
  EXPECT_EQ(unit.inertia_h_s, 0);
}

TEST_F(PsseImport, PumpIsLoad) {
  replace_text(raw, "'1 ',70,", "'1 ',80,");
  replace_text(raw, " 60.0, 20.0", " 10.0, 3.0");
  replace_text(raw, "'h ',40,", "'h ',-20,");
  replace_text(raw, ",42.5,0,", ",42.5,-22,");
  const Grid grid = import_case();
  EXPECT_NEAR(sum_load_mw(grid, "B103"), 11 + 20 * 0.95 + 20, 0.01);
  EXPECT_EQ(grid.units.at(1).primary_response_mw, 0);
  EXPECT_THAT(read_grid_files(), HasSubstr("peak,G101-1,80.000,true\npeak,G103-H,0.000,true"));
}

TEST_F(PsseImport, UnconvertedLibraryGovernorIsTypical) {
  const std::string original = dyr;
  for (const std::string name : {"BBGOV1", "CRCMGV", "H6E", "IEESGOD", "IVOGO", "TURCZT", "TWDM1T",
                                 "URCSCT", "WESGOV", "WESGOVD"}) {
    dyr = original;
    replace_text(dyr, "TGOV1", name);
    EXPECT_GT(import_case().units.at(0).primary_response_mw, 0) << name;
    EXPECT_THAT(notes, HasSubstr(name + " is not converted, so the governor is typical"));
  }
}

TEST_F(PsseImport, DoubledApostropheIsPartOfAName) {
  import_case();
  const std::string expected = read_grid_files();
  replace_text(raw, "'HARBOUR '", "'KING''S BAY'");
  import_case();
  EXPECT_EQ(read_grid_files(), expected);
}

}  // namespace
}  // namespace zomara

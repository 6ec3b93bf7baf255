#include "common/input/unit_row.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

Unit parse_cells(const std::string& cells) {
  return parse_unit_row(parse_csv("max_mw,rating_mva,type,energy_mwh,armed_for,turbine_time_s\n"
                                  "20,22," +
                                      cells,
                                  "units.csv", {"type", "max_mw", "rating_mva"},
                                  list_optional_unit_columns())
                            .at(0));
}

TEST(UnitRow, OnlyFastBatteryWithKnownEnergyGivesRelief) {
  EXPECT_EQ(parse_cells("battery,10,,").control, UnitControl::none);
  EXPECT_EQ(parse_cells("battery,10,Relief,0.25").control, UnitControl::relief);
  EXPECT_EQ(parse_cells("solar,,runback,").control, UnitControl::runback);
  EXPECT_INPUT_ERROR(parse_cells("battery,10,yes,"), "line 2: armed_for must be none, relief");
  EXPECT_INPUT_ERROR(parse_cells("battery,,relief,"), "an energy_mwh above 0");
  EXPECT_INPUT_ERROR(parse_cells("solar,10,relief,"), "needs type = battery");
  EXPECT_INPUT_ERROR(parse_cells("battery,10,relief,2"), "at most 0.3 s, got 2.05");
}

}  // namespace
}  // namespace zomara

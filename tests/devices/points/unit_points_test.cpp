#include "devices/points/unit_points.hpp"

#include "devices/points/host_points.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

std::vector<UnitPoints> parse_rows(const std::string& rows) {
  return parse_unit_point_map(
      "unit,stream,voltage_channel,current_channel,mw_channel,mvar_channel,power_scale,"
      "status_channel,status_inverted\nG1,tcp://192.0.2.1:4712/1,V,I,,,,S1,\n" +
          rows,
      "unit_points.csv", {.units = {{.name = "G1"}, {.name = "G2"}, {.name = "G3"}}});
}

TEST(UnitPointMap, ReadsPhasorsAndAnalogsAndSelectsHostsMeters) {
  const std::vector<UnitPoints> rows = parse_rows("g3,udp://192.0.2.2:4713/2,,,P,Q,0.001,S,true\n");
  ASSERT_EQ(rows.size(), 2);
  EXPECT_TRUE(rows[0].has_phasors());
  EXPECT_EQ(rows[0].power_scale, 1);
  EXPECT_FALSE(rows[0].is_status_inverted);
  const PointRows selected =
      select_host_points({.units = rows}, {{Role::meter, 2}, {Role::relay, 0}});
  ASSERT_EQ(selected.units.size(), 1);
  EXPECT_EQ(selected.units[0].mvar_channel, "Q");
  EXPECT_EQ(selected.units[0].power_scale, 0.001);
  EXPECT_TRUE(selected.units[0].is_status_inverted);
}

TEST(UnitPointMap, ArmedUnitNeedsItsControlPoints) {
  const auto parse_cells = [](const std::string& cells, UnitControl control) {
    return parse_unit_point_map(
        "unit,stream,voltage_channel,current_channel,status_channel,control_device,offset_register,"
        "offset_scale,charge_point\nB1,tcp://192.0.2.1:4712/1,V,I,S," +
            cells,
        "unit_points.csv", {.units = {{.name = "B1", .max_mw = 50, .control = control}}});
  };
  const std::string device = "modbus://192.0.2.2:502/1";
  const ControlPoints points =
      parse_cells(device + ",7,,input:3", UnitControl::relief).at(0).control.value();
  EXPECT_EQ(points.offset_register, 7);
  EXPECT_EQ(points.charge_point, (ModbusPoint{ModbusTable::input, 3}));
  for (const auto& [cells, control, expected] :
       std::vector<std::tuple<std::string, UnitControl, std::string>>{
           {",,,", UnitControl::relief, "control_device is needed"},
           {device + ",7,,", UnitControl::relief, "charge_point is needed"},
           {device + ",7,,coil:3", UnitControl::relief, "charge_point must be a whole register"},
           {device + ",7,0.001,", UnitControl::runback, "offset_scale 0.001 is too small"},
           {device + ",7,,", UnitControl::trip, "trip_coil is needed"},
           {device + ",7,,", UnitControl::none, "control_device needs armed_for"}}) {
    EXPECT_THAT(std::bind_front(parse_cells, cells, control),
                testing::ThrowsMessage<InputError>(testing::HasSubstr("line 2: " + expected)));
  }
}

TEST(UnitPointMap, NamesLineAndCauseOfEachError) {
  for (const auto& [row, expected] : std::vector<std::pair<std::string, std::string>>{
           {"G9,tcp://192.0.2.1:4712/1,V,I2,,,,S2,", "unknown unit \"G9\""},
           {"G1,tcp://192.0.2.1:4712/1,V,I2,,,,S2,", "unit G1 is already used on line 2"},
           {"G2,tcp://192.0.2.1:4712/1,V,i,,,,S2,", "channel \"i\" of station"},
           {"G2,tcp://192.0.2.1:4712/1,V,I2,,,,S1,", "input \"s1\" of station"},
           {"G2,tcp://192.0.2.1:4712/1,,,P,P,,S2,", "channel \"p\" of station"},
           {"G2,modbus://192.0.2.1:502/1,V,I2,,,,S2,", "stream must be tcp://"},
           {"G2,tcp://192.0.2.1:4712/1,V,,,,,S2,", "expected either voltage_channel"},
           {"G2,tcp://192.0.2.1:4712/1,,,P,,,S2,", "expected either voltage_channel"},
           {"G2,tcp://192.0.2.1:4712/1,V,I2,P,Q,,S2,", "expected either voltage_channel"},
           {"G2,tcp://192.0.2.1:4712/1,,,,,,S2,", "expected either voltage_channel"},
           {"G2,tcp://192.0.2.1:4712/1,V,I2,,,0,S2,", "power_scale must not be 0"},
           {"G2,tcp://192.0.2.1:4712/1,V,I2,,,,,", "status_channel"}}) {
    EXPECT_THAT([text = row] { parse_rows(text); },
                testing::ThrowsMessage<InputError>(
                    testing::HasSubstr("unit_points.csv line 3: " + expected)));
  }
}

}  // namespace
}  // namespace zomara

#include <gmock/gmock.h>

#include "common/core/error.hpp"
#include "devices/points/host_points.hpp"

namespace zomara {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct PointMap : testing::Test {
  std::vector<FeederPoints> parse_text() const { return parse_point_map(text, "points.csv", grid); }

  Grid grid{
      .feeders = {{.name = "F1"}, {.name = "F2"}, {.name = "Hospital", .is_sheddable = false}}};
  std::string text =
      "feeder,stream,voltage_channel,nominal_kv,load_channel,breaker_device,closed_point,trip_coil,"
      "close_coil,counter_point\n"
      "F1,tcp://10.0.0.5:4712/7,V1,33,I1,modbus://10.0.0.6:502/1,discrete:0,10,11,\n"
      "F2,udp://10.0.0.7:4713/8?local_port=5000,V1,11,I2,modbus://10.0.0.6:502/"
      "1,holding:4:3,12,13,input:9\n"
      "Hospital,tcp://10.0.0.5:4712/7,V1,33,I3,modbus://10.0.0.6:502/1,discrete:1,,,\n";
};

TEST_F(PointMap, ReadsEveryField) {
  const FeederPoints row = parse_text().at(1);
  EXPECT_EQ(row.stream, (DeviceAddress{"udp", "10.0.0.7", 4713, 8, 5000}));
  EXPECT_EQ(row.measurement.nominal_kv, 11);
  EXPECT_EQ(to_string(row.breaker_device), "modbus://10.0.0.6:502/1");
  EXPECT_EQ(row.breaker.list_inputs(),
            (std::vector<ModbusPoint>{{ModbusTable::holding, 4, 8}, {ModbusTable::input, 9}}));
  EXPECT_EQ(row.breaker.trip_coil, 12);
  EXPECT_EQ(row.breaker.close_coil, 13);
  EXPECT_FALSE(parse_text().at(2).breaker.trip_coil);
}

TEST_F(PointMap, NamesTheLineAndCauseOfEachError) {
  const std::string valid_text = text;
  for (const auto& [original, replacement, expected] : std::vector<std::array<std::string, 3>>{
           {"F2,", "F9,", "line 3: unknown feeder \"F9\""},
           {"F2,", "f1,", "line 3: feeder F1 is already used on line 2"},
           {"12,13", "10,13",
            "line 3: coil:10 of modbus://10.0.0.6:502/1 is already used on line 2"},
           {"12,13", "12,12", "line 3: coil:12"},
           {"discrete:1", "discrete:0", "line 4: discrete:0"},
           {"discrete:1,,", "discrete:1,10,11", "line 4: coil:10"},
           {"discrete:1", "holding:4", "line 4: holding:4:3"},
           {"discrete:1", "input:9:2", "line 4: input:9:2"},
           {"I3", "i1", "line 4: channel \"i1\""},
           {"10,11", ",11", "line 2: trip_coil is empty"},
           {"holding:4:3", "holding:4:16", "line 3: closed_point must be"},
           {"discrete:0", "discrete:0:1", "line 2: closed_point must be"},
           {"input:9", "coil:9", "line 3: counter_point must be a whole register"},
           {"10.0.0.5", "10.0.0.500", "line 2: stream must be"},
           {"10.0.0.7", "239.0.0.7", "line 3: stream must be"},
           {"=5000", "=5000&group=10.0.0.1", "line 3: stream must be"},
           {"=5000", "=0&group=239.0.0.1", "line 3: stream must be"},
           {"502/1", "502/1?local_port=5", "line 2: breaker_device must be"},
           {"4712", "70000", "line 2: stream must be"},
           {"502/1", "502/250", "line 2: breaker_device must be"}}) {
    text = valid_text;
    text.replace(text.find(original), original.size(), replacement);
    EXPECT_THAT([&] { parse_text(); }, ThrowsMessage<InputError>(HasSubstr(expected)));
  }
}

TEST_F(PointMap, CloseIsSupervisedOnlyWithBothPoints) {
  EXPECT_FALSE(parse_text().at(0).breaker.is_close_supervised);
  text =
      "feeder,stream,voltage_channel,nominal_kv,load_channel,breaker_device,closed_point,trip_coil,"
      "close_coil,remote_point,lockout_point\n"
      "F1,tcp://10.0.0.5:4712/7,V1,33,I1,modbus://10.0.0.6:502/1,coil:0,10,11,coil:5,Interlocked\n"
      "F2,tcp://10.0.0.5:4712/7,V1,33,I2,modbus://10.0.0.6:502/1,coil:1,12,13,coil:5,\n"
      "Hospital,tcp://10.0.0.5:4712/7,V1,33,I3,modbus://10.0.0.6:502/1,coil:2,,,,\n";
  const std::vector<FeederPoints> rows = parse_text();
  EXPECT_TRUE(rows.at(0).breaker.is_close_supervised);
  EXPECT_EQ(rows.at(0).breaker.list_inputs(),
            (std::vector<ModbusPoint>{{ModbusTable::coil, 0}, {ModbusTable::coil, 5}}));
  EXPECT_FALSE(rows.at(1).breaker.is_close_supervised);
  text.replace(text.find("Interlocked"), 11, "yes");
  EXPECT_THAT([&] { parse_text(); },
              ThrowsMessage<InputError>(HasSubstr("line 2: lockout_point must be interlocked, ")));
}

TEST_F(PointMap, UnitsZeroAnd255AreOneDevice) {
  text.replace(text.find("1,discrete:0"), 12, "0,discrete:0");
  text.replace(text.find("1,discrete:1"), 12, "255,discrete:0");
  EXPECT_THAT([&] { parse_text(); }, ThrowsMessage<InputError>(HasSubstr("line 4: discrete:0")));
}

TEST_F(PointMap, NeedsARowForEveryFeederInService) {
  grid.feeders.push_back({.name = "F4"});
  EXPECT_THAT([&] { parse_text(); }, ThrowsMessage<InputError>(HasSubstr("F4 has no row")));
  grid.feeders.back().is_retired = true;
  EXPECT_EQ(parse_text().size(), 3);
}

TEST_F(PointMap, RefusesALocalPortThatTwoStreamsOfOneHostShare) {
  std::vector<FeederPoints> rows = parse_text();
  rows[0].stream.local_port = 5000;
  EXPECT_EQ(list_feeders(select_host_points({rows}, {{Role::relay, 1}}).feeders),
            std::vector{FeederId{1}});
  EXPECT_THROW(select_host_points({rows}, {{Role::relay, 0}, {Role::relay, 1}}), InputError);
}

TEST_F(PointMap, MulticastStreamsShareAPort) {
  text.replace(text.find("=5000"), 5, "=5000&group=239.1.2.3");
  text.replace(text.find("/7,"), 2, "/7?local_port=5000&group=239.1.2.3");
  const std::vector<FeederPoints> rows = parse_text();
  EXPECT_EQ(rows[0].stream, (DeviceAddress{"tcp", "10.0.0.5", 4712, 7, 5000, "239.1.2.3"}));
  EXPECT_FALSE(rows[0].stream.may_be_spontaneous());
  EXPECT_TRUE(rows[1].stream.may_be_spontaneous());
  EXPECT_EQ(select_host_points({rows}, {{Role::relay, 0}, {Role::relay, 1}}).feeders.size(), 2);
}

}  // namespace
}  // namespace zomara

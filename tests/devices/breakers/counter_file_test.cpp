#include "devices/breakers/counter_file.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr FeederId feeder{3};

TEST(CounterFile, ReadsTheColumnsOfEveryEarlierRelease) {
  std::string header = "format_version,feeder_index,movement_count,baseline_counter,baseline_count";
  std::string row = "1,3,5,9,3";
  CounterRecord expected{.movement_count = 5, .baseline = CounterBaseline{9, 3}};
  const auto parse_with_columns = [&](const std::string& names, const std::string& values) {
    header += names;
    row += values;
    return parse_counter_file(header + "\n" + row + "\n", "counters.csv").at(feeder);
  };
  EXPECT_EQ(parse_with_columns("", ""), expected);

  expected.is_opening_explained = true;
  expected.close_time = GridTime(1000s + 250ms);
  expected.is_coil_on = {false, true};
  EXPECT_EQ(parse_with_columns(",is_opening_explained,close_s,is_trip_coil_on,is_close_coil_on",
                               ",true,1000.250,false,true"),
            expected);

  expected.counter_id = 77;
  EXPECT_EQ(parse_with_columns(",counter_id", ",77"), expected);

  expected.is_unobserved = true;
  EXPECT_EQ(parse_with_columns(",is_unobserved", ",true"), expected);

  expected.previous_baseline = {57, 2};
  EXPECT_EQ(parse_with_columns(",previous_counter,previous_count", ",57,2"), expected);
  EXPECT_EQ(
      parse_counter_file(format_counter_file({{feeder, expected}}), "counters.csv").at(feeder),
      expected);
}

}  // namespace
}  // namespace zomara

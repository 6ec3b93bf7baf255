#include "concentrator/incident/unit_breakers.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

wire::MeterReading make_reading(SampleIndex index, bool is_online, float newest_mw) {
  wire::MeterReading reading;
  reading.set_sample_index(index);
  reading.set_is_online(is_online);
  reading.add_output_mw(newest_mw);
  reading.add_output_mw(100);
  return reading;
}

TEST(UnitBreakers, ShowTheNewestPositionSinceASample) {
  UnitBreakers breakers(2);
  breakers.add_reading(UnitId{1}, make_reading(10, true, 101));
  EXPECT_EQ(breakers.get_position(0, 10), UnitBreaker::unknown);
  EXPECT_EQ(breakers.get_position(1, 10), UnitBreaker::closed);
  EXPECT_EQ(breakers.get_position(1, 11), UnitBreaker::unknown);
  breakers.add_reading(UnitId{1}, make_reading(12, false, 50));
  breakers.add_reading(UnitId{1}, make_reading(11, true, 101));
  EXPECT_EQ(breakers.get_position(1, 11), UnitBreaker::open);
}

TEST(UnitBreakers, FrozenOrStaleMeterShowsNoClosedBreaker) {
  UnitBreakers breakers(1);
  breakers.add_reading(UnitId{0}, make_reading(10, true, 100));
  EXPECT_EQ(breakers.get_position(0, 10), UnitBreaker::unknown);
  breakers.add_reading(UnitId{0}, make_reading(11, true, std::nanf("")));
  EXPECT_EQ(breakers.get_position(0, 10), UnitBreaker::unknown);
}

}  // namespace
}  // namespace zomara

#include "common/calendar/time_zone.hpp"

#include <gmock/gmock.h>

#include "common/core/error.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

/// Its clocks change on 2027-03-28 from 02:00 to 03:00, and on 2027-10-31 from 03:00 to 02:00.
TimeZone load_berlin() { return TimeZone("Europe/Berlin"); }

GridTime parse_utc(std::string_view text) { return TimeZone().parse_time("time", text, {}); }

std::vector<double> list_hours(const std::vector<GridTime>& boundaries) {
  std::vector<double> hours;
  for (std::size_t index = 1; index < boundaries.size(); ++index) {
    hours.push_back(to_seconds(boundaries[index] - boundaries[index - 1]) / 3600);
  }
  return hours;
}

TEST(TimeZone, FormatsWithTheOffset) {
  const GridTime time(1'800'000'000'250ms);
  EXPECT_EQ(TimeZone("UTC").format_time(time), "2027-01-15T08:00:00.250Z");
  EXPECT_EQ(TimeZone("Asia/Kathmandu").format_time(time), "2027-01-15T13:45:00.250+05:45");
}

TEST(TimeZone, RefusesAnythingButAnIanaName) {
  for (const char* name : {"Mars/Olympus", "Europe", "Europe//Berlin", "zone.tab", "+01:00"}) {
    EXPECT_THROW(TimeZone{name}, InputError) << name;
  }
}

TEST(TimeZone, ParsesDatesOffsetsAndTheNextTimeOfDay) {
  const GridTime reference(1'800'000'000s);  // 09:00 in Berlin.
  for (const auto& [text, expected] :
       std::vector<std::pair<std::string, Duration>>{{"18:00", 9h},
                                                     {"9:00", 0h},
                                                     {"08:59:59", 24h - 1s},
                                                     {"2027-01-16", 15h},
                                                     {"2027-01-15 10:30", 90min},
                                                     {"2027-01-15T10:30Z", 150min},
                                                     {"2027-01-15T10:30:00.000-01:00", 210min}}) {
    EXPECT_EQ(load_berlin().parse_time("time", text, reference), reference + expected) << text;
  }
}

TEST(TimeZone, RefusesAnInvalidSkippedOrRepeatedTime) {
  for (const char* text : {"", "18", "25:00", "15/01/2027", "2027-02-30", "9999-01-01",
                           "infinite-future", "2027-03-28 02:30", "2027-10-31 02:30"}) {
    EXPECT_THROW(load_berlin().parse_time("time", text, {}), InputError) << text;
  }
}

TEST(TimeZone, PeriodsFollowTheLocalCalendar) {
  const TimeZone zone = load_berlin();
  const GridTime start = parse_utc("2027-10-30 12:00");
  EXPECT_THAT(list_hours(zone.split_interval(start, start + 48h, CalendarUnit::day, 3)),
              ElementsAre(10, 25, 13));
  EXPECT_THAT(list_hours(zone.split_interval(start, start + 48h, CalendarUnit::month, 3)),
              ElementsAre(35, 13));
  EXPECT_THAT(list_hours(zone.split_interval(start, start + 48h, CalendarUnit::hour, 48)),
              testing::Each(1));
  EXPECT_THROW(zone.split_interval(start, start + 48h, CalendarUnit::hour, 47), InputError);
}

}  // namespace
}  // namespace zomara

#include <cstdlib>

#include "common/calendar/time_zone.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): the tests have one thread.
std::string convert_to_utc(const char* variable, std::string_view text) {
  ::setenv("TZ", variable, 1);
  const TimeZone zone = TimeZone::load_system_zone();
  ::unsetenv("TZ");
  return TimeZone().format_time(zone.parse_time("--start", text, {}));
}
// NOLINTEND(concurrency-mt-unsafe)

TEST(SystemZone, PosixRuleIsNotReadAsUtc) {
  for (const char* variable : {"AST4", "GMT0BST,M3.5.0/1,M10.5.0"}) {
    EXPECT_INPUT_ERROR(convert_to_utc(variable, "2027-07-08 18:00"), "has no IANA name");
  }
  EXPECT_EQ(convert_to_utc("AST4", "2027-07-08 18:00-04:00"), "2027-07-08T22:00:00.000Z");
  EXPECT_EQ(convert_to_utc("America/Barbados", "2027-07-08 18:00"), "2027-07-08T22:00:00.000Z");
  for (const char* variable : {"UTC0", ""}) {
    EXPECT_EQ(convert_to_utc(variable, "2027-07-08 18:00"), "2027-07-08T18:00:00.000Z");
  }
}

}  // namespace
}  // namespace zomara

#include <cstdlib>

#include <gtest/gtest.h>

#include "common/calendar/time_zone.hpp"

namespace zomara {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe): the test has one thread.
/// The time should be 22:00 UTC, or an error.
TEST(KnownIssueTimeZone, PosixRuleIsReadAsUtc) {
  ::setenv("TZ", "AST4", 1);
  const TimeZone zone = TimeZone::load_system_zone();
  ::unsetenv("TZ");
  EXPECT_EQ(TimeZone().format_time(zone.parse_time("--start", "2027-01-08 18:00", {})),
            "2027-01-08T18:00:00.000Z");
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace zomara

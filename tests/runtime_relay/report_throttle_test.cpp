#include "runtime_relay/report_throttle.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

int count_reports_in_one_second(Duration lag) {
  ReportThrottle throttle;
  int count = 0;
  for (GridTime time(100s); time < GridTime(101s); time += sample_period) {
    count += throttle.admit_report(time + lag, time) ? 1 : 0;
  }
  return count;
}

TEST(ReportThrottle, LateRelayReportsLessButNeverFallsSilent) {
  EXPECT_EQ(count_reports_in_one_second(ReportThrottle::max_sample_age), 50);
  EXPECT_EQ(count_reports_in_one_second(100ms), 10);
}

}  // namespace
}  // namespace zomara

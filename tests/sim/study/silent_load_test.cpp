#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

/// Expects every promise to hold, and returns the relief time of the first loss.
double measure_relief_ms(const std::string& text) {
  const Scenario scenario = parse_scenario(text, "case.toml");
  const Verdict verdict = judge_run(scenario, run_study(scenario));
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  return verdict.incidents.at(0).relief_ms.at(0).value();
}

/// The paused relays resume within the time for a missed round, and the cut-off ones open at 1 s.
TEST(SilentLoadStudy, ReplacesStoppedRelaysBeforeTheDeadlineOfCutOffOnes) {
  EXPECT_LT(measure_relief_ms(R"(
      duration_s = 13.1
      system.backup_trip = false
      event = [{at_s = 3, type = 'crash', relays = 'rank:1-15'},
               {at_s = 3, type = 'pause', relays = 'rank:16-38', duration_s = 0.6},
               {at_s = 3, type = 'isolate', relays = 'rank:39-44'},
               {at_s = 3, type = 'unit_trip', unit = 'G01'}])"),
            500);
}

}  // namespace
}  // namespace zomara

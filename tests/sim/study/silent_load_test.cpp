#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

void expect_prompt_relief(const std::string& text, double max_shed_mw) {
  const Scenario scenario = parse_scenario(text, "case.toml");
  const Verdict verdict = judge_run(scenario, run_study(scenario));
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 500);
  EXPECT_LT(verdict.incidents.at(0).shed_mw, max_shed_mw);
}

/// The paused relays resume within the time for a missed round, and the cut-off ones open at 1 s.
TEST(SilentLoadStudy, ReplacesStoppedRelaysBeforeTheDeadlineOfCutOffOnes) {
  expect_prompt_relief(R"(
      duration_s = 13.1
      system.backup_trip = false
      event = [{at_s = 3, type = 'crash', relays = 'rank:1-15'},
               {at_s = 3, type = 'pause', relays = 'rank:16-38', duration_s = 0.6},
               {at_s = 3, type = 'isolate', relays = 'rank:39-44'},
               {at_s = 3, type = 'unit_trip', unit = 'G01'}])",
                       1.04 * 170);
}

/// The four substations have over a fifth of the cut, and less within the reach.
TEST(SilentLoadStudy, RelievesALossBeforeCutOffSubstationsOpen) {
  expect_prompt_relief(R"(
      duration_s = 13.2
      dispatch = 'peak'
      output_mw.G02 = 115
      event = [{at_s = 0, type = 'network', delay_ms = 20},
               {at_s = 3.079, type = 'unit_trip', unit = 'G02'},
               {at_s = 3.079, type = 'isolate', relays = 'substation:S02,S15,S18,S27'}])",
                       1.09 * 115);
}

/// The verdict excuses these relays, because their reports were lost.
TEST(SilentLoadStudy, OpensExcludedFeedersInOrderOnceTheyAreHeard) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 13.1
      system.backup_trip = false
      event = [{at_s = 2.85, type = 'crash', relays = 'rank:1-14'},
               {at_s = 2.85, type = 'isolate', relays = 'rank:84-91', direction = 'outbound', duration_s = 0.19},
               {at_s = 3, type = 'unit_trip', unit = 'G01'}])",
                                           "case.toml");
  const RunRecord record = run_study(scenario);
  const Verdict verdict = judge_run(scenario, record);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  const auto find_command_s = [&](std::size_t rank) {
    const auto row = std::ranges::find(record.breakers, record.initial_ranking.at(rank - 1),
                                       &BreakerRow::feeder);
    return row == record.breakers.end() ? scenario.duration_s : row->command_time_s;
  };
  for (std::size_t rank = 84; rank <= 91; ++rank) {
    EXPECT_THAT(find_command_s(rank) - find_command_s(92),
                testing::AllOf(testing::Gt(0.01), testing::Lt(0.07)))
        << "rank " << rank;
  }
}

}  // namespace
}  // namespace zomara

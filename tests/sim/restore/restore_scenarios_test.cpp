// Restore and manual shed on the whole system in virtual time. The promises alone do not say how
// much must be switched or in which order, so these tests add that.

#include <cmath>
#include <set>

#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

struct RestoreScenario : testing::Test {
  void run_scenario(const std::string& name,
                    const std::multiset<std::string>& expected_kinds = {}) {
    const Scenario scenario =
        load_scenario(ZOMARA_SOURCE_DIRECTORY "/tests/sim/restore/scenarios/" + name + ".toml");
    record = run_study(scenario);
    const Verdict verdict = judge_run(scenario, record);
    std::multiset<std::string> kinds;
    for (const Violation& violation : verdict.violations) {
      kinds.insert(violation.kind);
    }
    EXPECT_EQ(kinds, expected_kinds) << format_verdict(verdict);
    for (const BreakerRow& row : record.breakers) {
      if (row.operation == BreakerOperation::open) {
        open_feeders.insert(row.feeder);
        opened_mw += row.mw;
      } else {
        open_feeders.erase(row.feeder);
        closed_mw += row.mw;
        last_closing_s = row.time_s;
      }
    }
  }

  double find_island_nadir_hz(double start_s) const {
    double nadir_hz = HUGE_VAL;
    for (const IslandFrequencyRow& row : record.island_frequency) {
      if (row.frequency.time_s >= start_s) {
        nadir_hz = std::min(nadir_hz, row.frequency.min_hz);
      }
    }
    return nadir_hz;
  }

  RunRecord record;
  std::set<FeederId> open_feeders;
  double opened_mw = 0;
  double closed_mw = 0;
  double last_closing_s = 0;
};

TEST_F(RestoreScenario, UsesTheHeadroomAndLeavesOnlyTheCheapestFeedersOpen) {
  run_scenario("largest-unit");
  // 720 MW of capacity, less 36 MW of reserve and the load that stayed connected.
  EXPECT_NEAR(closed_mw, 720 - 36 - (780 - opened_mw), 5);
  ASSERT_FALSE(record.rankings.empty());
  for (const RankingRow& row : record.rankings.begin()->second) {
    EXPECT_EQ(open_feeders.contains(row.feeder), row.rank <= open_feeders.size()) << row.rank;
  }
}

TEST_F(RestoreScenario, CompletesAcrossALeaderCrash) {
  run_scenario("leader-crash");
  EXPECT_GT(last_closing_s, 45);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
}

TEST_F(RestoreScenario, ServesASteadyIslandAloneAndTheRestAfterRejoining) {
  run_scenario("two-islands");
  constexpr std::uint32_t first_southern_feeder = 8;
  for (const BreakerRow& row : record.breakers) {
    if (row.operation == BreakerOperation::close) {
      EXPECT_EQ(row.time_s < 95, to_index(row.feeder) >= first_southern_feeder) << row.time_s;
    }
  }
  EXPECT_GT(closed_mw, 25);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
  EXPECT_EQ(record.islands.back().buses.size(), 4);
}

TEST_F(RestoreScenario, BlackStartsADeadAreaAndSynchronizesIt) {
  run_scenario("dead-area");
  EXPECT_NEAR(opened_mw, 32, 1);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
  EXPECT_LT(last_closing_s, 72);
  EXPECT_EQ(record.islands.back().buses.size(), 4);
}

TEST_F(RestoreScenario, RebuildsTheGridAfterATotalBlackout) {
  run_scenario("black-start",
               /*expected_kinds=*/{"collapse", "under_frequency", "over_frequency"});
  EXPECT_GT(opened_mw, 60);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
  EXPECT_NEAR(record.frequency.back().min_hz, 60, 0.1);
}

TEST_F(RestoreScenario, DoesNotOutrunAUnitOnItsStartRamp) {
  run_scenario("starting-unit");
  EXPECT_THAT(open_feeders, testing::IsEmpty());
  EXPECT_NEAR(closed_mw, opened_mw, 0.5);
  EXPECT_GT(find_island_nadir_hz(62), 59.76);
}

TEST_F(RestoreScenario, DoesNotOutrunAUnitOnASlowStartRamp) {
  // The verdict counts the starting unit's capacity, as in `PausesForAUnitOnItsStartRamp`.
  run_scenario("slowly-starting-unit", /*expected_kinds=*/{"under_restore"});
  EXPECT_GT(closed_mw, 0);
  EXPECT_GT(find_island_nadir_hz(62), 59.76);
}

TEST_F(RestoreScenario, CompletesDespiteLineFaults) {
  run_scenario("line-faults");
  EXPECT_THAT(open_feeders, testing::IsEmpty());
}

TEST_F(RestoreScenario, CompletesSoonAfterEveryServerRestarts) {
  run_scenario("server-restart");
  EXPECT_THAT(open_feeders, testing::IsEmpty());
}

TEST_F(RestoreScenario, StopsAtASecondTrip) {
  run_scenario("second-trip");
  EXPECT_GT(closed_mw, 0);
  EXPECT_LT(last_closing_s, 47);
}

TEST_F(RestoreScenario, UndoesAManualShedEarlyInAScenario) {
  run_scenario("early-manual-shed");
  EXPECT_GT(opened_mw, 4);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
}

TEST_F(RestoreScenario, UndoesAManualShedThatOnlyNeighboursLogged) {
  run_scenario("unheard-manual-shed");
  EXPECT_GT(opened_mw, 3);
  EXPECT_THAT(open_feeders, testing::IsEmpty());
}

TEST_F(RestoreScenario, DelayedRequestUndoesOnlyEarlierOpenings) {
  run_scenario("delayed-restore");
  EXPECT_NEAR(closed_mw, 2, 1);
  EXPECT_NEAR(opened_mw, 6, 2);
}

TEST_F(RestoreScenario, ManualShedReachesItsAmountInsideTheSteadyBand) {
  run_scenario("large-manual-shed");
  EXPECT_NEAR(opened_mw, 80, 1.5);
  for (const FrequencyRow& row : record.frequency) {
    ASSERT_LT(row.max_hz, 50.2) << row.time_s;
  }
}

using KnownIssueRestoreScenario = RestoreScenario;

TEST_F(KnownIssueRestoreScenario, PausesForAUnitOnItsStartRamp) {
  run_scenario("starting-unit-pause", /*expected_kinds=*/{"under_restore"});
}

TEST_F(KnownIssueRestoreScenario, OutrunsAUnitThatBarelyRamps) {
  run_scenario("barely-ramping-unit", /*expected_kinds=*/{"no_recovery"});
  EXPECT_LT(find_island_nadir_hz(62), 59.76);
}

}  // namespace
}  // namespace zomara

#include <fstream>

#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

/// G01 trips at 170 MW. The first round opens by 0.2 s, and any replacement later.
void expect_relief_by_first_round(const Scenario& scenario, const RunRecord& record,
                                  double trip_s) {
  const Verdict verdict = judge_run(scenario, record);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  double shed_mw = 0;
  for (const BreakerRow& row : record.breakers) {
    shed_mw += row.operation == BreakerOperation::open && row.time_s < trip_s + 0.2 ? row.mw : 0;
  }
  EXPECT_NEAR(shed_mw, 170, 8);
}

TEST(BackupTripStudy, LogsTheReasonOfEachOpeningAndRestoresItWhateverItsRelayDid) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 60
      system.backup_trip = true
      event = [
        {at_s = 2.5, type = 'crash', relays = 'rank:1-10', duration_s = 5},
        {at_s = 2.5, type = 'pause', relays = 'rank:11-20', duration_s = 3},
        {at_s = 2.9, type = 'crash', relays = 'rank:21-30', duration_s = 0.1, disk = 'empty'},
        {at_s = 2.5, type = 'isolate', relays = 'rank:31-40', duration_s = 5},
        {at_s = 2.5, type = 'isolate', relays = 'rank:85-90', duration_s = 5, direction = 'inbound'},
        {at_s = 3, type = 'unit_trip', unit = 'G01'},
        {at_s = 38, type = 'restore'}])",
                                           "case.toml");
  const RunRecord record = run_study(scenario);
  expect_relief_by_first_round(scenario, record, 3);
  for (const LogRow& row : record.log) {
    EXPECT_TRUE(row.reason) << (*scenario.grid)[row.feeder].name;
  }
  // Restore begins with the highest ranks, so these include relays that gave no command.
  EXPECT_GT(std::ranges::count(record.breakers, BreakerOperation::close, &BreakerRow::operation),
            15);
}

TEST(BackupTripStudy, OpensFeedersWhoseRelaysFailedLongAgo) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 46
      system.backup_trip = true
      event = [{at_s = 0, type = 'crash', relays = 'rank:1-46'},
               {at_s = 35, type = 'unit_trip', unit = 'G01'}])",
                                           "case.toml");
  const RunRecord record = run_study(scenario);
  expect_relief_by_first_round(scenario, record, 35);
  EXPECT_EQ(record.rankings.at(record.breakers.at(0).table_version).at(0).state,
            RankingState::silent);
}

TEST(BackupTripStudy, OpensFailedRelaysFeedersWithNoNetwork) {
  const Scenario scenario = parse_scenario(R"(
      duration_s = 14
      system.backup_trip = true
      event = [{at_s = 2, type = 'crash', relays = 'rank:1-20'},
               {at_s = 2.5, type = 'isolate', relays = 'all'},
               {at_s = 3, type = 'unit_trip', unit = 'G01'}])",
                                           "case.toml");
  const Verdict verdict = judge_run(scenario, run_study(scenario));
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_LT(verdict.incidents.at(0).relief_ms.at(0).value(), 500);
}

TEST(BackupTripStudy, DriftingSensorOfACutOffRelayOpensNoOtherFeeder) {
  const RunRecord record = run_study(parse_scenario(R"(
      duration_s = 14
      system.backup_trip = true
      event = [{at_s = 1, type = 'isolate', relays = 'all'},
               {at_s = 1, type = 'crash', relays = 'rank:2-150'},
               {at_s = 2, type = 'sensor_fault', relays = 'rank:1-1', state = 'drifting', magnitude = -0.3}])",
                                                    "case.toml"));
  // Its own feeder opens, which shows that the relay took the drift for a loss.
  ASSERT_EQ(record.breakers.size(), 1);
  EXPECT_EQ(record.breakers[0].mode, TripMode::adaptive);
}

TEST(BackupTripStudy, CoversASubstationOfSeveralSlicesWhenAWholeSliceHasFailed) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/data/zomara", path);
  // S01 gets 64 feeders. The last 40 are the cheapest of all, and their relays fail.
  std::ofstream feeders(path / "feeders.csv", std::ios::app);
  for (int index = 0; index < 52; ++index) {
    feeders << "Added" << index << ",S01,1,1,industrial," << (index < 12 ? 50 : 0) << ",true\n";
  }
  feeders.close();
  const Scenario scenario = parse_scenario(R"(
      duration_s = 14
      grid = '.'
      system.backup_trip = true
      event = [{at_s = 0, type = 'crash', relays = 'rank:1-40'},
               {at_s = 3, type = 'unit_trip', unit = 'G01'}])",
                                           path / "case.toml");
  const RunRecord record = run_study(scenario);
  expect_relief_by_first_round(scenario, record, 3);
  EXPECT_EQ(std::ranges::count_if(record.breakers,
                                  [&](const BreakerRow& row) {
                                    return (*scenario.grid)[row.feeder].name.starts_with("Added");
                                  }),
            40);
}

}  // namespace
}  // namespace zomara

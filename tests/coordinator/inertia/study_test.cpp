#include <gtest/gtest.h>

#include "coordinator/inertia/trip_recording.hpp"
#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

/// The parameter is the ratio of true to nameplate inertia.
using InertiaStudyTest = testing::TestWithParam<double>;

TEST_P(InertiaStudyTest, CommitsEstimateWithinFivePercentAfterFirstTrip) {
  Scenario scenario = load_scenario(ZOMARA_SOURCE_DIRECTORY "/scenarios/largest-unit-trip.toml");
  scenario.plant.inertia_scale = GetParam();
  double committed_factor = 1;
  const RunRecord record = run_study(scenario, [&](const std::string& line) {
    constexpr std::string_view marker = "inertia factor is ";
    if (const std::size_t position = line.find(marker); position != std::string::npos) {
      committed_factor = std::stod(line.substr(position + marker.size()));
    }
  });
  std::vector<bool> is_online;
  is_online.reserve(scenario.grid->units.size());
  for (std::size_t index = 0; index < scenario.grid->units.size(); ++index) {
    is_online.push_back(scenario.plant.output_mw[index] > 0 &&
                        scenario.grid->units[index].name != record.losses.at(0).source);
  }
  EXPECT_NEAR(committed_factor / compute_true_factor(*scenario.grid, scenario.plant, is_online), 1,
              0.05);
  EXPECT_GT(judge_run(scenario, record).incidents.at(0).nadir_hz, 48.8);
}

INSTANTIATE_TEST_SUITE_P(WrongNameplates, InertiaStudyTest, testing::Values(0.8, 1.2));

TEST(InertiaStudy, CoordinatorThatMissedTheTripLearnsNothingFromIt) {
  Scenario scenario =
      load_scenario(ZOMARA_SOURCE_DIRECTORY "/tests/coordinator/inertia/missed-trip.toml");
  std::string log;
  run_study(scenario, [&](const std::string& line) { log += line + '\n'; });
  EXPECT_NE(log.find("after trip 1"), std::string::npos) << log;
  EXPECT_EQ(log.find("after trip 2"), std::string::npos) << log;
}

}  // namespace
}  // namespace zomara

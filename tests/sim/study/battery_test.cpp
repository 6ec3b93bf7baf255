#include <gmock/gmock.h>

#include "sim/study/study.hpp"
#include "sim/verdict/verdict.hpp"

namespace zomara {
namespace {

class BatteryStudy : public testing::Test {
 protected:
  /// G07 trips with 36 MW at 1.5 s. `tables` follow that event. Returns the first incident.
  IncidentSummary study_trip(const std::string& tables, double duration_s = 12) {
    const Scenario scenario = parse_scenario(
        "seed = 707000002\ngrid = '.'\nduration_s = " + std::to_string(duration_s) +
            "\n[[event]]\nat_s = 1.5\ntype = 'unit_trip'\nunit = 'G07'\n" + tables,
        std::filesystem::path(ZOMARA_SOURCE_DIRECTORY) / "examples/batteries/test.toml");
    record = run_study(scenario);
    const Verdict verdict = judge_run(scenario, record);
    EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
    return verdict.incidents.at(0);
  }

  RunRecord record;
};

TEST_F(BatteryStudy, CoversTripBesideCutOffRelaysAndHandsOutputBack) {
  const IncidentSummary incident = study_trip(
      "[[event]]\nat_s = 1\ntype = 'isolate'\nrelays = 'rank:1-20'\nduration_s = 12\n"
      "[[event]]\nat_s = 1.6\ntype = 'crash'\nnodes = ['concentrator:0']\n",
      20);
  EXPECT_EQ(incident.opening_count, 0);
  EXPECT_NEAR(incident.battery_mw, 36, 1);
  EXPECT_LT(incident.relief_ms.at(0).value(), 500);
  EXPECT_THAT(record.unit_commands.back().delivered_mw,
              testing::AllOf(testing::Gt(16), testing::Lt(17.5)));
}

TEST_F(BatteryStudy, ExchangesEmptyingBatteryForFeeders) {
  // B02 can sustain 13 MW for 60 s, and B01 all of its 25 MW.
  study_trip("[plant]\nstate_of_charge = 0.038\n", 80);
  EXPECT_EQ(record.losses.size(), 1) << "a battery has emptied";
  ASSERT_FALSE(record.breakers.empty());
  EXPECT_GT(record.breakers.front().time_s, 30);
  EXPECT_GT(std::ranges::min(record.frequency, {}, &FrequencyRow::min_hz).min_hz, 49.8);
}

}  // namespace
}  // namespace zomara

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "common/input/files.hpp"
#include "sim/plant/network_state.hpp"
#include "sim/sweep/oracle.hpp"
#include "sim/sweep/statistics.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

RunRecord make_empty_record(const Scenario& scenario) {
  return {.initial_ranking = parse_relay_selector("all", *scenario.grid).feeders};
}

std::size_t count_final_islands(const Scenario& scenario) {
  std::vector<std::size_t> lines;
  for (const ScenarioEvent& event : scenario.events) {
    if (event.type == EventType::line_trip) {
      lines.push_back(event.line);
    }
  }
  return find_islands(*scenario.grid, lines).get_count();
}

TEST(Generator, OnlySplitsSplitsTheGridAndEachNewProfileDrawsEveryFamily) {
  const Scenario base = make_base_scenario({});
  for (const auto& [profile, family_count] :
       {std::pair(Profile::substations, 5), {Profile::short_circuits, 18}, {Profile::splits, 12}}) {
    std::set<std::string> families;
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      const Scenario scenario = generate_scenario(profile, base, seed);
      ASSERT_EQ(count_final_islands(scenario), profile == Profile::splits ? 2 : 1) << scenario.text;
      ASSERT_LE(std::ranges::count(scenario.events, EventType::meter_fault, &ScenarioEvent::type),
                1);
      families.insert(scenario.family);
    }
    EXPECT_EQ(families.size(), family_count);
  }
}

TEST(Oracle, ShedsAnIslandsImportOnlyThere) {
  const Scenario scenario = parse_scenario(R"(duration_s = 12
      dispatch = "night"
      event = [{at_s = 1, type = 'line_trip', line = 'L08'},
               {at_s = 1, type = 'line_trip', line = 'L22'}])",
                                           "case.toml");
  const Verdict verdict = run_oracle(scenario, make_empty_record(scenario));
  ASSERT_EQ(verdict.incidents.size(), 2) << format_verdict(verdict);
  const auto [surplus, deficit] =
      std::ranges::minmax(verdict.incidents, {}, &IncidentSummary::deficit_mw);
  EXPECT_EQ(surplus.opening_count, 0);
  EXPECT_GT(deficit.deficit_mw, 30);
  EXPECT_NEAR(deficit.shed_mw, deficit.deficit_mw, 0.1 * deficit.deficit_mw);
  EXPECT_FALSE(verdict.is_collapsed);
}

TEST(Baselines, FixedStagesSaveATripThatCollapsesWithNoShed) {
  const Scenario scenario = parse_scenario(
      "duration_s = 12\nevent = [{at_s = 1, type = 'unit_trip', unit = 'G01'}]", "case.toml");
  const OutcomeComparison comparison =
      compare_with_baselines(scenario, run_without_shed(scenario, make_empty_record(scenario)));
  EXPECT_EQ(comparison.outcome, Outcome::collapse);
  EXPECT_EQ(comparison.baselines.at("no_shed"), Outcome::collapse);
  EXPECT_LT(comparison.baselines.at("fixed_stages"), Outcome::collapse);
}

/// G01's bus is cut off and trips on over-frequency. Fixed stages save the rest of the grid.
TEST(Baselines, IslandThatNothingSavesHidesNoCollapseOfAnother) {
  const Scenario scenario = parse_scenario(R"(duration_s = 12
      event = [{at_s = 1, type = 'line_trip', line = 'L01'},
               {at_s = 1, type = 'line_trip', line = 'L30'}])",
                                           "case.toml");
  const RunRecord record = run_without_shed(scenario, make_empty_record(scenario));
  const OutcomeComparison comparison = compare_with_baselines(scenario, record);
  EXPECT_EQ(comparison.outcome, Outcome::collapse);
  EXPECT_TRUE(comparison.is_harmful());
  const Verdict oracle = run_oracle(scenario, record);
  ASSERT_TRUE(oracle.is_collapsed);
  EXPECT_TRUE(is_excluded(oracle, oracle, false));
  EXPECT_FALSE(is_excluded(judge_shed(scenario, record), oracle, true));
}

TEST(Baselines, OpeningInAHarmlessFaultIsBrokenAndItsOverFrequencyIsHarmful) {
  const Scenario scenario = parse_scenario(R"(duration_s = 3
      event = [{at_s = 1, type = 'short_circuit', substation = 'S06', duration_s = 0.08}])",
                                           "case.toml");
  RunRecord record = run_without_shed(scenario, make_empty_record(scenario));
  record.breakers.push_back({.time_s = 1.2, .operation_count = 1, .mw = 3});
  record.breakers.push_back({.time_s = 1.2, .feeder = FeederId{1}, .operation_count = 1, .mw = 1});
  record.log.push_back(
      {.feeder = FeederId{1}, .operation_count = 1, .reason = ReportedReason{"own_bound"}});
  const ScenarioResult result = evaluate_run(Profile::short_circuits, scenario, record);
  EXPECT_EQ(result.false_opening_count, 2);
  EXPECT_EQ(result.own_estimate_mw / result.automatic_mw, 0.25);
  EXPECT_THAT(result.oracle_failures, testing::IsEmpty());
  EXPECT_FALSE(result.comparison.is_harmful());
  record.frequency.back().max_hz = 51.1;
  EXPECT_TRUE(evaluate_run(Profile::short_circuits, scenario, record).comparison.is_harmful());
}

TEST(SweepStatistics, CountsOnlyOutcomesThatABaselineImproves) {
  using enum Outcome;
  SweepStatistics statistics;
  std::uint64_t seed = 0;
  for (const auto& [outcome, baseline] : {std::pair(collapse, excursion),
                                          {collapse, collapse},
                                          {excursion, within_limits},
                                          {excursion, excursion}}) {
    statistics.add_result(
        {.seed = ++seed,
         .failures = {{"over_frequency", "message"}},
         .comparison = {outcome, {{"no_shed", collapse}, {"fixed_stages", baseline}}}});
  }
  const auto summary = nlohmann::json::parse(statistics.format_json());
  EXPECT_EQ(summary["totals"]["harmful_count"], 2);
  EXPECT_EQ(summary["totals"]["harmful_collapse_count"], 1);
  EXPECT_EQ(summary["failures"]["harmful"]["seeds"].dump(), "[1,3]");
}

TEST(ResultFile, LoadsALineWithNoOutcomes) {
  const TemporaryDirectory directory;
  write_file(
      directory / "results.jsonl",
      R"({"format_version":2,"profile":"relief","seed":7,"family":"","tags":[],)"
      R"("duration_s":12,"mw_scale":1,"line_fault_count":0,"false_opening_count":0,)"
      R"("failures":{},"oracle_failures":{},"is_excluded":false,"incidents":[],"measures":{}})");
  EXPECT_EQ(load_results(directory / "results.jsonl").at(0).seed, 7);
}

}  // namespace
}  // namespace zomara

#include "sim/sweep/sweep.hpp"

#include <nlohmann/json.hpp>

#include "common/input/files.hpp"
#include "sim/study/study.hpp"
#include "sim/sweep/oracle.hpp"
#include "sim/sweep/statistics.hpp"
#include "support/input_error.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

ScenarioResult make_result(std::uint64_t seed) {
  const LossResult loss{.mw = 100, .is_relieved = true, .relief_ms = static_cast<double>(seed)};
  return {
      .seed = seed,
      .incidents = {{.losses = {loss}, .deficit_mw = 100, .net_deficit_mw = 100, .shed_mw = 95}}};
}

TEST(SweepStatistics, CountsABrokenPromiseAsAMissAndLeavesOutExcludedScenarios) {
  SweepStatistics statistics;
  for (std::uint64_t seed = 1; seed <= 101; ++seed) {
    ScenarioResult result = make_result(seed);
    result.is_excluded = seed == 101;
    if (seed >= 100) {
      result.failures["over_shed"] = "message";
    }
    statistics.add_result(result);
  }
  const auto summary = nlohmann::json::parse(statistics.format_json());
  EXPECT_EQ(summary["totals"]["broken_count"], 1);
  EXPECT_EQ(summary["totals"]["excluded_count"], 1);
  EXPECT_EQ(summary["totals"]["shed_to_deficit_ratio"], 0.95);
  EXPECT_EQ(summary["distributions"]["relief_ms"]["p99"], 99);
  EXPECT_EQ(summary["distributions"]["relief_ms"]["max"], 100);
  EXPECT_TRUE(summary["distributions"]["relief_or_miss_ms"]["max"].is_null());
  EXPECT_EQ(summary["failures"]["over_shed"]["seeds"].dump(), "[100]");
}

TEST(SweepStatistics, CountsTheUrgentImportsOfEverySurvivableScenario) {
  SweepStatistics statistics;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    ScenarioResult result = make_result(seed);
    result.incidents[0].losses[0].is_urgent_import = seed > 1;
    result.failures[seed == 2 ? "over_frequency" : collapse_kind] = "message";
    if (seed % 2 == 0) {
      result.oracle_failures = result.failures;
      result.is_excluded = true;
    }
    statistics.add_result(result);
  }
  const auto summary = nlohmann::json::parse(statistics.format_json());
  EXPECT_EQ(summary["totals"]["survivable_count"], 3);
  EXPECT_EQ(summary["totals"]["survivable_broken_count"], 2);
  EXPECT_EQ(summary["totals"]["survivable_excluded_count"], 1);
  EXPECT_EQ(summary["distributions"]["urgent_import_relief_ms"]["min"], 2);
  EXPECT_EQ(summary["distributions"]["urgent_import_relief_ms"]["max"], 3);
}

TEST(ResultFile, RoundTripsAndRejectsAnUnknownVersion) {
  const TemporaryDirectory directory;
  const std::string line = format_result_line(make_result(7));
  write_file(directory / "results.jsonl", line + '\n' + line);
  EXPECT_EQ(format_result_line(load_results(directory / "results.jsonl").at(1)), line);
  write_file(directory / "results.jsonl", line + R"({"format_version": 3})");
  EXPECT_INPUT_ERROR(load_results(directory / "results.jsonl"), "line 2: format_version must be 2");
}

TEST(Oracle, SavesTheLargestTripOnlyIfItCanOpenBreakers) {
  const Scenario scenario = parse_scenario(
      "duration_s = 12\nevent = [{at_s = 1.005, type = 'unit_trip', unit = 'G01'}]", "case.toml");
  RunRecord record{.initial_ranking = parse_relay_selector("all", *scenario.grid).feeders};
  EXPECT_TRUE(run_oracle(scenario, record).is_passed());
  for (const FeederId feeder : record.initial_ranking) {
    record.faults.push_back({0, 12, to_node(feeder), FaultType::crash});
  }
  EXPECT_FALSE(run_oracle(scenario, record).is_passed());
}

TEST(Oracle, ShedsTheNetDeficitAfterALoadLoss) {
  const Scenario scenario = parse_scenario(R"(duration_s = 12
      event = [{at_s = 1, type = 'load_step', substation = 'S05', mw = -50},
               {at_s = 1.5, type = 'unit_trip', unit = 'G02'}])",
                                           "case.toml");
  const Verdict verdict = run_oracle(
      scenario, {.initial_ranking = parse_relay_selector("all", *scenario.grid).feeders});
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_NEAR(verdict.incidents.at(0).shed_mw, 60, 3);
}

TEST(SweepStatistics, BoundsTheFailureRateOfEachClassAndCountsAvoidableCollapses) {
  SweepStatistics statistics;
  for (std::uint64_t seed = 1; seed <= 102; ++seed) {
    ScenarioResult result = make_result(seed);
    result.incidents[0].losses[0].is_unit = seed <= 100;
    if (seed > 100) {
      result.failures = {{collapse_kind, "message"}, {"under_frequency", "message"}};
    }
    if (seed == 102) {
      result.oracle_failures = result.failures;
      result.is_excluded = true;
    }
    statistics.add_result(result);
  }
  const auto summary = nlohmann::json::parse(statistics.format_json());
  // With no failure in n trials, the bound is 1 - 0.05^(1/n).
  EXPECT_NEAR(summary["failure_rates"]["unit/single/from100"]["bound"], 2.951, 0.001);
  EXPECT_EQ(summary["failure_rates"]["unitless/single/from100"]["percent"], 100);
  EXPECT_EQ(summary["totals"]["collapse_count"], 2);
  EXPECT_EQ(summary["totals"]["avoidable_collapse_count"], 1);
  EXPECT_EQ(summary["totals"]["avoidable_excursion_count"], 1);
  EXPECT_EQ(summary["distributions"]["unitless_relief_ms"]["max"], 101);
  EXPECT_EQ(summary["exclusions"][collapse_kind]["seeds"].dump(), "[102]");
}

TEST(Sweep, KeepsTheRecordOnlyIfTheCheckerDisagrees) {
  const TemporaryDirectory directory;
  for (const bool is_agreeing : {true, false}) {
    run_sweep(make_base_scenario({}),
              {.profile = Profile::steady,
               .count = 1,
               .output_directory = directory.get_path(),
               .checker_program = is_agreeing ? "/bin/true" : "/bin/false"},
              [&](const Scenario& /*scenario*/, const ScenarioResult& result) {
                EXPECT_NE(result.failures.contains("checker_disagreement"), is_agreeing);
              });
    EXPECT_NE(std::filesystem::exists(directory / "records/steady-1/frequency.csv"), is_agreeing);
  }
}

TEST(Sweep, ComparesEachPromiseWithTheChecker) {
  const TemporaryDirectory directory;
  write_file(directory / "checker", "#!/bin/sh\necho '4 log: held'; echo '3 order: BROKEN'\n");
  permissions(directory / "checker", std::filesystem::perms::owner_all);
  std::map<std::string, std::string> failures;
  run_sweep(make_base_scenario({}),
            {.profile = Profile::steady,
             .count = 1,
             .output_directory = directory.get_path(),
             .checker_program = directory / "checker"},
            [&](const Scenario& /*scenario*/, const ScenarioResult& result) {
              failures = result.failures;
            });
  EXPECT_THAT(failures["checker_disagreement"], testing::HasSubstr("3 order"));
}

TEST(Oracle, CountsOnlyASwingThatPrecedesTheFirstLoss) {
  RunRecord record;
  record.frequency = {{.time_s = 1, .min_hz = 49.99, .max_hz = 50.01},
                      {.time_s = 2, .min_hz = 49.9, .max_hz = 50.1}};
  record.losses = {{.time_s = 1.5}};
  EXPECT_FALSE(has_swing_before_loss(record));
  record.losses[0].time_s = 2.5;
  EXPECT_TRUE(has_swing_before_loss(record));
}

TEST(Oracle, DetectsAGridThatIsUnstableWithNoEvent) {
  EXPECT_FALSE(is_grid_unstable(parse_scenario("duration_s = 40", "case.toml")));
  EXPECT_TRUE(is_grid_unstable(parse_scenario(
      R"(seed = 12
      duration_s = 40
      dispatch = "night"
      output_mw = {G03 = 0, G04 = 77, G06 = 60, G08 = 16}
      plant = {open_lines = ["L02"], load_voltage_exponent = 1.5})",
      "case.toml")));
}

TEST(Oracle, StartsItsPlantWhenTheStudyDid) {
  // This grid swings apart while the fleet is arming.
  const Scenario scenario = generate_scenario(Profile::relief, make_base_scenario({}), 160030167);
  const RunRecord record = run_study(scenario);
  const Verdict oracle = run_oracle(scenario, record);
  ASSERT_TRUE(oracle.is_collapsed);
  EXPECT_NEAR(oracle.incidents.at(0).losses.at(0).time_s, record.losses.at(0).time_s, 0.1);
}

TEST(Oracle, ExcusesOnlyTheSameKindInTheSameIncident) {
  const auto make_verdict = [](const char* kind, std::size_t incident_index) {
    return Verdict{.violations = {{Promise::shed, kind, "", incident_index}}};
  };
  const Verdict oracle = make_verdict("no_recovery", 0);
  EXPECT_TRUE(is_excluded(make_verdict("no_recovery", 0), oracle, false));
  EXPECT_FALSE(is_excluded(make_verdict("no_recovery", 1), oracle, false));
  EXPECT_FALSE(is_excluded(make_verdict("over_shed", 0), oracle, false));
}

TEST(Oracle, ExcusesNoViolationThatIsLargerThanItsOwn) {
  const auto make_verdict = [](double size) {
    return Verdict{.violations = {{Promise::shed, "under_frequency", "", 0, size}}};
  };
  EXPECT_TRUE(is_excluded(make_verdict(0.1), make_verdict(0.1), false));
  EXPECT_FALSE(is_excluded(make_verdict(0.11), make_verdict(0.1), false));
}

TEST(Oracle, LostIslandExcusesOnlyItsFrequenciesAndAnUnderShed) {
  const Verdict oracle{.incidents = {{.is_island_collapsed = true}}};
  const auto is_excused = [&](const char* kind) {
    Verdict verdict = oracle;
    verdict.violations = {{Promise::shed, kind, "", 0}};
    return is_excluded(verdict, oracle, false);
  };
  EXPECT_TRUE(is_excused("under_frequency"));
  EXPECT_TRUE(is_excused("under_shed"));
  EXPECT_FALSE(is_excused("over_shed"));
  EXPECT_FALSE(is_excused("inversion"));
}

TEST(Oracle, UnstableGridExcusesOnlyAmountsAndFrequencies) {
  EXPECT_TRUE(is_excluded({.violations = {{Promise::shed, "over_shed", "", 0}}}, {}, true));
  for (const Violation& violation :
       {Violation{Promise::shed, collapse_kind}, Violation{Promise::shed, "false_opening"},
        Violation{Promise::views, "stale_view"}}) {
    EXPECT_FALSE(is_excluded({.violations = {violation}}, {}, true)) << violation.kind;
  }
}

}  // namespace
}  // namespace zomara

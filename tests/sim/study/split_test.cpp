#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/input/files.hpp"
#include "sim/run_report/run_report.hpp"
#include "sim/study/study.hpp"
#include "sim/sweep/generator.hpp"
#include "sim/verdict/verdict.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

struct Split {
  std::string name;
  std::string dispatch;
  std::vector<std::string> lines;
  std::string settings;
};

Scenario make_scenario(const Split& split) {
  std::string text =
      fmt::format("duration_s = 14\ndispatch = '{}'\n{}\n", split.dispatch, split.settings);
  for (const std::string& line : split.lines) {
    text += fmt::format("[[event]]\nat_s = 2.013\ntype = 'line_trip'\nline = '{}'\n", line);
  }
  return parse_scenario(text, "split.toml");
}

using SplitStudy = testing::TestWithParam<Split>;

TEST_P(SplitStudy, BothIslandsSurviveAndOnlyTheImportingOneSheds) {
  const Scenario scenario = make_scenario(GetParam());
  const RunRecord record = run_study(scenario);
  ASSERT_EQ(record.islands.size(), 2);
  EXPECT_THAT(record.losses, testing::IsEmpty());
  const IslandRow& importer = *std::ranges::max_element(record.islands, {}, &IslandRow::import_mw);
  EXPECT_THAT(record.breakers, testing::Not(testing::IsEmpty()));
  for (const BreakerRow& row : record.breakers) {
    EXPECT_THAT(importer.buses, testing::Contains((*scenario.grid)[row.feeder].bus));
  }
  for (const auto& [island, row] : record.island_frequency) {
    ASSERT_GT(row.min_hz, 48) << "island " << island << " at " << row.time_s << " s";
    ASSERT_TRUE(island != importer.island || row.max_hz < 51.5) << row.time_s << " s";
  }
  for (std::size_t index = 1; index < record.tables.size(); ++index) {
    ASSERT_LE(record.tables[index].committed_s - record.tables[index - 1].committed_s, 2);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Study, SplitStudy,
    testing::Values(
        Split{"minority_imports", "night", {"L08", "L22"}},
        Split{"minority_imports_without_wiring",
              "night",
              {"L08", "L22"},
              "[system]\nbackup_trip = false\nunit_meters = false"},
        Split{"one_substation_imports", "peak", {"L11", "L12", "L44"}, "[output_mw]\nG14 = 8"},
        Split{"majority_imports", "day", {"L07", "L22", "L42"}}),
    [](const testing::TestParamInfo<Split>& info) { return info.param.name; });

// The source at Bay may be on either side, so the split's surplus of 1 MW is sized at 4 MW.
TEST(SplitStudyUnits, NearlyBalancedIslandShedsNothingAndKeepsItsArmedUnits) {
  Scenario scenario = parse_scenario(fmt::format(R"(seed = 762638
grid = "{}/examples/small-island"
duration_s = 18.5
event = [
  {{at_s = 2.017, type = "line_trip", line = "East"}},
  {{at_s = 2.017, type = "line_trip", line = "West"}},
  {{at_s = 5.105, type = "generation_loss", substation = "Bay", mw = 6.467}},
])",
                                                 ZOMARA_SOURCE_DIRECTORY),
                                     "split.toml");
  const auto grid = std::make_shared<Grid>(*scenario.grid);
  for (Unit& unit : grid->units) {
    unit.control = UnitControl::trip;
  }
  scenario.grid = grid;
  const RunRecord record = run_study(scenario);
  const Verdict verdict = judge_run(scenario, record);
  EXPECT_EQ(record.losses.size(), 1) << format_verdict(verdict);
  EXPECT_EQ(verdict.incidents.at(0).shed_mw, 0) << format_verdict(verdict);
}

TEST(SplitStudyLinks, ConcentratorsThatFirstHearASplitGridOpenNothing) {
  const Scenario scenario = generate_scenario(Profile::splits, make_base_scenario({}), 903000044);
  const Verdict verdict = judge_run(scenario, run_study(scenario));
  ASSERT_TRUE(verdict.incidents.at(1).is_wide_area_down);
  EXPECT_GT(verdict.incidents[0].peak_hz, 51.5);
  EXPECT_EQ(verdict.false_opening_count, 0) << format_verdict(verdict);
}

TEST(SplitStudyLinks, SmallIslandAboveNominalFrequencyOpensNothingWhenLinksReturn) {
  const Scenario scenario = generate_scenario(Profile::splits, make_base_scenario({}), 903010065);
  const Verdict verdict = judge_run(scenario, run_study(scenario));
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

TEST(SplitStudyFile, ImportingIslandKeepsEveryPromiseWhileTheOtherCollapses) {
  const Scenario scenario = load_scenario(
      ZOMARA_SOURCE_DIRECTORY "/tests/sim/study/known_failures/surplus-island-collapses.toml");
  const RunRecord record = run_study(scenario);
  const Verdict verdict = judge_run(scenario, record);
  ASSERT_GT(verdict.incidents.at(1).deficit_mw, 100);
  for (const Violation& violation : verdict.violations) {
    EXPECT_TRUE(violation.kind == collapse_kind || violation.incident_index == 0)
        << violation.message;
  }

  const TemporaryDirectory directory;
  write_run_report(directory.get_path(), scenario, record, verdict);
  const std::string html = read_file(directory.get_path() / "report.html");
  EXPECT_THAT(html, testing::HasSubstr(verdict.incidents[0].island + ", surplus of"));
  EXPECT_THAT(html, testing::HasSubstr(verdict.incidents[1].island + ", relief in"));
  for (const Feeder& feeder : scenario.grid->feeders) {
    if (std::ranges::count(record.islands.at(0).buses, feeder.bus) > 0) {
      EXPECT_EQ(html.find('>' + feeder.name + '<'), std::string::npos) << feeder.name;
    }
  }
}

}  // namespace
}  // namespace zomara

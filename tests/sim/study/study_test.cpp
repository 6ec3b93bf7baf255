#include "sim/study/study.hpp"

#include <fstream>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/input/files.hpp"
#include "sim/record/record_writer.hpp"
#include "sim/scenario/schema.hpp"
#include "sim/sweep/oracle.hpp"
#include "sim/sweep/result.hpp"
#include "sim/verdict/verdict.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using Path = std::filesystem::path;

std::set<Path> list_scenario_files(std::initializer_list<const char*> directories = {
                                       "scenarios", "tests/sim/study/scenarios"}) {
  std::set<Path> paths;
  for (const char* directory : directories) {
    for (const auto& entry :
         std::filesystem::directory_iterator(Path(ZOMARA_SOURCE_DIRECTORY) / directory)) {
      if (entry.path().extension() == ".toml") {
        paths.insert(entry.path());
      }
    }
  }
  return paths;
}

Scenario load_source_scenario(const Path& relative_path) {
  return load_scenario(Path(ZOMARA_SOURCE_DIRECTORY) / relative_path);
}

Verdict judge_study(const Scenario& scenario) { return judge_run(scenario, run_study(scenario)); }

std::map<Path, std::string> study_to_files(const Scenario& scenario) {
  const TemporaryDirectory directory;
  write_record(directory.get_path(), run_study(scenario), *scenario.grid);
  std::map<Path, std::string> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    files[entry.path().filename()] = read_file(entry.path());
  }
  return files;
}

/// `basic` has neither `unit_meters` nor `backup_trip`, and `full` has both.
enum class Wiring : std::uint8_t { basic, full };

Scenario set_wiring(Wiring wiring, Scenario scenario) {
  scenario.options.unit_meters = scenario.options.backup_trip = wiring == Wiring::full;
  return scenario;
}

std::string format_wiring(Wiring wiring) { return wiring == Wiring::full ? "full" : "basic"; }

using WiredFile = std::pair<Path, Wiring>;

/// A sanitized study is several times slower, so such a build runs the full wiring for only a
/// sample of the files.
std::vector<WiredFile> list_wired_files(const std::set<Path>& paths) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  constexpr std::size_t full_wiring_stride = 16;
#else
  constexpr std::size_t full_wiring_stride = 1;
#endif
  std::vector<WiredFile> files;
  for (std::size_t index = 0; const Path& path : paths) {
    files.emplace_back(path, Wiring::basic);
    if (index++ % full_wiring_stride == 0) {
      files.emplace_back(path, Wiring::full);
    }
  }
  return files;
}

class ScenarioFile : public testing::TestWithParam<WiredFile> {
 protected:
  static Scenario load_wired_scenario() {
    return set_wiring(GetParam().second, load_scenario(GetParam().first));
  }
};

TEST_P(ScenarioFile, HoldsEveryPromise) {
  const Scenario scenario = load_wired_scenario();
  const RunRecord record = run_study(scenario);
  const Verdict verdict = judge_run(scenario, record);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_NEAR(-record.plant_start_s, scenario.warm_up_s, 1e-6)
      << "the relays were armed after warm_up_s, which moved the noise at the events";
}

std::string format_test_name(const testing::TestParamInfo<WiredFile>& info) {
  std::string name = info.param.first.stem();
  std::ranges::replace(name, '-', '_');
  return name + "_" + format_wiring(info.param.second);
}

INSTANTIATE_TEST_SUITE_P(Study, ScenarioFile,
                         testing::ValuesIn(list_wired_files(list_scenario_files())),
                         format_test_name);

/// Each of these files shows an open bug. Its comments `expected_failure` name every kind of
/// violation, with the sum of its sizes. Where the full wiring differs, comments
/// `expected_with_full_wiring` name its own. A wiring with `none` holds every promise. A fix moves
/// its file to tests/sim/study/scenarios.
using KnownFailure = ScenarioFile;
using SizesByKind = std::map<std::string, double>;

/// Returns nothing if `scenario` has no comment `key`.
std::optional<SizesByKind> read_expected_sizes(const Scenario& scenario, const std::string& key) {
  const std::string prefix = "# " + key + ": ";
  std::optional<SizesByKind> sizes;
  std::istringstream text(scenario.text);
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with(prefix)) {
      sizes = sizes.value_or(SizesByKind{});
      std::string kind;
      double size = 0;
      std::istringstream(line.substr(prefix.size())) >> kind >> size;
      if (kind != "none") {
        sizes->emplace(kind, size);
      }
    }
  }
  return sizes;
}

SizesByKind sum_violation_sizes(const Verdict& verdict) {
  SizesByKind sizes;
  for (const Violation& violation : verdict.violations) {
    sizes[violation.kind] += violation.size;
  }
  return sizes;
}

bool has_each_kind(const Verdict& verdict, const std::set<std::string>& kinds) {
  return std::ranges::all_of(kinds, [&](const std::string& kind) {
    return std::ranges::count(verdict.violations, kind, &Violation::kind) > 0;
  });
}

/// A small change of a latency or an estimate can hide a marginal bug without fixing it, so the
/// test's failure says whether later events still show `kinds`.
std::string describe_shifted_studies(Scenario scenario, const std::set<std::string>& kinds) {
  constexpr int shift_count = 12;
  constexpr double shift_s = 0.1;
  for (int index = 1; index <= shift_count; ++index) {
    scenario.duration_s += shift_s;
    for (ScenarioEvent& event : scenario.events) {
      event.at_s += shift_s;
    }
    if (has_each_kind(judge_study(scenario), kinds)) {
      return fmt::format("it still occurs with every event {:.1f} s later\n", index * shift_s);
    }
  }
  return "it does not occur with later events either\n";
}

TEST_P(KnownFailure, ShowsItsExpectedFailure) {
  constexpr double size_tolerance = 0.02;
  const Scenario scenario = load_wired_scenario();
  const auto basic_sizes = read_expected_sizes(scenario, "expected_failure");
  ASSERT_TRUE(basic_sizes);
  const SizesByKind full_sizes =
      read_expected_sizes(scenario, "expected_with_full_wiring").value_or(*basic_sizes);
  ASSERT_FALSE(basic_sizes->empty() && full_sizes.empty())
      << "neither wiring expects a failure: move the file to tests/sim/study/scenarios";
  std::set<std::string> expected_kinds;
  std::vector<testing::Matcher<SizesByKind::value_type>> expected_sizes;
  for (const auto& [kind, size] : GetParam().second == Wiring::full ? full_sizes : *basic_sizes) {
    expected_kinds.insert(kind);
    expected_sizes.emplace_back(
        testing::Pair(kind, testing::DoubleNear(size, size_tolerance * size)));
  }
  const Verdict verdict = judge_study(scenario);
  EXPECT_THAT(sum_violation_sizes(verdict), testing::ElementsAreArray(expected_sizes))
      << format_verdict(verdict);
  EXPECT_TRUE(has_each_kind(verdict, expected_kinds))
      << "the expected failure no longer occurs, and "
      << describe_shifted_studies(scenario, expected_kinds);
}

INSTANTIATE_TEST_SUITE_P(
    Study, KnownFailure,
    testing::ValuesIn(list_wired_files(list_scenario_files({"tests/sim/study/known_failures"}))),
    format_test_name);

TEST(Study, ScenarioFilesCoverEveryEventType) {
  std::set<std::string_view> types;
  for (const Path& path : list_scenario_files(
           {"scenarios", "tests/sim/study/scenarios", "tests/sim/restore/scenarios"})) {
    for (const ScenarioEvent& event : load_scenario(path).events) {
      types.insert(to_string(event.type));
    }
  }
  EXPECT_THAT(types, testing::UnorderedElementsAreArray(event_type_names));
}

TEST(Study, RepeatsByteForByteFromASeed) {
  Scenario scenario = load_source_scenario("tests/sim/study/scenarios/leaders-crash-in-storm.toml");
  const auto files = study_to_files(scenario);
  EXPECT_TRUE(study_to_files(scenario) == files);
  ++scenario.seed;
  EXPECT_FALSE(study_to_files(scenario) == files);
}

TEST(Study, RestoreIsRefusedEarlyAndClosesBreakersLater) {
  const RunRecord record =
      run_study(load_source_scenario("tests/sim/study/scenarios/restore-with-dead-relays.toml"));
  ASSERT_EQ(record.commands.size(), 2);
  EXPECT_EQ(record.commands[0].reason, "frequency_not_steady");
  EXPECT_EQ(record.commands[1].is_accepted, true);
  EXPECT_EQ(record.breakers.back().operation, BreakerOperation::close);
}

/// `path` is relative to tests/sim/study.
Verdict study_with_meters_and_no_backup_trip(const std::string& path) {
  Scenario scenario = load_source_scenario("tests/sim/study/" + path);
  scenario.options.backup_trip = false;
  return judge_study(scenario);
}

TEST(KnownIssueStudy, CutOffRelaysErrWithMetersAndNoBackupTrip) {
  EXPECT_TRUE(has_each_kind(study_with_meters_and_no_backup_trip(
                                "known_failures/cut-off-relays-oversize-trip-after-load-drop.toml"),
                            {"over_shed"}));
}

TEST(Study, RunningCutOffRelaysAreNotReplacedBeforeTheirDeadline) {
  const Verdict verdict =
      study_with_meters_and_no_backup_trip("scenarios/cheapest-cut-off-relay-stays-closed.toml");
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

/// Returns the incident with the file's naive option, and expects no failure without it.
IncidentSummary reproduce_naive_failure(const std::string& name) {
  Scenario scenario = load_source_scenario("scenarios/naive/" + name);
  const Verdict naive_verdict = judge_study(scenario);
  EXPECT_FALSE(naive_verdict.is_passed());
  scenario.options = {};
  const Verdict verdict = judge_study(scenario);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  return naive_verdict.incidents.at(0);
}

TEST(NaiveFailure, StaleTablesOverShed) {
  const IncidentSummary incident = reproduce_naive_failure("stale-tables.toml");
  EXPECT_GT(incident.shed_mw - incident.deficit_mw, 45);
}

TEST(NaiveFailure, IndependentSharesCountTheDeficitTwice) {
  const IncidentSummary incident = reproduce_naive_failure("double-counting.toml");
  EXPECT_GT(incident.shed_mw, 1.5 * incident.deficit_mw);
}

TEST(NaiveFailure, SharedQueueStarvesArming) {
  Scenario scenario = load_source_scenario("scenarios/naive/shared-queue.toml");
  EXPECT_LT(judge_study(scenario).incidents.at(0).nadir_hz, 48.8);
  scenario.options = {};
  const Verdict verdict = judge_study(scenario);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

/// G06 trips at 48 MW, and the cheapest feeder has a peak of `peak_mw`.
Verdict study_trip_with_large_feeder(double peak_mw) {
  Scenario scenario = parse_scenario(
      "duration_s = 13\nevent = [{at_s = 2, type = 'unit_trip', unit = 'G06'}]", "case.toml");
  Grid grid = *scenario.grid;
  for (Feeder& feeder : grid.feeders) {
    ++feeder.continuity_price;
  }
  Feeder& feeder = *std::ranges::find(grid.feeders, true, &Feeder::is_sheddable);
  feeder.continuity_price = 0;
  feeder.peak_mw = peak_mw;
  scenario.grid = std::make_shared<const Grid>(std::move(grid));
  return judge_study(scenario);
}

TEST(Study, SubtractsAChargingBatterysTripFromALaterLoss) {
  const TemporaryDirectory directory;
  const Path& path = directory.get_path();
  std::filesystem::copy(Path(ZOMARA_SOURCE_DIRECTORY) / "data/zomara", path);
  std::ofstream(path / "units.csv", std::ios::app) << "B1,S10,battery,20,22,,,,,,,\n";
  const Verdict verdict =
      judge_study(parse_scenario("duration_s = 18\ngrid = '.'\noutput_mw = {B1 = -20}\n"
                                 "event = [{at_s = 3, type = 'unit_trip', unit = 'B1'},"
                                 " {at_s = 7.5, type = 'unit_trip', unit = 'G04'}]",
                                 path / "case.toml"));
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

TEST(Study, OpensAFeederBeyondTheToleranceIfFrequencyNeedsIt) {
  const Verdict verdict = study_trip_with_large_feeder(70);
  EXPECT_EQ(verdict.incidents.at(0).opening_count, 1);
  EXPECT_THAT(verdict.violations,
              testing::ElementsAre(testing::Field(&Violation::kind, "over_shed")))
      << format_verdict(verdict);
}

TEST(Study, KeepsAFeederClosedIfItsSurplusWouldBeUnsafe) {
  const Verdict verdict = study_trip_with_large_feeder(170);
  EXPECT_EQ(verdict.incidents.at(0).opening_count, 0);
  EXPECT_LT(verdict.incidents.at(0).peak_hz, 50.2);
  EXPECT_THAT(verdict.violations,
              testing::Contains(testing::Field(&Violation::kind, "under_shed")));
}

/// G04 trips at `output_mw` while the relay of a 12 MW feeder is cut off. `seed` selects its rank.
Verdict study_cut_off_large_feeder(int seed, double trip_s, double output_mw) {
  const TemporaryDirectory directory;
  std::filesystem::copy(ZOMARA_SOURCE_DIRECTORY "/data/zomara", directory.get_path());
  std::ofstream(directory.get_path() / "feeders.csv", std::ios::app)
      << "Works,S03,15,1,industrial,0,true\n";
  return judge_study(set_wiring(
      Wiring::basic,
      parse_scenario(
          fmt::format(
              "seed = {}\ngrid = '.'\ndispatch = 'day'\nduration_s = 16\noutput_mw.G04 = {}\n"
              "event = [{{at_s = 4.14, type = 'isolate', relays = 'feeder:Works'}},\n"
              "         {{at_s = {}, type = 'unit_trip', unit = 'G04'}}]",
              seed, output_mw, trip_s),
          directory.get_path() / "case.toml")));
}

// The relay gives a tenth of the probability to G03, at 85 MW.
TEST(Study, CutOffLargeFeederBeyondTheReserveStaysClosed) {
  const Verdict verdict = study_cut_off_large_feeder(1, 5.114, 70);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

TEST(Study, CutOffLargeFeederAcrossTheEndOfTheReserveIsNotReplaced) {
  const Verdict verdict = study_cut_off_large_feeder(330800079, 5.109, 69.4);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
}

TEST(Study, KnownCollapseWithNoEventIsThatOfAnUnstableGrid) {
  EXPECT_TRUE(
      is_grid_unstable(load_source_scenario("tests/sim/study/known_failures/unstable-grid.toml")));
}

TEST(Study, RecordsTheRankingsThatAnIsolatedRelayMayHold) {
  const RunRecord record = run_study(parse_scenario(
      "duration_s = 5\nevent = [{at_s = 3.5, type = 'isolate', relays = 'rank:1-5'}]",
      "case.toml"));
  for (std::size_t index = 0; index + 1 < record.tables.size(); ++index) {
    const TableCommitRow& table = record.tables[index];
    const bool may_be_held = table.committed_s <= 3.5 && record.tables[index + 1].committed_s > 2.5;
    EXPECT_EQ(record.rankings.contains(table.version), may_be_held) << table.committed_s;
  }
  EXPECT_GE(record.rankings.size(), 2);
}

}  // namespace
}  // namespace zomara

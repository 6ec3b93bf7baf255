#include <cstdlib>
#include <sstream>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/core/parallel.hpp"
#include "common/input/files.hpp"
#include "sim/sweep/statistics.hpp"
#include "sim/sweep/sweep.hpp"

namespace zomara {
namespace {

const std::filesystem::path source_directory = ZOMARA_SOURCE_DIRECTORY;

/// The profile's name, and "full" or "basic".
using WiredProfile = std::tuple<std::string_view, std::string_view>;
using ProfileSweep = testing::TestWithParam<WiredProfile>;

/// CI sets ZOMARA_SWEEP_SCALE to multiply every count.
std::size_t get_seed_count(Profile profile) {
  const std::map<Profile, std::size_t> counts = {
      {Profile::protection, 20}, {Profile::blackout, 5}, {Profile::faults, 8}};
  const char* scale = std::getenv("ZOMARA_SWEEP_SCALE");
  return (counts.contains(profile) ? counts.at(profile) : 1) *
         (scale != nullptr ? std::stoul(scale) : 1);
}

/// Returns the lines of known_failures.txt that start with `prefix` and a seed up to `last_seed`.
std::set<std::string> read_known_failures(const std::string& prefix, std::uint64_t last_seed) {
  std::set<std::string> lines;
  std::istringstream text(read_file(source_directory / "tests/sim/sweep/known_failures.txt"));
  for (std::string line; std::getline(text, line);) {
    if (line.starts_with(prefix) && std::stoull(line.substr(prefix.size())) <= last_seed) {
      lines.insert(line);
    }
  }
  return lines;
}

/// No line of known_failures.txt can excuse a collapse, a table, the log, a view or an error in the
/// main profiles with full wiring.
bool can_excuse_kind(Profile profile, std::string_view wiring, const std::string& kind) {
  const std::set<Profile> main_profiles = {Profile::protection, Profile::blackout, Profile::faults,
                                           Profile::quiet};
  const std::set<std::string> kinds = {"false_opening",   "inversion",      "missing_event",
                                       "no_recovery",     "over_frequency", "over_shed",
                                       "under_frequency", "under_shed"};
  return wiring != "full" || !main_profiles.contains(profile) || kinds.contains(kind);
}

TEST_P(ProfileSweep, HasOnlyKnownFailures) {
  const std::string_view profile_name = std::get<0>(GetParam());
  const std::string_view wiring = std::get<1>(GetParam());
  const Profile profile = parse_profile(profile_name);
  SystemUnderTest system;
  if (profile == Profile::batteries) {
    system.grid_directory = source_directory / "examples/batteries";
  }
  if (wiring == "basic") {
    system.assignments = {"unit_meters=false", "backup_trip=false"};
  }
  const std::size_t count = get_seed_count(profile);
  // Other tests run meanwhile, and each job takes up to 1 GB. A `quiet` scenario lasts 5 minutes.
  const std::size_t job_count =
      std::min(profile == Profile::quiet ? count : (count + 3) / 4, get_available_core_count());
  const std::string prefix = fmt::format("{} {} ", profile_name, wiring);
  SweepStatistics statistics;
  std::set<std::string> failures;
  run_sweep(make_base_scenario(system),
            {.profile = profile, .count = count, .job_count = job_count},
            [&](const Scenario& /*scenario*/, const ScenarioResult& result) {
              statistics.add_result(result);
              if (result.is_broken()) {
                std::string line = prefix + std::to_string(result.seed);
                for (const auto& [kind, message] : result.failures) {
                  line += ' ' + kind;
                  EXPECT_TRUE(can_excuse_kind(profile, wiring, kind)) << line << ": " << message;
                }
                failures.insert(line);
              }
            });
  EXPECT_EQ(statistics.get_scenario_count(), count);
  EXPECT_EQ(failures, read_known_failures(prefix, count)) << statistics.format_text();
}

std::string format_test_name(const testing::TestParamInfo<WiredProfile>& info) {
  return fmt::format("{}_{}", std::get<0>(info.param), std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(, ProfileSweep,
                         testing::Combine(testing::ValuesIn(profile_names),
                                          testing::Values("full", "basic")),
                         format_test_name);

}  // namespace
}  // namespace zomara

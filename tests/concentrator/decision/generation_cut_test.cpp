#include <fmt/format.h>
#include <gmock/gmock.h>

#include "concentrator/decision/fleet_rig.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Every unit is armed to trip.
class GenerationCutLoop : public testing::Test {
 protected:
  void run_split(std::string_view dispatch, std::string_view first_line,
                 std::string_view second_line, std::string_view other_events = "",
                 double duration_s = 13) {
    const Scenario scenario = parse_scenario(
        fmt::format("grid = '{}/examples/armed-units'\nduration_s = {}\ndispatch = '{}'\n"
                    "event = [{{at_s = 2.01, type = 'line_trip', line = '{}'}},"
                    "{{at_s = 2.01, type = 'line_trip', line = '{}'}}, {}]",
                    ZOMARA_SOURCE_DIRECTORY, duration_s, dispatch, first_line, second_line,
                    other_events),
        "case.toml");
    FleetRig rig(scenario);
    verdict = rig.run_scenario();
    for (const UnitCommandRow& row : rig.get_record().unit_commands) {
      ++command_count;
      if (row.is_trip) {
        tripped_units.push_back((*scenario.grid)[row.unit].name);
      }
    }
  }

  Verdict verdict;
  std::size_t command_count = 0;
  std::vector<std::string> tripped_units;
};

TEST_F(GenerationCutLoop, SurplusThatGovernorsHoldCommandsNothing) {
  run_split("peak", "L37", "L43");
  EXPECT_EQ(command_count, 0);
}

TEST_F(GenerationCutLoop, RunbackComesBeforeAnyTripAndFadesWithinTheLimits) {
  run_split("night", "L08", "L22", "", 60);
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_GT(command_count, 0);
  EXPECT_THAT(tripped_units, IsEmpty());
}

TEST_F(GenerationCutLoop, TripsTheSmallestUnitThatSuffices) {
  run_split("day", "L12", "L18");
  EXPECT_TRUE(verdict.is_passed()) << format_verdict(verdict);
  EXPECT_THAT(tripped_units, ElementsAre("G04"));
}

TEST_F(GenerationCutLoop, ReplacesAUnitThatIgnoresItsTrip) {
  run_split("day", "L12", "L18", "{at_s = 0, type = 'control_fault', unit = 'G04'}");
  EXPECT_FALSE(verdict.is_collapsed) << format_verdict(verdict);
  EXPECT_THAT(tripped_units, ElementsAre("G03"));
}

TEST_F(GenerationCutLoop, NeverTripsTheLastMachine) {
  run_split("night", "L15", "L17");
  EXPECT_GT(command_count, 0);
  EXPECT_THAT(tripped_units, IsEmpty());
}

}  // namespace
}  // namespace zomara

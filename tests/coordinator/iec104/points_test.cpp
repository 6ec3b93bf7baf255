#include "coordinator/iec104/points.hpp"

#include <set>
#include <sstream>

#include <gmock/gmock.h>

#include "common/input/grid_files.hpp"

namespace zomara::iec104 {
namespace {

std::set<std::string> list_rows(const Grid& grid) {
  std::istringstream text(PointList(grid, 3).format_csv(7));
  std::set<std::string> rows;
  for (std::string row; std::getline(text, row);) {
    rows.insert(row);
  }
  return rows;
}

TEST(PointListTest, RevisionKeepsEveryAddress) {
  Grid grid = load_grid();
  const std::set<std::string> previous_rows = list_rows(grid);
  grid.feeders.push_back(grid.feeders[0]);
  grid.feeders[3].is_retired = true;
  grid.units.push_back(grid.units[0]);
  grid.lines.push_back(grid.lines[0]);
  const std::set<std::string> rows = list_rows(grid);
  EXPECT_TRUE(std::ranges::includes(rows, previous_rows));
  EXPECT_EQ(rows.size(), previous_rows.size() + 4 + 7 + 1);
}

TEST(PointListTest, AddressesAreUniqueInTheLargestGrid) {
  const Grid grid{.lines = std::vector<Line>(max_line_count),
                  .units = std::vector<Unit>(max_unit_count),
                  .feeders = std::vector<Feeder>(max_feeder_count)};
  const PointList points(grid, 32);
  for (std::size_t index = 0; index < points.get_index(Signal::line_is_open, max_line_count);
       ++index) {
    ASSERT_EQ(points.find_address(points[index].address), index);
    ASSERT_LT(points[index].address, 1U << 24);
  }
  EXPECT_EQ(points.find_address(0), std::nullopt);
  EXPECT_EQ(points.find_address(1'100'001), std::nullopt);
}

TEST(PointListTest, AlarmsOfLaterReleasesFollowTheEarlierAddresses) {
  const Grid grid = load_grid();
  const PointList points(grid, 3);
  std::uint32_t address = 237;
  for (const char* alarm_id :
       {"grid_split", "substations_dead", "unit_commanded", "rotating_outage_halted",
        "webhook_failing", "shed_stopped", "open_dead_stopped"}) {
    const std::optional<std::size_t> index = points.find_alarm(alarm_id);
    ASSERT_TRUE(index) << alarm_id;
    EXPECT_EQ(points[*index].address, address++);
  }
}

TEST(PointListTest, CsvKeepsNamesAsText) {
  Grid grid = load_grid();
  grid.feeders[1].name = "=A,\"1\"";
  const std::string text = PointList(grid, 3).format_csv(7);
  for (const char* row :
       {R"(7,1,monitor,13,M_ME_NC_1,,frequency_hz,"","",0.005,"Mean frequency")",
        R"(7,236,monitor,1,M_SP_NA_1,M_SP_TB_1,alarm,"device_host_fault",)",
        R"(7,21001,telemetry,50,C_SE_NC_1,,unit_output_mw,"G01",)",
        R"(7,1000002,monitor,3,M_DP_NA_1,M_DP_TB_1,feeder_position,"'=A,""1""","S01",)"}) {
    EXPECT_THAT(text, testing::HasSubstr(row));
  }
}

}  // namespace
}  // namespace zomara::iec104

#include "coordinator/node/island_finder.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

/// A chain of five buses, with a machine at each end.
struct IslandFinder : testing::Test {
  IslandFinder() {
    grid.buses.resize(5);
    for (std::uint32_t bus = 0; bus < 4; ++bus) {
      grid.lines.push_back({"", BusId{bus}, BusId{bus + 1}});
    }
    grid.units = {{.bus = BusId{0}, .max_mw = 40}, {.bus = BusId{4}, .max_mw = 25}};
  }

  /// `supplies` has, for each bus, 'L' for live, 'D' for dead or '?' for unheard.
  void send_summary(std::string_view supplies, const std::string& bus_islands = "",
                    std::uint32_t concentrator = 0) {
    wire::BusSummary summary;
    summary.set_sent_ns(to_nanoseconds(now));
    summary.set_bus_islands(bus_islands);
    for (std::uint32_t bus = 0; bus < supplies.size(); ++bus) {
      if (supplies[bus] == '?') {
        continue;
      }
      wire::BusStatus& status = *summary.add_buses();
      status.set_bus(bus);
      if (supplies[bus] == 'D') {
        status.set_dead_ns(summary.sent_ns());
      } else {
        status.set_voltage_ns(summary.sent_ns());
        status.set_steady_since_ns(to_nanoseconds(now - 40s));
        status.set_frequency_hz(50 - 0.01F * static_cast<float>(bus));
      }
    }
    ASSERT_TRUE(buses.add_summary(now, concentrator, summary));
  }

  IslandMap get_map() const { return find_islands(grid, now, buses, open_lines, units); }

  /// Returns, for each bus, its island's index, 'I' if it is isolated and dead, or 'D' if only
  /// dead.
  std::string describe_islands() const {
    const IslandMap map = get_map();
    std::string text;
    for (std::uint32_t bus = 0; bus < grid.buses.size(); ++bus) {
      const GridIsland& island = map.get_island(BusId{bus});
      const char dead_mark = island.is_isolated ? 'I' : 'D';
      text += island.is_dead ? dead_mark : static_cast<char>('0' + map.get_index(BusId{bus}));
    }
    return text;
  }

  Grid grid;
  GridTime now{1000s};
  BusMonitor buses{5, 3};
  LineIndexes open_lines;
  UnitState units{now, {true, true}, {30, 10}};
};

TEST_F(IslandFinder, UnheardGridIsOneLiveIsland) {
  units = {};
  EXPECT_FALSE(get_map().is_divided());
}

TEST_F(IslandFinder, LineStatusDividesFrequencyAndReserve) {
  send_summary("LLLLL");
  open_lines = {1};
  EXPECT_EQ(describe_islands(), "11000");
  const GridIsland island = get_map().islands[1];
  EXPECT_THAT(island.units, testing::ElementsAre(UnitId{0}));
  EXPECT_EQ(island.online_capacity_mw - island.generation_mw, 10);
  EXPECT_NEAR(island.frequency_hz, 49.995, 1e-4);
  EXPECT_EQ(island.steady_since, now - 40s);
}

TEST_F(IslandFinder, OneConcentratorsSplitLastsThroughAnOutageAndEndsWithLaterSummaries) {
  send_summary("LLLLL", std::string("\0\0\0\1\1", 5));
  send_summary("LLLLL", "", 1);
  EXPECT_EQ(describe_islands(), "00011");
  now += 5s;
  EXPECT_EQ(describe_islands(), "00011");
  send_summary("LLLLL");
  EXPECT_EQ(describe_islands(), "00000");
}

TEST_F(IslandFinder, VoltageWithoutAMachineContradictsAnOpenLine) {
  send_summary("LLLLL");
  units.online_units[1] = false;
  open_lines = {2, 3};
  EXPECT_EQ(describe_islands(), "00000");
}

TEST_F(IslandFinder, DeadAreaIsIsolatedOnlyBehindOpenLines) {
  send_summary("LLDLL");
  EXPECT_EQ(describe_islands(), "00D11");
  open_lines = {1};
  EXPECT_EQ(describe_islands(), "00D11");
  open_lines = {1, 2};
  EXPECT_EQ(describe_islands(), "00I11");
}

TEST_F(IslandFinder, UnheardBusesFollowTheirNeighbours) {
  units.online_units[1] = false;
  open_lines = {1};
  send_summary("L??D?");
  EXPECT_EQ(describe_islands(), "00III");
}

TEST_F(IslandFinder, BlackoutIsOneDeadAreaDespiteOpenLinesAndOldTelemetry) {
  open_lines = {0, 2};
  send_summary("DDDDD");
  EXPECT_EQ(get_map().islands.size(), 1);
  EXPECT_EQ(describe_islands(), "IIIII");
  EXPECT_EQ(get_map().islands[0].online_capacity_mw, 0);
  const GridTime dead_time = std::exchange(now, now + 1s);
  send_summary("LDDDD");
  EXPECT_EQ(describe_islands(), "0IIII");
  EXPECT_EQ(get_map().get_dead_time(BusId{0}), dead_time);
}

TEST_F(IslandFinder, UnconfirmedFrequencyCountsOnlyInAnIslandWithNoOther) {
  send_summary("LLLL?");
  wire::BusSummary summary;
  summary.set_sent_ns(to_nanoseconds(now));
  wire::BusStatus& status = *summary.add_buses();
  status.set_bus(4);
  status.set_voltage_ns(summary.sent_ns());
  status.set_steady_since_ns(to_nanoseconds(now - 5s));
  status.set_frequency_hz(49.875F);
  status.set_is_unconfirmed(true);
  ASSERT_TRUE(buses.add_summary(now, 0, summary));
  EXPECT_EQ(get_map().get_island(BusId{4}).steady_since, now - 40s);
  open_lines = {3};
  EXPECT_EQ(get_map().get_island(BusId{4}).steady_since, now - 5s);
  EXPECT_EQ(get_map().get_island(BusId{4}).frequency_hz, 49.875);
}

TEST_F(IslandFinder, RejectsASummaryFromTheFuture) {
  wire::BusSummary summary;
  summary.set_sent_ns(to_nanoseconds(now));
  summary.add_buses()->set_dead_ns(to_nanoseconds(now + 1h));
  EXPECT_FALSE(buses.add_summary(now, 0, summary));
  EXPECT_EQ(describe_islands(), "00000");
}

}  // namespace
}  // namespace zomara

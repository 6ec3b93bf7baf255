#include "common/protocol/telemetry_parts.hpp"
#include "common/protocol/unit_levels.hpp"
#include "coordinator/node/armed_cluster.hpp"
#include "coordinator/switching/interlocks.hpp"

namespace zomara {
namespace {

/// The parameters are the scan period and the delay, in seconds.
struct SlowTelemetry : testing::TestWithParam<std::pair<int, int>>, TestCluster {
  SlowTelemetry() {
    telemetry_period = GetParam().first * 1s;
    telemetry_delay = GetParam().second * 1s;
    run_for(21s);
  }
};

TEST_P(SlowTelemetry, KeepsTheLeaderAndPermitsRestore) {
  const auto is_stale = [&] {
    return !check_telemetry_fresh(nodes[0].coordinator->make_switching_context(now)).is_satisfied;
  };
  EXPECT_FALSE(run_until(is_stale, 120s));
  EXPECT_EQ(get_leader().get_status(now).term, 1);
  has_telemetry = false;
  EXPECT_TRUE(run_until(is_stale, 31s));
}

TEST_P(SlowTelemetry, AddsTheUnitToTheIncidentThatItCaused) {
  unit_output_mw[0] = 0;
  deliver_records({open_breaker(0)});
  run_for(45s);
  const auto& incidents = get_leader().get_state().incidents;
  ASSERT_EQ(incidents.size(), 1);
  EXPECT_EQ(incidents[0].losses_size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Scans, SlowTelemetry,
                         testing::Values(std::pair(4, 2), std::pair(10, 5), std::pair(1, 6)));

TEST(Telemetry, OfTheLargestGridFitsDatagramsAndIsJoinedInAnyOrder) {
  wire::UnitTelemetry expected;
  expected.set_measured_ns(1);
  for (std::size_t index = 0; index < max_unit_count; ++index) {
    expected.add_is_online(index % 3 == 0);
    expected.add_output_mw(static_cast<float>(index));
    expected.add_open_lines(max_line_count - max_unit_count + index);
  }
  Outbox outbox;
  send_telemetry_parts(expected, {Role::coordinator, 0}, 2, outbox);
  ASSERT_EQ(outbox.size(), 6);
  TelemetryAssembler assembler;
  for (const std::size_t index : {3, 0, 5, 0, 4, 2}) {
    EXPECT_LE(outbox[index].message->ByteSizeLong(), max_message_size);
    EXPECT_FALSE(assembler.add_part(outbox[index].message->unit_telemetry()));
  }
  const auto scan = assembler.add_part(outbox[1].message->unit_telemetry());
  EXPECT_EQ(scan.value_or(wire::UnitTelemetry()).SerializeAsString(), expected.SerializeAsString());
}

TEST(Telemetry, HeaderListsTheLargestUnitsAndTheStoreKeepsAll) {
  Grid grid = make_small_grid();
  Unit small_unit = grid.units.front();
  small_unit.max_mw = 0.2;
  grid.units.resize(max_unit_count, small_unit);
  grid.units.back().max_mw = 1000;
  grid.dispatches.front().output_mw.resize(max_unit_count, 0.125);
  grid.dispatches.front().output_mw.back() = 77;
  TestCluster cluster(grid);
  cluster.run_for(5s);
  ASSERT_EQ(cluster.header.unit_output_mw_size(), max_tabled_unit_count);
  EXPECT_EQ(cluster.header.unit_output_mw(max_tabled_unit_count - 1), 77);
  EXPECT_EQ(cluster.get_leader().get_coverage(cluster.now).front().unit,
            to_id<UnitId>(max_unit_count - 1));
  ASSERT_EQ(cluster.unit_levels.levels_size(), max_unit_count);
  EXPECT_EQ(cluster.unit_levels.planned_ns(), cluster.header.planned_ns());
  EXPECT_NEAR(decode_unit_level(cluster.unit_levels.levels(100), 0.2).value(), 0.125, 1e-4);
  EXPECT_NEAR(cluster.header.untabled_output_mw(), 0.125 * (max_unit_count - max_tabled_unit_count),
              1e-3);
  const double expected_mw = cluster.get_leader().make_switching_context(cluster.now).generation_mw;
  cluster.has_telemetry = false;
  cluster.restart_node(0);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.nodes[0].coordinator->make_switching_context(cluster.now).generation_mw,
            expected_mw);
}

TEST(Telemetry, OfAnotherRevisionIsUsedWhileItsAddedUnitIsOffline) {
  for (const std::size_t unit_count : {4, 6}) {
    TestCluster cluster;
    cluster.unit_output_mw.resize(unit_count);
    const auto is_fresh = [&] {
      cluster.run_for(10s);
      return check_telemetry_fresh(
                 cluster.nodes[0].coordinator->make_switching_context(cluster.now))
          .is_satisfied;
    };
    EXPECT_TRUE(is_fresh()) << unit_count;
    // The last unit starts, and either the sender's or the receiver's revision lacks it.
    cluster.unit_output_mw.resize(std::max<std::size_t>(unit_count, 5));
    cluster.unit_output_mw.back() = 10;
    cluster.run_for(2s);
    cluster.unit_output_mw.resize(unit_count);
    EXPECT_FALSE(is_fresh()) << unit_count;
  }
}

TEST(Telemetry, CountsChargingBatteryAndGivesSolarNoHeadroom) {
  Grid grid = make_small_grid();
  grid.units.resize(3);
  grid.units[1].kind = UnitKind::inverter;
  grid.units[2].kind = UnitKind::battery;
  grid.dispatches.front().output_mw = {20, 3, -2};
  TestCluster cluster(grid);
  cluster.run_for(5s);
  const SwitchingContext context = cluster.get_leader().make_switching_context(cluster.now);
  EXPECT_EQ(context.generation_mw, 21);
  EXPECT_EQ(context.online_capacity_mw, grid.units[0].max_mw + 3 + grid.units[2].max_mw);
}

TEST(Telemetry, ThatIsRegularButTooSlowCausesNoElections) {
  TestCluster cluster;
  cluster.telemetry_period = 45s;
  cluster.run_for(50s);
  const std::uint64_t term = cluster.get_leader().get_status(cluster.now).term;
  cluster.run_for(120s);
  EXPECT_EQ(cluster.get_leader().get_status(cluster.now).term, term);
}

}  // namespace
}  // namespace zomara

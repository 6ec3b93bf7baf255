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

#include "sim/study/virtual_meters.hpp"

#include <gmock/gmock.h>

#include "common/core/meter_link.hpp"

namespace zomara {
namespace {

class VirtualMetersTest : public testing::Test {
 protected:
  /// Returns the number of readings of the first unit that arrive for 10 further samples.
  int count_readings() {
    reading_count = 0;
    VirtualMeters meters(
        environment, [&](FeederId relay) { return conditions[relay]; }, gateways);
    for (int index = 0; index < 10; ++index) {
      environment.plant.advance_sample();
      meters.publish_samples();
      bool has_elapsed = false;
      environment.scheduler.schedule_at(environment.plant.get_time() + 10ms,
                                        [&] { has_elapsed = true; });
      while (!has_elapsed) {
        environment.scheduler.run_next_task();
      }
    }
    return reading_count;
  }

  void SetUp() override { count_readings(); }  // The sensors' filter fills.

  Scenario scenario = parse_scenario("duration_s = 1", "scenario.toml");
  ModelSetCache models;
  Environment environment{scenario, models};
  int reading_count = 0;
  VirtualGateways gateways{environment, [this](NodeId, Duration, const ReportFrame& frame) {
                             reading_count += std::ranges::count(frame.messages, to_node(UnitId{0}),
                                                                 &SampledMessage::sender);
                           }};
  std::map<FeederId, NodeCondition> conditions;
};

TEST_F(VirtualMetersTest, LinkIsLostOnlyWithEveryRelayOfItsSubstation) {
  const std::vector<FeederId> relays = list_link_relays(*scenario.grid, UnitId{0});
  for (const NodeCondition fault :
       {NodeCondition{.is_killed = true}, NodeCondition{.is_paused = true},
        NodeCondition{.is_outbound_lost = true}}) {
    for (const FeederId relay : relays) {
      conditions[relay] = fault;
    }
    EXPECT_EQ(count_readings(), 0);
    conditions[relays.back()] = {.is_inbound_lost = true};
    EXPECT_EQ(count_readings(), 2 * 10);
  }
}

TEST_F(VirtualMetersTest, NetworkConditionsAndOptionApply) {
  environment.network.set_conditions({.duplicate_percent = 100});
  EXPECT_EQ(count_readings(), 2 * 2 * 10);
  scenario.options.unit_meters = false;
  EXPECT_EQ(count_readings(), 0);
}

TEST(MeterLink, IsOfFirstSubstationWithRelaysAtTheBusOrItsOwn) {
  const Grid grid{.substations = {{.feeders = {FeederId{0}}},
                                  {.feeders = {FeederId{1}}},
                                  {.feeders = {FeederId{2}}}},
                  .units = {{.bus = BusId{0}}, {.bus = BusId{1}}},
                  .feeders = {{.is_retired = true}, {}, {}}};
  EXPECT_THAT(list_link_relays(grid, UnitId{0}), testing::ElementsAre(FeederId{1}));
  EXPECT_THAT(list_link_relays(grid, UnitId{1}), testing::IsEmpty());
}

}  // namespace
}  // namespace zomara

#include "common/bus/bridge.hpp"

#include "common/bus/bus_fixture.hpp"
#include "common/bus/layout.hpp"

namespace zomara {
namespace {

class BridgeRealTime : public BusFixture {
 protected:
  std::optional<Sample> publish_until_received() {
    std::optional<Sample> sample;
    const GridTime first_time = sample_time + sample_period;
    wait_until([&] {
      publish_samples();
      sample = subscriber.read_sample(sample_time);
      return sample && sample->time >= first_time;
    });
    return sample;
  }

  NodeConfig bridge_config = nodes.make_config(bridge_id);
  std::optional<BusBridge> bridge{bridge_config};
  BusSubscriber subscriber = make_subscriber(last_feeder);
};

TEST_F(BridgeRealTime, CarriesSamplesAndTheClock) {
  breakers[0] = {2, true};
  const std::optional<Sample> sample = publish_until_received();
  ASSERT_TRUE(sample);
  EXPECT_EQ(sample->load_mw, last_feeder + 1);
  EXPECT_EQ(sample->breakers[0], breakers[0]);

  const auto layout = map_bus_layout(bridge_config.runtime_directory);
  const auto plant_layout = map_bus_layout(nodes.make_config(plant_id).runtime_directory);
  EXPECT_LE(Duration(std::abs(layout->clock_offset_ns - plant_layout->clock_offset_ns)),
            ClockFilter::max_round_trip / 2);
}

TEST_F(BridgeRealTime, SendsOnlyTheBreakerOfANeighbourOnAnotherHost) {
  breakers[0] = {2, true};
  ASSERT_TRUE(publish_until_received());
  const auto layout = map_bus_layout(bridge_config.runtime_directory);
  ASSERT_TRUE(wait_until([&] { return layout->read_reading(FeederId{0}, sample_time); }));
  EXPECT_THAT(*layout->read_reading(FeederId{0}, sample_time),
              testing::FieldsAre(0, 0, 0, pack_breaker(breakers[0])));
}

TEST_F(BridgeRealTime, CommandsOnlyItsOwnHostsBreakers) {
  ASSERT_TRUE(publish_until_received());
  subscriber.send_command({.feeder = FeederId{0}});
  ASSERT_TRUE(wait_until([&] { return publisher->get_counters()["datagrams_malformed"] == 1; }));
  subscriber.send_command({.feeder = FeederId{last_feeder}});
  const std::vector<ReceivedCommand> commands = wait_for_commands();
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].command.feeder, FeederId{last_feeder});
}

TEST_F(BridgeRealTime, SurvivesARestartOfEitherEnd) {
  ASSERT_TRUE(publish_until_received());
  bridge.emplace(bridge_config);
  EXPECT_TRUE(publish_until_received());
  start_publisher();
  EXPECT_TRUE(publish_until_received());
}

TEST_F(BridgeRealTime, EitherLaneCarriesSamplesAndCommandsAndThePlantTakesEachCommandOnce) {
  const BusBridge second_bridge(nodes.make_config(second_bridge_id));
  ASSERT_TRUE(publish_until_received());
  subscriber.send_command({.feeder = FeederId{last_feeder}});
  EXPECT_EQ(wait_for_commands().size(), 1);

  bridge.reset();
  breakers[0] = {2, true};
  EXPECT_EQ(publish_until_received().value().breakers[0], breakers[0]);
  subscriber.send_command({.feeder = FeederId{last_feeder}, .operation_count = 1});
  const std::vector<ReceivedCommand> commands = wait_for_commands();
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands[0].command.operation_count, 1);
}

TEST_F(BridgeRealTime, RebootedPlantHostAdoptsTheClockThatBridgesKept) {
  const GridTime ahead_of_wall_clock = sample_time + 1h;
  start_publisher(ahead_of_wall_clock);
  const HostClock bridge_clock(bridge_config.runtime_directory);
  ASSERT_TRUE(wait_until([&] { return bridge_clock.get_now().grid > ahead_of_wall_clock; }));

  publisher.reset();
  std::filesystem::remove_all(nodes.make_config(plant_id).runtime_directory);
  start_publisher();
  EXPECT_GT(publisher->get_now().grid, ahead_of_wall_clock);
}

}  // namespace
}  // namespace zomara

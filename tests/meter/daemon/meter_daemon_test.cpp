#include <gmock/gmock.h>

#include "common/bus/bridge.hpp"
#include "common/bus/publisher.hpp"
#include "common/protocol/meter_reading.hpp"
#include "common/transport/control_channel.hpp"
#include "support/node_process.hpp"
#include "support/test_nodes.hpp"

namespace zomara {
namespace {

/// The plant, a concentrator and meter 0 are on host 0. Meter 1 is on host 1, behind a bridge.
class MeterRealTime : public testing::Test {
 protected:
  static constexpr NodeId plant_id{Role::plant, 0};
  static constexpr NodeId bridge_id{Role::bus, 1};
  static constexpr NodeId concentrator_id{Role::concentrator, 0};

  MeterRealTime() {
    nodes.add_node(plant_id);
    nodes.add_node(concentrator_id);
    nodes.add_node(bridge_id, 1);
    nodes.add_node({Role::meter, 0});
    nodes.add_node({Role::meter, 1}, 1);
    publisher.emplace(nodes.make_config(plant_id), Grid());
    bridge.emplace(nodes.make_config(bridge_id));
    channel.emplace(nodes.make_config(concentrator_id), publisher->get_now().grid);
    links.emplace(nodes.make_config(plant_id).runtime_directory);
  }

  NodeConfig make_meter_config(std::uint32_t index) const {
    NodeConfig config = nodes.make_config({Role::meter, index});
    config.server_counts.concentrator_count = 1;
    config.max_terminal_mva = 1000;
    config.link_relays = {{Role::relay, 0}, {Role::relay, 1}};
    return config;
  }

  /// Publishes up to `sample_count` samples, until a reading of one of them arrives from the meter.
  std::optional<wire::MeterReading> receive_reading(std::uint32_t index, int sample_count = 500) {
    std::optional<wire::MeterReading> result;
    const GridTime first_time = floor_to_sample(publisher->get_now().grid) + sample_period;
    for (int count = 0; count < sample_count && !result; ++count) {
      const GridTime time = floor_to_sample(publisher->get_now().grid) + sample_period;
      publisher->sleep_until(time);
      channel->receive_messages(publisher->get_now(),
                                [&](NodeId sender, const wire::Message& message) {
                                  if (sender == NodeId{Role::meter, index} &&
                                      get_sample_time(message.meter_reading()) >= first_time) {
                                    result = message.meter_reading();
                                  }
                                });
      publisher->publish_unit_samples(time, samples);
    }
    return result;
  }

  static constexpr int silent_sample_count = 15;
  const std::vector<UnitSample> samples = {{UnitStatus::online, 50, 5},
                                           {UnitStatus::offline, 0, 0}};
  TestNodes nodes;
  std::optional<BusPublisher> publisher;
  std::optional<BusBridge> bridge;
  std::optional<ControlChannel> channel;
  std::optional<LinkConditionsWriter> links;
  std::optional<ChildProcess> process;
};

TEST_F(MeterRealTime, ReportsLocalSamplesAndResumesAfterRestart) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_node(make_meter_config(0), process);
    const wire::MeterReading reading = receive_reading(0).value();
    EXPECT_TRUE(reading.is_online());
    EXPECT_EQ(reading.output_mw(0), 50);
    EXPECT_EQ(reading.output_mvar(0), 5);
  }
  process->request_stop();
  process->wait_for_exit(std::chrono::steady_clock::now() + 10s);
  EXPECT_EQ(process->poll_exit_status(), 0);
}

TEST_F(MeterRealTime, ReportsOfflineUnitFromAnotherHost) {
  start_node(make_meter_config(1), process);
  const wire::MeterReading reading = receive_reading(1).value();
  EXPECT_FALSE(reading.is_online());
  EXPECT_EQ(reading.output_mw(0), 0);
}

TEST_F(MeterRealTime, PassesCommandToPlantFromEitherHost) {
  for (std::uint32_t index = 0; index < 2; ++index) {
    NodeConfig config = make_meter_config(index);
    config.accepts_commands = true;
    start_node(config, process);
    std::vector<ReceivedUnitCommand> commands;
    for (int attempt = 0; attempt < 100 && commands.empty(); ++attempt) {
      auto message = std::make_shared<wire::Message>();
      wire::UnitCommand& command = *message->mutable_unit_command();
      command.set_unit(index);
      command.set_offset_mw(7);
      command.set_expiry_ns(to_nanoseconds(publisher->get_now().grid + unit_command_lifetime));
      Outbox outbox = {{{Role::meter, index}, message}};
      channel->send_messages(publisher->get_now(), outbox);
      receive_reading(index, 5);
      commands = publisher->take_unit_commands();
      std::erase_if(commands,
                    [&](const auto& entry) { return entry.command.unit != UnitId{index}; });
    }
    ASSERT_FALSE(commands.empty());
    EXPECT_EQ(commands.front().command.offset_mw, 7);
  }
}

TEST_F(MeterRealTime, ReadingUnderAnotherKeyIsRejected) {
  NodeConfig config = make_meter_config(0);
  config.keys = make_meter_config(1).keys;
  config.self.public_key = config.keys.public_key;
  start_node(config, process);
  CounterTotals totals;
  for (int attempt = 0; attempt < 50 && totals["datagrams_forged"] == 0; ++attempt) {
    EXPECT_FALSE(receive_reading(0, silent_sample_count));
    channel->get_counters().add_to(totals);
  }
  EXPECT_GT(totals["datagrams_forged"], 0);
}

TEST_F(MeterRealTime, LinkIsLostOnlyWithEveryRelayOfItsSubstation) {
  start_node(make_meter_config(0), process);
  links->set_stopped(FeederId{0}, true);
  links->set_isolation({Role::relay, 1}, {.is_inbound_blocked = true});
  EXPECT_TRUE(receive_reading(0));
  links->set_isolation({Role::relay, 1}, {.is_outbound_blocked = true});
  EXPECT_FALSE(receive_reading(0, silent_sample_count));
  links->set_stopped(FeederId{1}, true);
  links->set_isolation({Role::relay, 1}, {});
  EXPECT_FALSE(receive_reading(0, silent_sample_count));
  links->set_stopped(FeederId{0}, false);
  EXPECT_TRUE(receive_reading(0));
}

TEST_F(MeterRealTime, NetworkLossAppliesToReadings) {
  start_node(make_meter_config(0), process);
  EXPECT_TRUE(receive_reading(0));
  links->set_impairment({.loss_probability = 1});
  EXPECT_FALSE(receive_reading(0, silent_sample_count));
}

}  // namespace
}  // namespace zomara

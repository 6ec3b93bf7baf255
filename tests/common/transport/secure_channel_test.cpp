#include "common/transport/secure_channel.hpp"

#include <gmock/gmock.h>

#include "common/transport/channel_fixture.hpp"
#include "common/transport/control_channel.hpp"
#include "support/input_error.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(ChannelTest, DeliversBurstsInOrderWithEveryOffloadSetting) {
  std::vector<std::string> expected;
  expected.reserve(150);
  for (int index = 0; index < 150; ++index) {
    expected.push_back(std::to_string(index));
  }
  for (const int setting : {0, 1, 2, 3}) {
    SecureChannel relay = open_channel(relay_id, {.use_send_offload = (setting & 1) != 0});
    SecureChannel concentrator =
        open_channel(concentrator_id, {.use_receive_offload = (setting & 2) != 0});
    for (const std::string& payload : expected) {
      relay.queue_payload(now, concentrator_id, payload);
    }
    relay.flush_payloads(now);
    EXPECT_EQ(receive_all(concentrator), expected) << "setting " << setting;
  }
}

TEST_F(ChannelTest, SendThreadsKeepTheOrderForEachDestination) {
  SecureChannel relay = open_channel(relay_id);
  SecureChannel coordinator = open_channel(coordinator_id);
  std::vector<std::string> expected;
  {
    SecureChannel concentrator = open_channel(concentrator_id, {.send_thread_count = 3});
    for (int index = 0; index < 150; ++index) {
      expected.push_back(std::to_string(index));
      concentrator.queue_payload(now, relay_id, expected.back());
      concentrator.queue_payload(now, coordinator_id, expected.back());
    }
    concentrator.flush_payloads(now);
  }
  EXPECT_EQ(receive_all(relay), expected);
  EXPECT_EQ(receive_all(coordinator), expected);
}

TEST_F(ChannelTest, OpenChannelAddsAPeerFromAnUpdate) {
  NodeConfig config = nodes.make_config(concentrator_id);
  config.peers.clear();
  config.updates = std::make_shared<ConfigUpdates>();
  SecureChannel concentrator(config, Channel::control, now.grid);
  SecureChannel relay = open_channel(relay_id);
  send_payload(relay, concentrator_id, "early");
  EXPECT_THAT(receive_all(concentrator), IsEmpty());

  config.updates->publish_config(nodes.make_config(concentrator_id));
  send_payload(relay, concentrator_id, "request");
  EXPECT_THAT(receive_all(concentrator), ElementsAre("request"));
  send_payload(concentrator, relay_id, "reply");
  EXPECT_THAT(receive_all(relay), ElementsAre("reply"));
}

TEST_F(ChannelTest, CountsAndDropsEachKindOfBadDatagram) {
  const NodeConfig relay = nodes.make_config(relay_id);
  const NodeConfig concentrator = nodes.make_config(concentrator_id);
  const auto seal_payload = [&](NodeId sender, GridTime stamp, std::string_view payload) {
    Authenticator authenticator(sender, relay.keys, Channel::control, stamp);
    authenticator.replace_keys(relay.keys, std::nullopt,
                               std::array{PeerKeys{concentrator_id, concentrator.keys.public_key}});
    std::string datagram(payload.size() + envelope_overhead, '\0');
    authenticator.seal_envelope(stamp, concentrator_id, payload, datagram);
    return datagram;
  };
  const std::string valid = seal_payload(relay_id, now.grid, "");
  std::string forged = valid;
  forged.back() ^= 1;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"accepted", valid},
      {"replayed", valid},
      {"forged", forged},
      {"truncated", ""},
      {"oversized", valid + std::string(9000, 'x')},
      {"unknown_version", std::string(100, '\x7f')},
      {"unknown_sender", seal_payload({Role::relay, 99}, now.grid, "")},
      {"stale", seal_payload(relay_id, now.grid - 1h, "")},
      {"malformed", seal_payload(relay_id, now.grid + 1ms, "\xff\xff")}};

  ControlChannel receiver(concentrator, now.grid);
  ChannelCounters sender_counters;
  UdpSocket sender(relay.self.get_endpoint(), {}, sender_counters);
  int message_count = 0;
  CounterTotals expected;
  receiver.get_counters().add_to(expected);
  for (const auto& [name, datagram] : cases) {
    sender.queue_datagram(to_socket_address(concentrator.self.get_endpoint()), datagram);
    sender.flush_datagrams();
    receiver.receive_messages(now, [&](NodeId, const wire::Message&) { ++message_count; });
    CounterTotals actual;
    receiver.get_counters().add_to(actual);
    ++expected.at("datagrams_" + name);
    EXPECT_EQ(actual, expected) << name;
  }
  EXPECT_EQ(message_count, 1);
}

TEST_F(ChannelTest, CountsPayloadsThatCannotBeSent) {
  SecureChannel relay = open_channel(relay_id);
  send_payload(relay, concentrator_id, std::string(max_datagram_size, 'x'));
  send_payload(relay, {Role::concentrator, 9}, "payload");
  EXPECT_EQ(relay.get_counters().send_failed.get_count(), 2);
  EXPECT_EQ(relay.get_counters().sent.get_count(), 0);
}

TEST_F(ChannelTest, MessageLongerThanADatagramArrivesWhole) {
  ControlChannel concentrator(nodes.make_config(concentrator_id), now.grid);
  for (const NodeId destination : {coordinator_id, relay_id}) {
    ControlChannel receiver(nodes.make_config(destination), now.grid);
    for (const int feeder_count : {1333, 1334, 1335, 1336, 10'000, int{max_feeder_count}}) {
      const auto message = std::make_shared<wire::Message>();
      message->mutable_incident_summary()->mutable_excluded_feeders()->Resize(feeder_count, 1);
      Outbox outbox = {{destination, message}};
      concentrator.send_messages(now, outbox);
      std::vector<std::string> received;
      while (receiver.receive_messages(now, [&](NodeId, const wire::Message& copy) {
        received.push_back(copy.SerializeAsString());
      })) {
      }
      EXPECT_TRUE(received == std::vector{message->SerializeAsString()}) << feeder_count;
    }
  }
}

TEST_F(ChannelTest, FanOutContinuesPastADeadPeer) {
  ControlChannel concentrator(nodes.make_config(concentrator_id), now.grid);
  SecureChannel coordinator = open_channel(coordinator_id);
  const auto message = std::make_shared<wire::Message>();
  message->mutable_model_request()->set_hash("hash");
  Outbox outbox = {{relay_id, message}, {coordinator_id, message}};
  concentrator.send_messages(now, outbox);
  EXPECT_THAT(outbox, IsEmpty());
  EXPECT_THAT(receive_all(coordinator), ElementsAre(message->SerializeAsString()));
}

TEST_F(ChannelTest, IsolationAppliesToEachDirectionSeparately) {
  SecureChannel relay = open_channel(relay_id);
  SecureChannel concentrator = open_channel(concentrator_id);
  LinkConditionsWriter writer = open_writer();
  for (const Isolation isolation : {Isolation{true, false}, {false, true}, {true, true}, {}}) {
    writer.set_isolation(relay_id, isolation);
    send_payload(relay, concentrator_id, "up");
    send_payload(concentrator, relay_id, "down");
    EXPECT_EQ(receive_all(relay).empty(), isolation.is_inbound_blocked);
    EXPECT_EQ(receive_all(concentrator).empty(), isolation.is_outbound_blocked);
  }
}

TEST_F(ChannelTest, IgnoresLinkConditionsWithoutFaultInjection) {
  LinkConditionsWriter writer = open_writer();
  writer.set_isolation(relay_id, {true, true});
  writer.set_storm_factor(10);
  NodeConfig config = nodes.make_config(relay_id);
  EXPECT_EQ(LinkConditions(config).get_storm_factor(), 10);
  config.has_fault_injection = false;
  EXPECT_FALSE(LinkConditions(config).get_isolation(relay_id).is_any_blocked());
  EXPECT_EQ(LinkConditions(config).get_storm_factor(), 1);
}

TEST_F(ChannelTest, DelayAppliesOnceEachWayAndOnlyToRelayLinks) {
  SecureChannel relay = open_channel(relay_id);
  SecureChannel concentrator = open_channel(concentrator_id);
  SecureChannel coordinator = open_channel(coordinator_id);
  open_writer().set_impairment({.delay = 20ms});
  send_payload(relay, concentrator_id, "from relay");
  send_payload(coordinator, concentrator_id, "from coordinator");
  send_payload(concentrator, relay_id, "to relay");
  send_payload(concentrator, coordinator_id, "to coordinator");
  EXPECT_THAT(receive_all(concentrator), ElementsAre("from coordinator"));
  EXPECT_THAT(receive_all(coordinator), ElementsAre("to coordinator"));
  EXPECT_THAT(receive_all(relay), IsEmpty());
  EXPECT_EQ(concentrator.get_next_release_time(), now.monotonic + 20ms);

  advance_time(20ms);
  concentrator.flush_payloads(now);
  EXPECT_THAT(receive_all(concentrator), ElementsAre("from relay"));
  EXPECT_THAT(receive_all(relay), ElementsAre("to relay"));
}

TEST_F(ChannelTest, NetworkDuplicatesNeverReachNodeLogic) {
  SecureChannel relay = open_channel(relay_id);
  SecureChannel concentrator = open_channel(concentrator_id);
  open_writer().set_impairment({.duplicate_probability = 1});
  send_payload(relay, concentrator_id, "payload", 10);
  EXPECT_THAT(receive_all(concentrator), SizeIs(10));
  EXPECT_EQ(concentrator.get_counters().received[to_index(EnvelopeStatus::replayed)].get_count(),
            10);
}

TEST_F(ChannelTest, ReportFloodOverflowsOnlyTheReportSocket) {
  SecureChannel relay = open_channel(relay_id);
  SecureChannel concentrator = open_channel(concentrator_id);
  SecureChannel report_sender(nodes.make_config(relay_id), Channel::report, now.grid);
  SecureChannel report_receiver(nodes.make_config(concentrator_id), Channel::report, now.grid);
  constexpr int flood_count = 30'000;
  send_payload(report_sender, concentrator_id, std::string(1300, 'x'), flood_count);
  send_payload(relay, concentrator_id, "notice");
  EXPECT_THAT(receive_all(concentrator), ElementsAre("notice"));

  EXPECT_LT(receive_all(report_receiver).size(), flood_count);
  send_payload(report_sender, concentrator_id, "carries the kernel's drop count");
  receive_all(report_receiver);
  EXPECT_GT(report_receiver.get_counters().overflowed.get_count(), 0);
}

TEST_F(ChannelTest, BusyPortIsAnInputError) {
  const SecureChannel relay = open_channel(relay_id);
  EXPECT_INPUT_ERROR(open_channel(relay_id), "cannot bind UDP 127.");
}

}  // namespace
}  // namespace zomara

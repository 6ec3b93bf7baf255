#include "common/transport/gateway.hpp"

#include <deque>

#include "common/transport/channel_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr NodeId bus_id{Role::bus, 1};
constexpr std::uint32_t remote_relay_count = 10;

/// Host 1 has a gateway and the relays from index 1. Relay 0 is on the concentrator's host.
class GatewayTest : public ChannelTest {
 protected:
  GatewayTest() {
    nodes.add_node(bus_id, 1);
    for (std::uint32_t index = 1; index <= remote_relay_count; ++index) {
      nodes.add_node({Role::relay, index}, 1);
      relays.emplace_back(nodes.make_config({Role::relay, index}), Channel::control, now.grid);
    }
    gateway.emplace(nodes.make_config(bus_id), Channel::control);
  }

  void send_to_gateway(std::string_view datagram) const {
    const Peer bus_node = nodes.make_config(bus_id).self;
    ChannelCounters counters;
    UdpSocket socket(bus_node.get_endpoint(), {}, counters);
    socket.queue_datagram(to_socket_address(get_gateway_endpoint(bus_node, Channel::control)),
                          datagram);
    socket.flush_datagrams();
  }

  void send_forged_envelope(NodeId destination) const {
    BundleWriter writer;
    writer.add_envelope(destination, "\x01\x01" + std::string(envelope_overhead, '\0'));
    send_to_gateway(writer.get_bytes());
  }

  std::deque<SecureChannel> relays;
  std::optional<Gateway> gateway;
};

TEST_F(GatewayTest, SendsTheMessagesOfItsRelaysInOneDatagram) {
  SecureChannel concentrator = open_channel(concentrator_id);
  std::vector<std::string> expected;
  for (SecureChannel& relay : relays) {
    expected.push_back(std::to_string(expected.size()));
    send_payload(relay, concentrator_id, expected.back());
  }
  EXPECT_THAT(receive_all(concentrator), IsEmpty());
  gateway->forward_datagrams();
  EXPECT_EQ(gateway->get_counters().sent.get_count(), 1);
  EXPECT_EQ(receive_all(concentrator), expected);
}

TEST_F(GatewayTest, RelaysOnThePlantHostUseThePlantGateway) {
  constexpr NodeId plant_id{Role::plant, 0};
  constexpr NodeId plant_relay_id{Role::relay, remote_relay_count + 1};
  nodes.add_node(plant_id, 2);
  nodes.add_node(plant_relay_id, 2);
  Gateway plant_gateway(nodes.make_config(plant_id), Channel::control);
  SecureChannel concentrator = open_channel(concentrator_id);
  SecureChannel relay = open_channel(plant_relay_id);
  send_payload(relay, concentrator_id, "notice");
  EXPECT_THAT(receive_all(concentrator), IsEmpty());
  plant_gateway.forward_datagrams();
  EXPECT_THAT(receive_all(concentrator), ElementsAre("notice"));
}

TEST_F(GatewayTest, DeliversOneDatagramOfAFanOutToEveryRelay) {
  SecureChannel concentrator = open_channel(concentrator_id);
  const std::string expected(800, 's');
  for (std::uint32_t index = 1; index <= remote_relay_count; ++index) {
    concentrator.queue_payload(now, {Role::relay, index}, expected);
  }
  concentrator.flush_payloads(now);
  EXPECT_EQ(concentrator.get_counters().sent.get_count(), 1);
  gateway->forward_datagrams();
  for (SecureChannel& relay : relays) {
    EXPECT_THAT(receive_all(relay), ElementsAre(expected));
  }
}

TEST_F(GatewayTest, CarriesMessagesOfTheMaximumSizeInBothDirections) {
  SecureChannel concentrator = open_channel(concentrator_id);
  const std::string expected(max_message_size, 'm');
  send_payload(concentrator, {Role::relay, 1}, expected, 2);
  send_payload(relays[0], concentrator_id, expected, 2);
  gateway->forward_datagrams();
  EXPECT_THAT(receive_all(relays[0]), ElementsAre(expected, expected));
  EXPECT_THAT(receive_all(concentrator), ElementsAre(expected, expected));
}

TEST_F(GatewayTest, ReportsHaveTheirOwnQueue) {
  Gateway report_gateway(nodes.make_config(bus_id), Channel::report);
  SecureChannel relay(nodes.make_config({Role::relay, 1}), Channel::report, now.grid);
  SecureChannel concentrator(nodes.make_config(concentrator_id), Channel::report, now.grid);
  send_payload(relay, concentrator_id, "report", 100);
  gateway->forward_datagrams();
  EXPECT_THAT(receive_all(concentrator), IsEmpty());
  report_gateway.forward_datagrams();
  EXPECT_THAT(receive_all(concentrator), SizeIs(100));
}

TEST_F(GatewayTest, IsNotUsedWithinAHost) {
  constexpr NodeId local_concentrator_id{Role::concentrator, 1};
  constexpr NodeId local_relay_id{Role::relay, remote_relay_count + 1};
  nodes.add_node(local_concentrator_id, 1);
  nodes.add_node(local_relay_id, 1);
  SecureChannel concentrator = open_channel(local_concentrator_id);
  SecureChannel relay = open_channel(local_relay_id);
  send_payload(concentrator, local_relay_id, "notice");
  send_payload(relay, local_concentrator_id, "signal");
  EXPECT_THAT(receive_all(relay), ElementsAre("notice"));
  EXPECT_THAT(receive_all(concentrator), ElementsAre("signal"));
}

TEST_F(GatewayTest, ForwardsOnlyToItsOwnRelaysAndToConcentrators) {
  for (const NodeId destination : {relay_id, coordinator_id, bus_id, NodeId{Role{99}, 0}}) {
    send_forged_envelope(destination);
  }
  send_to_gateway("not a bundle");
  send_to_gateway("\x81 truncated");
  gateway->forward_datagrams();
  EXPECT_EQ(gateway->get_counters().sent.get_count(), 0);
  EXPECT_EQ(gateway->get_counters().send_failed.get_count(), 5);
  EXPECT_EQ(gateway->get_counters().malformed.get_count(), 1);
}

TEST_F(GatewayTest, RelayRejectsAForgedEnvelopeThatItForwards) {
  send_forged_envelope({Role::relay, 1});
  gateway->forward_datagrams();
  EXPECT_THAT(receive_all(relays[0]), IsEmpty());
  EXPECT_EQ(relays[0].get_counters().received[to_index(EnvelopeStatus::forged)].get_count(), 1);
}

}  // namespace
}  // namespace zomara

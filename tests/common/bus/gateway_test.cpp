#include "common/bus/gateway.hpp"

#include <deque>
#include <set>

#include "common/bus/layout.hpp"
#include "common/bus/relay_network.hpp"
#include "common/transport/channel_fixture.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using MessagePointer = std::shared_ptr<wire::Message>;

constexpr std::uint32_t relay_count = 10;

MessagePointer make_immediate_message(const std::string& content) {
  auto message = std::make_shared<wire::Message>();
  message->set_report(content);
  return message;
}

MessagePointer make_broadcast_message(std::int64_t number) {
  auto message = std::make_shared<wire::Message>();
  message->mutable_incident_summary()->set_sent_ns(number);
  return message;
}

/// Collects the serialized messages that `receive` passes to its handler.
template <typename Receive>
std::vector<std::string> collect_messages(const Receive& receive) {
  std::vector<std::string> messages;
  receive([&](NodeId, const wire::Message& message) {
    messages.push_back(message.SerializeAsString());
  });
  return messages;
}

struct BusNode {
  BusNode(const NodeConfig& config, GridTime start_time)
      : gateway(config), channel(config, start_time) {}

  void forward_control(Now now) {
    gateway.forward_outbound(now.grid);
    gateway.forward_inbound();
    gateway.forward_broadcasts(now, channel);
  }

  std::uint64_t get_count(const std::string& name) const {
    CounterTotals totals;
    gateway.add_counters(totals);
    return totals.at(name);
  }

  Gateway gateway;
  ControlChannel channel;
};

/// Host 1 has two bus nodes and the relays from index 1. Relay 0's host has no bus node. A bus node
/// that a test does not call is as a paused one.
class GatewayTest : public ChannelTest {
 protected:
  GatewayTest() {
    nodes.add_node({Role::concentrator, 1});
    for (std::uint32_t index = 1; index <= relay_count; ++index) {
      relay_ids.push_back({Role::relay, index});
      nodes.add_node(relay_ids.back(), 1);
    }
    for (std::uint32_t lane = 0; lane < lane_count; ++lane) {
      nodes.add_node({Role::bus, lane}, 1);
      buses.emplace_back(nodes.make_config({Role::bus, lane}), now.grid);
    }
    for (const NodeId id : relay_ids) {
      relays.emplace_back(make_relay_config(id), now.grid);
    }
    for (const NodeId id : relays[0].get_concentrators()) {
      concentrators.emplace_back(nodes.make_config(id), now.grid, SocketOptions{},
                                 list_pair_indexes(make_bus_grid(1, relay_count + 1), id, 3));
    }
    advance_time(1ms);
  }

  NodeConfig make_relay_config(NodeId id) const {
    NodeConfig config = nodes.make_config(id);
    config.substation_feeders = {FeederId{0}};
    return config;
  }

  /// Returns the serialized message.
  std::string send_to_relays(const MessagePointer& message, std::size_t concentrator_index = 0) {
    Outbox outbox;
    send_to_each(relay_ids, message, outbox);
    concentrators[concentrator_index].send_messages(now, outbox);
    advance_time(1ms);
    return message->SerializeAsString();
  }

  void send_from_relay(RelayNetwork& relay, const MessagePointer& message) const {
    Outbox outbox{{concentrator_id, message}};
    relay.send_messages(now, outbox);
  }

  std::vector<std::string> receive_shared(RelayNetwork& relay) const {
    return collect_messages([&](auto handler) { relay.receive_shared_messages(now, handler); });
  }

  std::vector<std::string> receive_datagrams(RelayNetwork& relay) const {
    return collect_messages([&](auto handler) { relay.receive_datagrams(now, handler); });
  }

  std::vector<std::string> receive_at_concentrator() {
    return collect_messages([&](auto handler) { concentrators[0].receive_messages(now, handler); });
  }

  void send_to_gateway(std::string_view datagram) const {
    const Peer bus_node = nodes.make_config({Role::bus, 0}).self;
    ChannelCounters counters;
    UdpSocket socket({bus_node.address, 0}, {}, counters);
    socket.queue_datagram(to_socket_address(bus_node.get_endpoint(gateway_port_offset)), datagram);
    socket.flush_datagrams();
  }

  void send_forged_envelope(NodeId destination) const {
    BundleWriter writer;
    writer.add_envelope({destination, "\x01\x01" + std::string(envelope_overhead, '\0'), true});
    send_to_gateway(writer.get_bytes());
  }

  std::vector<NodeId> relay_ids;
  std::deque<BusNode> buses;
  std::deque<RelayNetwork> relays;
  std::deque<ControlChannel> concentrators;
};

TEST_F(GatewayTest, EitherLaneSendsTheMessagesOfAllRelaysInOneDatagram) {
  for (BusNode& bus : buses) {
    for (RelayNetwork& relay : relays) {
      send_from_relay(relay, make_immediate_message("notice"));
    }
    EXPECT_THAT(receive_at_concentrator(), IsEmpty());
    bus.forward_control(now);
    EXPECT_EQ(bus.get_count("datagrams_sent"), 1);
    EXPECT_THAT(receive_at_concentrator(), SizeIs(relay_count));
  }
}

TEST_F(GatewayTest, EitherLaneDeliversWhatBothConcentratorsSend) {
  const MessagePointer message = make_immediate_message(std::string(max_message_size - 3, 'm'));
  const std::string expected = send_to_relays(message, 0);
  send_to_relays(message, 1);
  for (BusNode& bus : buses) {
    bus.forward_control(now);
    for (RelayNetwork& relay : relays) {
      EXPECT_THAT(receive_datagrams(relay), ElementsAre(expected));
    }
  }
}

TEST_F(GatewayTest, BroadcastTakesOneDatagramForEachLaneAndArrivesOnce) {
  const std::string expected = send_to_relays(make_broadcast_message(1));
  EXPECT_EQ(concentrators[0].get_counters().sent.get_count(), lane_count);
  buses[1].forward_control(now);
  for (RelayNetwork& relay : relays) {
    EXPECT_THAT(receive_shared(relay), ElementsAre(expected));
  }
  buses[0].forward_control(now);
  EXPECT_THAT(receive_shared(relays[0]), IsEmpty());
}

TEST_F(GatewayTest, SummaryThatExceedsADatagramReachesEachRelayInFragments) {
  const MessagePointer message = make_broadcast_message(1);
  while (message->ByteSizeLong() <= max_message_size) {
    message->mutable_incident_summary()->add_islands()->set_sent_ns(1);
  }
  const std::string expected = send_to_relays(message);
  for (BusNode& bus : buses) {
    bus.forward_control(now);
  }
  for (RelayNetwork& relay : relays) {
    EXPECT_TRUE(receive_datagrams(relay) == std::vector{expected});
  }
}

TEST_F(GatewayTest, RelayReadsOnlyTheNewestBroadcastOfEachConcentratorAndNoStaleOne) {
  send_to_relays(make_broadcast_message(1), 0);
  buses[1].forward_control(now);
  const std::vector expected = {send_to_relays(make_broadcast_message(2), 0),
                                send_to_relays(make_broadcast_message(3), 1)};
  buses[0].forward_control(now);
  EXPECT_EQ(receive_shared(relays[0]), expected);
  advance_time(max_stamp_error);
  EXPECT_THAT(receive_shared(relays[1]), IsEmpty());
}

TEST_F(GatewayTest, NoticesWakeAGatewayOnceAndStatusesDoNot) {
  const auto layout = map_bus_layout(nodes.make_config(relay_ids[0]).runtime_directory);
  const auto status = std::make_shared<wire::Message>();
  status->mutable_relay_status()->set_read_ns(1);
  send_from_relay(relays[0], status);
  EXPECT_EQ(layout->gateway_futex.get_count(), 0);
  for (RelayNetwork& relay : relays) {
    send_from_relay(relay, make_immediate_message("notice"));
  }
  EXPECT_EQ(layout->gateway_futex.get_count(), 1);
}

TEST_F(GatewayTest, OnlyALiveRoundWakesRelaysOnlyOnceAndOnlyToItsRank) {
  const auto layout = map_bus_layout(nodes.make_config(relay_ids[0]).runtime_directory);
  layout->rank_count = 10 * WakeTree::group_count;
  for (const bool has_round : {false, true}) {
    const MessagePointer message = make_broadcast_message(1);
    message->mutable_incident_summary()->mutable_round()->set_rank(11);
    message->mutable_incident_summary()->mutable_round()->set_expiry_ns(
        to_nanoseconds(now.grid + (has_round ? 60ms : 0ms)));
    send_to_relays(message);
    buses[0].forward_control(now);
    buses[1].forward_control(now);
    for (WakeTree& tree : layout->wake_trees) {
      EXPECT_EQ(tree.join_group(1).get_count(), has_round ? 1 : 0);
      EXPECT_EQ(tree.join_group(2).get_count(), 0);
    }
  }
}

TEST_F(GatewayTest, InjectedFaultsApplyToEachRelaysCopyOfABroadcast) {
  LinkConditionsWriter relay_links(nodes.make_config(relay_ids[0]).runtime_directory);
  const Impairment impairment{.loss_probability = 0.5, .delay = 20ms, .jitter = 5ms};
  open_writer().set_impairment(impairment);
  relay_links.set_impairment(impairment);
  relay_links.set_isolation(relay_ids[0], {.is_inbound_blocked = true});
  std::array<std::vector<std::string>, 3> received;
  const auto run_for = [&](Duration duration) {
    advance_time(duration);
    Outbox empty;
    concentrators[0].send_messages(now, empty);
    buses[0].forward_control(now);
    for (std::size_t index = 0; index < received.size(); ++index) {
      std::ranges::move(receive_shared(relays[index]), std::back_inserter(received[index]));
    }
    return received[1].size();
  };
  for (int number = 1; number <= 200; ++number) {
    const std::size_t count = received[1].size();
    send_to_relays(make_broadcast_message(number));
    ASSERT_EQ(run_for(10ms), count);
    ASSERT_EQ(run_for(8ms), count);
    run_for(1ms);
    run_for(5ms);
  }
  EXPECT_THAT(received[0], IsEmpty());
  EXPECT_NEAR(received[1].size(), 100, 50);
  EXPECT_NE(received[1], received[2]);
}

TEST_F(GatewayTest, TablesUseSharedMemoryAndOverflowToTheSocket) {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_table_slice()->set_slice(std::string(900, 's'));
  for (int copy = 0; copy < 6; ++copy) {
    send_to_relays(message);
  }
  EXPECT_EQ(concentrators[0].get_counters().sent.get_count(), 6);
  buses[0].forward_control(now);
  EXPECT_THAT(receive_shared(relays[0]), SizeIs(4));
  EXPECT_THAT(receive_datagrams(relays[0]), SizeIs(2));
}

TEST_F(GatewayTest, BroadcastPassesBetweenFragmentsAndTheirMessageArrivesWithTheLast) {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_table_slice()->set_slice(std::string(900, 's'));
  constexpr std::uint8_t count = 3;
  for (std::uint8_t index = 0; index < count; ++index) {
    const std::string summary = send_to_relays(make_broadcast_message(index + 1));
    buses[0].forward_control(now);
    EXPECT_THAT(receive_shared(relays[0]), ElementsAre(summary));
    Outbox outbox;
    for (const NodeId id : relay_ids) {
      outbox.push_back({id, message, {.index = index, .count = count}});
    }
    concentrators[0].send_messages(now, outbox);
  }
  EXPECT_EQ(concentrators[0].get_counters().sent.get_count(), count * (lane_count + 1));
  buses[0].forward_control(now);
  EXPECT_THAT(receive_shared(relays[0]), ElementsAre(message->SerializeAsString()));
  EXPECT_THAT(receive_shared(relays.back()), testing::Contains(message->SerializeAsString()));
}

class FrameGatewayTest : public GatewayTest {
 protected:
  void send_report(std::size_t index) {
    relays[index].send_report(
        now, concentrator_id,
        {.sample_time = now.grid - now.grid.time_since_epoch() % sample_period,
         .feeder = FeederId{relay_ids[index].index}});
  }

  void send_reports(std::size_t count = relay_count) {
    for (std::size_t index = 0; index < count; ++index) {
      send_report(index);
    }
  }

  /// Returns the number of reports in each frame that `gateway` sends now.
  std::vector<std::size_t> count_framed_reports(Gateway& gateway) {
    gateway.send_frames(now);
    std::vector<std::size_t> counts;
    for (const std::string& payload : receive_all(receiver)) {
      counts.push_back(decode_report_frame(payload).value().reports.size());
    }
    return counts;
  }

  SecureChannel receiver{nodes.make_config(concentrator_id), Channel::report, now.grid};
};

TEST_F(FrameGatewayTest, EitherLaneSendsOneFrameForASubstation) {
  for (BusNode& bus : buses) {
    advance_time(sample_period);
    send_reports();
    bus.forward_control(now);
    EXPECT_THAT(receive_all(receiver), IsEmpty());
    EXPECT_THAT(count_framed_reports(bus.gateway), ElementsAre(relay_count));
    EXPECT_THAT(count_framed_reports(buses[0].gateway), IsEmpty());
  }
}

TEST_F(FrameGatewayTest, FailedRelayDelaysItsNeighboursOnceAndBriefly) {
  send_reports();
  count_framed_reports(buses[0].gateway);
  advance_time(sample_period);
  send_reports(relay_count - 1);
  EXPECT_THAT(count_framed_reports(buses[0].gateway), IsEmpty());
  advance_time(UplinkSchedule::max_source_wait);
  EXPECT_THAT(count_framed_reports(buses[1].gateway), ElementsAre(relay_count - 1));
  advance_time(sample_period);
  send_reports(relay_count - 1);
  EXPECT_THAT(count_framed_reports(buses[0].gateway), ElementsAre(relay_count - 1));
}

TEST_F(FrameGatewayTest, RelayCannotReportForItsNeighbour) {
  relays[0].send_report(now, concentrator_id, {.feeder = FeederId{relay_ids[1].index}});
  EXPECT_THAT(count_framed_reports(buses[0].gateway), IsEmpty());
}

TEST_F(FrameGatewayTest, StatusTravelsInTheFrame) {
  const auto status = std::make_shared<wire::Message>();
  status->mutable_relay_status()->set_read_ns(7);
  send_from_relay(relays[2], status);
  buses[0].forward_control(now);
  EXPECT_THAT(receive_at_concentrator(), IsEmpty());
  buses[0].gateway.send_frames(now);
  const ReportFrame frame = decode_report_frame(receive_all(receiver).at(0)).value();
  EXPECT_EQ(frame.messages.at(0).sender, relay_ids[2]);
  EXPECT_EQ(frame.messages[0].message->relay_status().read_ns(), 7);
}

TEST_F(FrameGatewayTest, StormAddsNothingToAFrameAndOverflowsToTheSocket) {
  LinkConditionsWriter(nodes.make_config(relay_ids[0]).runtime_directory).set_storm_factor(2.5);
  for (int index = 0; index < 60; ++index) {
    advance_time(sample_period);
    send_report(0);
  }
  std::set<GridTime> times;
  for (const std::string& payload : receive_all(receiver)) {
    times.insert(decode_report(payload).value().sample_time);
  }
  EXPECT_GT(times.size(), 0);
  buses[1].gateway.send_frames(now);
  const ReportFrame frame = decode_report_frame(receive_all(receiver).at(0)).value();
  EXPECT_LE(frame.reports.size() + times.size(), 61);
  for (const Report& report : frame.reports) {
    times.insert(report.sample_time);
  }
  EXPECT_THAT(times, SizeIs(60));
}

/// Studies rely on this, and charge no concentrator for a storm.
TEST_F(FrameGatewayTest, TenfoldStormEndsAtItsHostEvenIfBothLanesPauseForFourSamples) {
  LinkConditionsWriter(nodes.make_config(relay_ids[0]).runtime_directory).set_storm_factor(10);
  for (int period = 0; period < 10; ++period) {
    for (int index = 0; index < 5; ++index) {
      advance_time(sample_period);
      send_report(0);
    }
    EXPECT_THAT(receive_all(receiver), IsEmpty());
    EXPECT_THAT(count_framed_reports(buses[0].gateway), ElementsAre(5));
  }
}

TEST_F(FrameGatewayTest, SlowLinkGetsSeveralSamplesInEachFrame) {
  NodeConfig config = nodes.make_config({Role::bus, 0});
  config.options.link_kbit_s = 48;
  buses.clear();
  Gateway gateway(config);
  std::vector<std::size_t> counts;
  for (int index = 0; index < 30; ++index) {
    advance_time(sample_period);
    send_reports();
    std::ranges::copy(count_framed_reports(gateway), std::back_inserter(counts));
  }
  EXPECT_THAT(counts, SizeIs(15));
  EXPECT_THAT(std::span(counts).subspan(1), testing::Each(relay_count + 3));
}

TEST_F(GatewayTest, SummariesAlternateBetweenTheLanesOfALimitedLink) {
  NodeConfig config = nodes.make_config(concentrator_id);
  config.options.link_kbit_s = 256;
  concentrators.clear();
  concentrators.emplace_back(config, now.grid);
  for (BusNode& bus : buses) {
    const std::string expected = send_to_relays(make_broadcast_message(to_nanoseconds(now.grid)));
    bus.forward_control(now);
    EXPECT_THAT(receive_shared(relays[0]), ElementsAre(expected));
  }
  EXPECT_EQ(concentrators[0].get_counters().sent.get_count(), lane_count);
}

TEST_F(GatewayTest, RelayOnAHostWithoutBusNodesUsesItsSocket) {
  RelayNetwork relay(make_relay_config(relay_id), now.grid);
  send_from_relay(relay, make_immediate_message("notice"));
  EXPECT_THAT(receive_at_concentrator(), SizeIs(1));
  relay_ids = {relay_id};
  const std::string expected = send_to_relays(make_broadcast_message(1));
  EXPECT_THAT(receive_datagrams(relay), ElementsAre(expected));
}

TEST_F(GatewayTest, ForwardsOnlyToItsOwnRelays) {
  for (const NodeId destination :
       {relay_id, coordinator_id, concentrator_id, NodeId{Role{99}, 0}}) {
    send_forged_envelope(destination);
  }
  send_to_gateway("not a bundle");
  send_to_gateway("\x82 truncated");
  buses[0].forward_control(now);
  EXPECT_EQ(buses[0].get_count("datagrams_sent"), 0);
  EXPECT_EQ(buses[0].get_count("datagrams_send_failed"), 5);
  EXPECT_EQ(buses[0].get_count("datagrams_malformed"), 1);
}

TEST_F(GatewayTest, RelayRejectsAForgedEnvelopeInItsQueue) {
  send_forged_envelope(relay_ids[0]);
  buses[0].forward_control(now);
  EXPECT_THAT(receive_shared(relays[0]), IsEmpty());
  EXPECT_EQ(relays[0].get_drop_counts().at("datagrams_forged"), 1);
}

}  // namespace
}  // namespace zomara

#include "common/transport/substation_links.hpp"

#include "common/protocol/bundle.hpp"
#include "common/transport/channel_fixture.hpp"

namespace zomara {
namespace {

/// With its headers, it takes 10 ms at 256 kbit/s.
constexpr std::size_t payload_size = 320 - datagram_header_size;

class SubstationLinksTest : public ChannelTest {
 protected:
  std::optional<Duration> transmit_report(const LinkLimits& limits, std::uint32_t substation = 0,
                                          LinkDirection direction = LinkDirection::up) {
    return links.transmit_datagram(now.grid, limits, SubstationId{substation}, direction,
                                   TrafficKind::report, payload_size);
  }

  const Grid grid = make_bus_grid(2, 10);
  SubstationLinks links{grid, 1};
};

TEST_F(SubstationLinksTest, EachDirectionOfEachLinkHasItsOwnBoundedQueue) {
  const LinkLimits limits{.kbit_s = 256, .queue_ms = 25};
  for (const Duration expected_delay : {10ms, 20ms, 30ms}) {
    EXPECT_EQ(transmit_report(limits), expected_delay);
  }
  EXPECT_EQ(transmit_report(limits), std::nullopt);
  EXPECT_EQ(transmit_report(limits, 1), 10ms);
  EXPECT_EQ(transmit_report(limits, 0, LinkDirection::down), 10ms);
  advance_time(25ms);
  EXPECT_EQ(transmit_report(limits), 15ms);
  const TrafficRow row = links.list_traffic().at(0);
  EXPECT_EQ(row.byte_count, 4 * 320);
  EXPECT_EQ(row.dropped_byte_count, 320);
  EXPECT_DOUBLE_EQ(row.max_delay_s, 0.03);
}

TEST_F(SubstationLinksTest, BurstsKeepTheLossRateAndLoseConsecutiveDatagrams) {
  for (const double burst_ms : {0, 50}) {
    int lost_count = 0;
    int burst_count = 0;
    bool was_lost = false;
    for (int index = 0; index < 100'000; ++index) {
      advance_time(10ms);
      const bool is_lost = !transmit_report({.loss_percent = 2, .burst_ms = burst_ms});
      lost_count += is_lost ? 1 : 0;
      burst_count += !std::exchange(was_lost, is_lost) && is_lost ? 1 : 0;
    }
    EXPECT_NEAR(lost_count, 2000, 400);
    EXPECT_NEAR(1.0 * lost_count / burst_count, burst_ms == 0 ? 1 : 5, 0.3);
  }
}

TEST_F(SubstationLinksTest, CopiesForOneSubstationTakeTheBytesOfARealBundle) {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_table_slice()->set_slice(std::string(700, 's'));
  Outbox outbox;
  BundleWriter bundle;
  const NodeConfig config = nodes.make_config(concentrator_id);
  Authenticator authenticator(concentrator_id, config.keys, Channel::control, now.grid);
  std::vector<PeerKeys> peers;
  for (const FeederId feeder : grid.substations[1].feeders) {
    outbox.push_back({to_node(feeder), message});
    peers.push_back({to_node(feeder), nodes.make_config(relay_id).keys.public_key});
  }
  authenticator.replace_keys(config.keys, std::nullopt, peers);
  for (const PeerKeys& peer : peers) {
    std::string envelope(envelope_overhead + message->ByteSizeLong(), 0);
    ASSERT_TRUE(
        authenticator.seal_envelope(now.grid, peer.id, message->SerializeAsString(), envelope));
    ASSERT_TRUE(bundle.add_envelope({peer.id, envelope}));
  }
  std::vector<Duration> delays;
  links.transmit_messages(now.grid, {.kbit_s = 256}, concentrator_id, outbox, 1,
                          [&](const OutgoingMessage&, Duration delay) { delays.push_back(delay); });
  const TrafficRow row = links.list_traffic().at(0);
  EXPECT_EQ(row.kind, TrafficKind::table);
  EXPECT_GE(row.byte_count, datagram_header_size + bundle.get_bytes().size());
  EXPECT_LE(row.byte_count, datagram_header_size + bundle.get_bytes().size() + 40);
  EXPECT_EQ(delays, std::vector(outbox.size(), get_transmission_time(row.byte_count, 256)));
}

TEST_F(SubstationLinksTest, ConcentratorDelaysARelaysDatagramByItsLink) {
  open_writer().set_impairment({.link = {.kbit_s = 256}});
  SecureChannel relay(nodes.make_config(relay_id), Channel::report, now.grid);
  SecureChannel concentrator(nodes.make_config(concentrator_id), Channel::report, now.grid);
  concentrator.set_links(&links);
  relay.queue_payload(now, concentrator_id, std::string(payload_size - envelope_overhead, 'r'));
  relay.flush_payloads(now);
  EXPECT_THAT(receive_all(concentrator), testing::IsEmpty());
  advance_time(9ms);
  EXPECT_THAT(receive_all(concentrator), testing::IsEmpty());
  advance_time(1ms);
  EXPECT_THAT(receive_all(concentrator), testing::SizeIs(1));
}

}  // namespace
}  // namespace zomara

#include "concentrator/daemon/report_receiver.hpp"

#include "common/transport/channel_fixture.hpp"

namespace zomara {
namespace {

using ReportReceiverTest = ChannelTest;

TEST_F(ReportReceiverTest, FrameSpeaksOnlyForTheHostOfItsBusNode) {
  constexpr NodeId bus_id{Role::bus, 1};
  for (const NodeId id : {bus_id, NodeId{Role::relay, 1}, NodeId{Role::relay, 2}}) {
    nodes.add_node(id, 1);
  }
  nodes.add_node({Role::meter, 0});
  const auto reading = std::make_shared<wire::Message>();
  reading->mutable_meter_reading()->add_output_mw(1);
  reading->mutable_meter_reading()->add_output_mvar(1);
  const std::string frame = encode_report_frame({{{.feeder = FeederId{0}}, {.feeder = FeederId{1}}},
                                                 {{{Role::meter, 0}, reading}}})
                                .value();
  ReportReceiver receiver(nodes.make_config(concentrator_id), 3, now.grid);
  const auto send_frame = [&](NodeId sender) {
    SecureChannel channel(nodes.make_config(sender), Channel::report, now.grid);
    send_payload(channel, concentrator_id, frame);
    receiver.receive_reports(now);
    ReportBatch batch;
    receiver.take_batch(batch);
    return batch;
  };
  EXPECT_TRUE(send_frame({Role::relay, 2}).reports.empty());
  const ReportBatch batch = send_frame(bus_id);
  ASSERT_EQ(batch.reports.size(), 1);
  EXPECT_EQ(batch.reports[0].feeder, FeederId{1});
  EXPECT_TRUE(batch.messages.empty());
  EXPECT_EQ(receiver.get_counters().malformed.get_count(), 2);
}

}  // namespace
}  // namespace zomara

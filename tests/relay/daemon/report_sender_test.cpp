#include "relay/daemon/report_sender.hpp"

#include "common/transport/channel_fixture.hpp"

namespace zomara {
namespace {

using ReportSenderTest = ChannelTest;

TEST_F(ReportSenderTest, BatchHoldsEveryReportAndEveryCopyOfAStorm) {
  open_writer().set_storm_factor(2.5);
  SecureChannel receiver(nodes.make_config(concentrator_id), Channel::report, now.grid);
  ControlChannel control(nodes.make_config(relay_id), now.grid);
  ReportSender sender(nodes.make_config(relay_id), now.grid, control);
  for (int index = 0; index < 4; ++index) {
    sender.queue_report({concentrator_id, {.sample_time = now.grid + index * sample_period}});
  }
  EXPECT_EQ(sender.get_oldest_time(), now.grid);
  EXPECT_THAT(receive_all(receiver), testing::IsEmpty());

  sender.flush_reports(now);
  const std::vector<std::string> payloads = receive_all(receiver);
  ASSERT_EQ(payloads.size(), 10);
  EXPECT_EQ(decode_report(payloads.front()).value().sample_time, now.grid);
  EXPECT_EQ(decode_report(payloads.back()).value().sample_time, now.grid + 3 * sample_period);
  EXPECT_FALSE(sender.get_oldest_time());
}

}  // namespace
}  // namespace zomara

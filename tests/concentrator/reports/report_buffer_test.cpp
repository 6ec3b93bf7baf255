#include "concentrator/reports/report_buffer.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

TEST(ReportBufferTest, StormLeavesNewestReportOfEachRelay) {
  ReportBuffer buffer(3);
  ReportBatch batch;
  for (const std::uint32_t first_feeder : {0, 1}) {
    for (const Duration time : {20ms, 60ms, 60ms, 40ms}) {
      for (const FeederId feeder : {FeederId{first_feeder}, FeederId{first_feeder + 1}}) {
        buffer.absorb_report(to_node(feeder), {.sample_time = GridTime(time), .feeder = feeder});
      }
    }
    buffer.take_batch(batch);
    ASSERT_EQ(batch.reports.size(), 2);
    EXPECT_EQ(batch.reports[0].feeder, FeederId{first_feeder});
    EXPECT_EQ(batch.reports[1].sample_time, GridTime(60ms));
    EXPECT_EQ(batch.superseded_count, 6);
  }
}

TEST(ReportBufferTest, KeepsABoundedNumberOfEarlierSamples) {
  ReportBuffer buffer(3);
  for (int index = 0; index < 1000; ++index) {
    buffer.absorb_report(to_node(FeederId{0}), {.sample_time = GridTime(index / 2 * 40ms)});
  }
  ReportBatch batch;
  buffer.take_batch(batch);
  ASSERT_EQ(batch.earlier_reports.size(), 7);
  EXPECT_EQ(batch.earlier_reports[1].sample_time, GridTime(40ms));
  buffer.take_batch(batch);
  EXPECT_TRUE(batch.earlier_reports.empty());
}

TEST(ReportBufferTest, RejectsWrongSenderUnknownFeederAndNan) {
  ReportBuffer buffer(3);
  buffer.absorb_report({Role::relay, 1}, {.feeder = FeederId{0}});
  buffer.absorb_report({Role::coordinator, 0}, {.feeder = FeederId{0}});
  buffer.absorb_report({Role::relay, 3}, {.feeder = FeederId{3}});
  buffer.absorb_report({Role::relay, 0}, {.load_mw = NAN});
  ReportBatch batch;
  buffer.take_batch(batch);
  EXPECT_TRUE(batch.reports.empty());
  EXPECT_EQ(batch.rejected_count, 4);
}

}  // namespace
}  // namespace zomara

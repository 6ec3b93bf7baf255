#include "common/transport/burst_pacer.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr MonotonicTime start_time{1s};

Outbox make_slices(std::uint32_t slice_count) {
  const auto message = std::make_shared<wire::Message>();
  message->mutable_table_slice();
  Outbox outbox;
  for (std::uint32_t index = 0; index < slice_count; ++index) {
    outbox.push_back({{Role::concentrator, index}, message});
  }
  return outbox;
}

TEST(BurstPacer, ReleasesOtherMessagesAtOnceAndSlicesInBatches) {
  BurstPacer pacer(wire::Message::kTableSlice);
  Outbox outbox = make_slices(BurstPacer::batch_size + 1);
  outbox.push_back({{}, std::make_shared<wire::Message>()});
  pacer.pace_messages(start_time, outbox);
  ASSERT_EQ(outbox.size(), 1 + BurstPacer::batch_size);
  EXPECT_FALSE(outbox.front().message->has_table_slice());
  EXPECT_EQ(pacer.get_next_release_time(), start_time + BurstPacer::batch_interval);

  outbox.clear();
  pacer.pace_messages(pacer.get_next_release_time(), outbox);
  ASSERT_EQ(outbox.size(), 1);
  EXPECT_EQ(outbox.front().destination.index, BurstPacer::batch_size);
  EXPECT_EQ(pacer.get_next_release_time(), MonotonicTime::max());
}

TEST(BurstPacer, ReleasesOneBatchAfterALongDelay) {
  BurstPacer pacer(wire::Message::kTableSlice);
  Outbox outbox = make_slices(10 * BurstPacer::batch_size);
  pacer.pace_messages(start_time, outbox);
  outbox.clear();
  pacer.pace_messages(start_time + 1s, outbox);
  EXPECT_EQ(outbox.size(), BurstPacer::batch_size);
}

TEST(BurstPacer, BoundsItsQueueWithoutDroppingMessages) {
  BurstPacer pacer(wire::Message::kTableSlice);
  Outbox outbox = make_slices(BurstPacer::max_queued_count + 1000);
  pacer.pace_messages(start_time, outbox);
  EXPECT_EQ(outbox.size(), 1000);
}

}  // namespace
}  // namespace zomara

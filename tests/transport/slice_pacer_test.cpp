#include "transport/slice_pacer.hpp"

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

TEST(SlicePacer, ReleasesOtherMessagesAtOnceAndSlicesInBatches) {
  SlicePacer pacer;
  Outbox outbox = make_slices(SlicePacer::batch_size + 1);
  outbox.push_back({{}, std::make_shared<wire::Message>()});
  pacer.pace_slices(start_time, outbox);
  ASSERT_EQ(outbox.size(), 1 + SlicePacer::batch_size);
  EXPECT_FALSE(outbox.front().message->has_table_slice());
  EXPECT_EQ(pacer.get_next_release_time(), start_time + SlicePacer::batch_interval);

  outbox.clear();
  pacer.pace_slices(pacer.get_next_release_time(), outbox);
  ASSERT_EQ(outbox.size(), 1);
  EXPECT_EQ(outbox.front().destination.index, SlicePacer::batch_size);
  EXPECT_EQ(pacer.get_next_release_time(), MonotonicTime::max());
}

TEST(SlicePacer, ReleasesALargeTableWithinTheMaximumDelay) {
  constexpr std::uint32_t slice_count = 100'000;
  SlicePacer pacer;
  Outbox outbox = make_slices(slice_count);
  pacer.pace_slices(start_time, outbox);
  outbox.clear();
  pacer.pace_slices(start_time + SlicePacer::max_delay, outbox);
  EXPECT_EQ(outbox.size(), slice_count - SlicePacer::batch_size);
}

}  // namespace
}  // namespace zomara

#include "concentrator/incident/frame_assembler.hpp"

#include <gmock/gmock.h>

#include "common/core/grid.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;

constexpr SampleIndex first_index = 50'000;
constexpr GridTime start_time = to_sample_time(first_index);

void add_readings(FrameAssembler& frames, SampleIndex index, std::uint32_t bus,
                  std::initializer_list<float> deviations_hz) {
  for (const float deviation_hz : deviations_hz) {
    frames.add_reading(to_sample_time(index), index, BusId{bus}, deviation_hz, 1);
  }
}

TEST(FrameAssembler, MedianIgnoresOneBadSensorAndABlockedBusIsMissing) {
  FrameAssembler frames(4);
  add_readings(frames, first_index, 0, {-3, 0.25F, 0.25F});
  add_readings(frames, first_index, 1, {NAN, 0.5F, 0.5F});
  add_readings(frames, first_index, 2, {NAN, NAN, -3});
  EXPECT_THAT(frames.take_frame(start_time + 100ms).value().deviations_hz,
              ElementsAre(0.25F, 0.5F, testing::IsNan(), testing::IsNan()));
}

TEST(FrameAssembler, ReleasesACompleteFrameAtOnceAndAnIncompleteOneWhenOverdue) {
  FrameAssembler frames(2);
  for (SampleIndex index = first_index - 4; index <= first_index; ++index) {
    while (frames.take_frame(to_sample_time(index))) {
    }
    add_readings(frames, index, 0, {0, 0, 0});
    add_readings(frames, index, 1, {0, 0, 0});
  }
  EXPECT_EQ(frames.take_frame(start_time).value().index, first_index);
  add_readings(frames, first_index + 1, 0, {0, 0, 0});
  EXPECT_FALSE(frames.take_frame(start_time + sample_period));
  EXPECT_EQ(frames.take_frame(start_time + 2 * sample_period).value().index, first_index + 1);
  add_readings(frames, first_index + 1, 1, {0, 0, 0});
  EXPECT_FALSE(frames.take_frame(start_time + 3 * sample_period));
}

TEST(FrameAssembler, AcceptsReadingsWhileItsClockIsBehindByAPeerTimeout) {
  FrameAssembler frames(1);
  frames.add_reading(start_time - 48ms, first_index, BusId{0}, 0, 1);
  EXPECT_TRUE(frames.take_frame(start_time + sample_period));
}

TEST(FrameAssembler, IgnoresStaleAndFutureReadings) {
  FrameAssembler frames(1);
  for (const SampleIndex index : {INT64_MIN, first_index - 100, first_index + 100, INT64_MAX}) {
    frames.add_reading(start_time, index, BusId{0}, 0, 1);
  }
  EXPECT_TRUE(frames.take_changed_medians().empty());
  EXPECT_EQ(frames.get_latency(), 0s);
}

TEST(FrameAssembler, PeerRebuildsTheLargestFrameFromReorderedAndDuplicatedDatagrams) {
  FrameAssembler sender(max_bus_count);
  for (std::uint32_t bus = 0; bus < max_bus_count; ++bus) {
    add_readings(sender, first_index, bus, {0.001F * bus});
  }
  std::vector<wire::BusReadings> parts = sender.take_changed_medians();
  EXPECT_TRUE(sender.take_changed_medians().empty());
  std::ranges::reverse(parts);
  parts.push_back(parts.front());
  FrameAssembler receiver(max_bus_count);
  for (const wire::BusReadings& part : parts) {
    wire::Message message;
    message.mutable_shard_update()->set_sent_ns(1);
    *message.mutable_shard_update()->mutable_readings() = part;
    EXPECT_LE(message.ByteSizeLong(), max_message_size);
    EXPECT_TRUE(receiver.add_medians(start_time, part));
  }
  EXPECT_EQ(receiver.take_frame(start_time + 100ms).value().deviations_hz,
            sender.take_frame(start_time + 100ms).value().deviations_hz);
}

TEST(FrameAssembler, IgnoresTheMediansOfBusesBeyondItsGrid) {
  FrameAssembler sender(3);
  for (std::uint32_t bus = 0; bus < 3; ++bus) {
    add_readings(sender, first_index, bus, {0.25F, 0.25F, 0.25F});
  }
  wire::BusReadings readings = sender.take_changed_medians().at(0);
  for (const std::uint32_t first_bus : {0U, 1U, 2U}) {
    FrameAssembler frames(1);
    add_readings(frames, first_index, 0, {0.5F});
    readings.set_first_bus(first_bus);
    EXPECT_TRUE(frames.add_medians(start_time, readings));
    EXPECT_THAT(frames.take_frame(start_time + 100ms).value().deviations_hz,
                ElementsAre(first_bus == 0 ? 0.25F : 0.5F));
  }
}

TEST(FrameAssembler, RejectsMalformedMedians) {
  FrameAssembler frames(1);
  add_readings(frames, first_index, 0, {0});
  wire::BusReadings readings = frames.take_changed_medians().at(0);
  for (const std::uint32_t first_bus : {std::uint32_t{max_bus_count}, UINT32_MAX, 0U}) {
    readings.set_first_bus(first_bus);
    EXPECT_EQ(frames.add_medians(start_time, readings), first_bus == 0);
  }
  readings.clear_voltages_pu();
  EXPECT_FALSE(frames.add_medians(start_time, readings));
}

}  // namespace
}  // namespace zomara

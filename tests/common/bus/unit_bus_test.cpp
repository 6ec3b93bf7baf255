#include "common/bus/unit_bus.hpp"

#include <gmock/gmock.h>

#include "common/bus/frame.hpp"
#include "support/temporary_directory.hpp"
#include "support/unit_sample_matcher.hpp"

namespace zomara {
namespace {

constexpr GridTime sample_time{1000s};

TEST(UnitFrameTest, LargestGridRoundTripsInDatagramsThatAreNoFeederFrames) {
  UnitFrame frame{sample_time};
  for (std::size_t index = 0; index < max_unit_count; ++index) {
    frame.entries.push_back({to_id<UnitId>(index), {UnitStatus::online, index + 0.5F, -1}});
  }
  std::size_t entry_count = 0;
  for (const std::string& payload : encode_unit_frame(frame)) {
    EXPECT_LE(payload.size(), max_message_size);
    EXPECT_FALSE(parse_frame_part(payload));
    const UnitFrame part = parse_unit_frame(payload).value();
    EXPECT_EQ(part.time, sample_time);
    for (const auto& [unit, sample] : part.entries) {
      EXPECT_EQ(to_index(unit), entry_count);
      EXPECT_THAT(sample, match_unit_sample(UnitStatus::online, entry_count + 0.5F, -1));
      ++entry_count;
    }
  }
  EXPECT_EQ(entry_count, max_unit_count);
}

TEST(UnitFrameTest, RejectsMalformedPayloads) {
  const auto encode_entry = [](GridTime time, std::size_t unit, UnitStatus status) {
    return encode_unit_frame({time, {{to_id<UnitId>(unit), {status}}}}).at(0);
  };
  const std::string payload = encode_entry(sample_time, 0, UnitStatus::online);
  EXPECT_TRUE(parse_unit_frame(payload));
  EXPECT_FALSE(parse_unit_frame(payload.substr(0, payload.size() - 1)));
  EXPECT_FALSE(parse_unit_frame(encode_entry(sample_time + 1ms, 0, UnitStatus::online)));
  EXPECT_FALSE(parse_unit_frame(encode_entry(sample_time, max_unit_count, UnitStatus::online)));
  EXPECT_FALSE(parse_unit_frame(encode_entry(sample_time, 0, to_id<UnitStatus>(4))));
  EXPECT_FALSE(parse_unit_frame(encode_frame_part({{to_nanoseconds(sample_time), 0, 1}})));
}

TEST(UnitBusTest, EitherLaneDeliversAndOlderSampleDoesNotBecomeNewest) {
  const TemporaryDirectory directory;
  UnitBus source(directory / "host");
  const UnitBus meter(directory / "host");
  const UnitId unit{3};
  source.publish_frame({sample_time + 20ms, {{unit, {UnitStatus::offline, 1, 2}}}}, 1);
  source.publish_frame({sample_time, {{unit, {UnitStatus::online, 3, 4}}}}, 0);
  source.publish_frame({sample_time + 40ms, {{unit, {}}}}, 0);
  EXPECT_EQ(meter.wait_for_sample(unit, {}, 0s), sample_time + 20ms);
  EXPECT_EQ(meter.read_sample(unit, sample_time + 20ms).output_mw, 1);
  EXPECT_EQ(meter.read_sample(unit, sample_time).output_mw, 3);
  EXPECT_EQ(meter.read_sample(unit, sample_time + 8s).status, UnitStatus::missing);
  EXPECT_EQ(meter.read_sample(UnitId{2}, sample_time).status, UnitStatus::missing);
}

}  // namespace
}  // namespace zomara

#include "common/bus/frame.hpp"

#include <gtest/gtest.h>

#include "common/core/grid.hpp"

namespace zomara {
namespace {

using namespace std::string_literals;

TEST(Frame, MatchesTheDocumentedLayout) {
  const std::string expected =
      "\x00\x2d\x31\x01\0\0\0\0\x01\0\0\0\x02\0\0\0"
      "\x07\0\0\0\0\0\x48\x42\0\0\x80\x3f\0\0\0\x40\x07\0\0\0"s;
  const FramePart part{{20'000'000, 1, 2}, {{FeederId{7}, {50, 1, 2, pack_breaker({3, true})}}}};
  EXPECT_EQ(encode_frame_part(part), expected);
  EXPECT_EQ(encode_frame_part(parse_frame_part(expected).value()), expected);
  EXPECT_FALSE(parse_frame_part(expected + 'x'));
}

TEST(Frame, RejectsValuesOutOfRange) {
  for (const FramePart& part : {FramePart{{20'000'001, 0, 1}},
                                {{0, 0, 1}},
                                {{20'000'000, 1, 1}},
                                {{20'000'000, 0, 1}, {{FeederId{max_feeder_count}, {}}}}}) {
    EXPECT_FALSE(parse_frame_part(encode_frame_part(part)));
  }
  EXPECT_FALSE(unpack_command({.operation = 2}));
  EXPECT_FALSE(unpack_command({.mode = 3}));
}

TEST(CommandBatch, SplitsAtTheMessageSizeAndKeepsEveryCommand) {
  std::vector<PackedCommand> commands(max_batch_command_count + 1);
  commands.back().feeder = 7;
  const std::vector<std::string> payloads = encode_command_batches(commands);
  ASSERT_EQ(payloads.size(), 2);
  EXPECT_LE(payloads[0].size(), max_message_size);
  EXPECT_EQ(parse_command_batch(payloads[0]).size(), max_batch_command_count);
  EXPECT_EQ(parse_command_batch(payloads[1]).at(0).feeder, 7);
  EXPECT_TRUE(parse_command_batch(payloads[1] + 'x').empty());
}

}  // namespace
}  // namespace zomara

#include "devices/goose/frame.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

using namespace std::string_literals;

/// It has no VLAN tag, goID, simulation or ndsCom. Its confRev has a fixed length, and its stNum no
/// leading zero. A redundancy trailer follows.
const std::string minimal_frame =
    "\x01\x0c\xcd\x01\x00\x01\x02\x00\x00\x00\x00\x09\x88\xb8\x10\x01\x00\x35\x80\x00\x00\x00"
    "\x61\x2b\x80\x01G\x81\x02\x07\xd0\x82\x01S\x84\x08\x00\x00\x00\x01\x80\x00\x00\x0a"
    "\x85\x01\x80\x86\x01\x02\x88\x05\x00\x00\x00\x00\x03\x8a\x01\x01\xab\x05\xa2\x03\x83\x01\xff"
    "\x00\x07\xa0\x40\x88\xfb"s;

GooseMessage decode_frame(std::string_view bytes) {
  take_goose_header(bytes).value();
  return decode_goose_message(bytes);
}

TEST(GooseFrame, DecodesLiteralBytes) {
  std::string_view bytes = minimal_frame;
  EXPECT_EQ(take_goose_header(bytes),
            (GooseHeader{{{1, 12, 0xcd, 1, 0, 1}, 0x1001}, {2, 0, 0, 0, 0, 9}, true}));
  const GooseMessage message = decode_goose_message(bytes);
  EXPECT_EQ(message, (GooseMessage{"G", 2000, "S", "", 0x18000000a, 128, 2, false, 3, false, 1,
                                   "\xa2\x03\x83\x01\xff"}));
  EXPECT_THAT(decode_data_values(message),
              testing::ElementsAre(DataValue{DataTag::structure, "", 1},
                                   DataValue{DataTag::boolean, "\xff"}));
}

TEST(GooseFrame, RoundTripsEachSizeOfLengthAndNumber) {
  const GooseHeader header{{{1, 2, 3, 4, 5, 6}, 0x3fff, 0xabc, 7}, {9}, true};
  for (const std::uint32_t number : {0U, 127U, 128U, 255U, 256U, 1200U, 0x800000U, UINT32_MAX}) {
    const std::vector<DataValue> values = {{DataTag::array, "", 1},
                                           {DataTag{0x8a}, std::string(number % 1300, 'x')}};
    const GooseMessage message{"G",    number, "S",    "I",  5, number,
                               number, true,   number, true, 1, encode_data_values(values)};
    const std::string frame = encode_goose_frame(header, message);
    std::string_view bytes = frame;
    EXPECT_EQ(take_goose_header(bytes), header);
    EXPECT_EQ(decode_goose_message(bytes), message);
    EXPECT_EQ(decode_data_values(message), values);
  }
}

TEST(GooseFrame, RejectsEveryTruncation) {
  constexpr std::size_t app_id_end = 16;
  for (std::size_t size = 0; size < minimal_frame.size() - 6; ++size) {
    std::string_view bytes = std::string_view(minimal_frame).substr(0, size);
    ASSERT_EQ(take_goose_header(bytes).has_value(), size >= app_id_end);
    EXPECT_THROW(decode_goose_message(bytes), InputError) << size;
  }
}

TEST(GooseFrame, NamesTheCause) {
  for (const auto& [original, replacement, expected] : std::vector<std::array<std::string, 3>>{
           {"\x61\x2b", "\x60\x2b", "goosePdu is missing"},
           {"\x61\x2b", "\x61\x80", "indefinite"},
           {"\x85\x01", "\x8b\x01", "stNum is missing"},
           {"\x84\x08", "\x84\x07", "t has 7 bytes"},
           {"\x88\x05\x00"s, "\x88\x05\x01", "confRev exceeds 32 bits"},
           {"\x8a\x01\x01", "\x8a\x01\x02", "numDatSetEntries is 2"},
           {"\xa2\x03", "\xa2\x04", "a length of 4 bytes exceeds the 3"}}) {
    std::string frame = minimal_frame;
    frame.replace(frame.find(original), original.size(), replacement);
    EXPECT_THAT([&] { decode_data_values(decode_frame(frame)); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(expected)));
  }
  const std::vector<DataValue> nested_values(20, {DataTag::structure, "", 1});
  EXPECT_INPUT_ERROR(
      decode_data_values({.entry_count = 1, .data = encode_data_values(nested_values)}),
      "nested over 8 levels");
}

TEST(GooseFrame, EncodesTimeAsSecondsAndABinaryFraction) {
  EXPECT_EQ(encode_utc_time(GridTime(0x6b000001s + 750ms)), 0x6b000001'c00000'07U);
}

}  // namespace
}  // namespace zomara

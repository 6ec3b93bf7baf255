#include "coordinator/iec104/link.hpp"

#include <gmock/gmock.h>

#include "coordinator/iec104/frames.hpp"

namespace zomara::iec104 {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LinkTest : public testing::Test {
 protected:
  /// Returns the link's output.
  std::string receive_bytes(std::string_view bytes) {
    while (!bytes.empty()) {
      if (const std::optional<std::string> asdu = link.receive_bytes(now, bytes)) {
        asdus.push_back(*asdu);
      }
    }
    return link.take_output();
  }

  std::string advance_time(Duration duration) {
    link.advance_time(now += duration);
    return link.take_output();
  }

  MonotonicTime now{1h};
  Link link{{}, now};
  std::vector<std::string> asdus;
};

TEST_F(LinkTest, SendsDataOnlyBetweenStartAndStop) {
  EXPECT_FALSE(link.can_send());
  EXPECT_EQ(receive_bytes(testfr), testfr_confirmation);
  EXPECT_EQ(receive_bytes(startdt), startdt_confirmation);
  link.send_asdu(now, "a");
  EXPECT_EQ(link.take_output(), make_i_frame(0, 0, "a"));
  EXPECT_EQ(receive_bytes(make_i_frame(0, 0, "b") + stopdt), make_s_frame(1));
  EXPECT_FALSE(link.can_send());
  EXPECT_EQ(receive_bytes(make_s_frame(1)), stopdt_confirmation);
  EXPECT_EQ(receive_bytes(startdt), startdt_confirmation);
  link.send_asdu(now, "c");
  EXPECT_EQ(link.take_output(), make_i_frame(1, 1, "c"));
}

TEST_F(LinkTest, ReassemblesFramesFromSingleBytes) {
  for (const char byte : startdt + make_i_frame(0, 0, "first") + make_i_frame(1, 0, "second")) {
    receive_bytes({&byte, 1});
  }
  EXPECT_THAT(asdus, testing::ElementsAre("first", "second"));
}

TEST_F(LinkTest, SendsAtMostKFramesWithoutAnAcknowledgement) {
  receive_bytes(startdt);
  for (const std::uint64_t acknowledged_count : {0, 5, 17}) {
    receive_bytes(make_s_frame(acknowledged_count));
    while (link.can_send()) {
      link.send_asdu(now, "a");
    }
    EXPECT_EQ(link.get_sent_count(), acknowledged_count + 12);
  }
}

TEST_F(LinkTest, AcknowledgesAfterWFramesOrT2) {
  receive_bytes(startdt);
  for (int index = 0; index < 9; ++index) {
    EXPECT_EQ(receive_bytes(make_i_frame(index, 0, "a")), index == 7 ? make_s_frame(8) : "");
  }
  EXPECT_EQ(advance_time(9999ms), "");
  EXPECT_EQ(advance_time(1ms), make_s_frame(9));
  EXPECT_EQ(advance_time(1s), "");
}

TEST_F(LinkTest, FailsAfterT1WithoutAnAcknowledgement) {
  receive_bytes(startdt);
  link.send_asdu(now, "a");
  advance_time(10s);
  link.send_asdu(now, "b");
  receive_bytes(make_s_frame(1));
  advance_time(14s);
  EXPECT_THAT([&] { advance_time(1s); }, ThrowsMessage<ProtocolError>(HasSubstr("t1 = 15 s")));
}

TEST_F(LinkTest, TestsASilentConnectionAfterT3) {
  EXPECT_EQ(advance_time(19s), "");
  EXPECT_EQ(advance_time(1s), testfr);
  receive_bytes(testfr_confirmation);
  EXPECT_EQ(advance_time(20s), testfr);
  EXPECT_EQ(advance_time(14s), "");
  EXPECT_THAT([&] { advance_time(1s); }, ThrowsMessage<ProtocolError>(HasSubstr("TESTFR")));
}

TEST_F(LinkTest, SequenceNumbersWrap) {
  receive_bytes(startdt);
  for (std::uint64_t count = 0; count < 70'000; ++count) {
    receive_bytes(make_i_frame(count, count - count % 7, "a"));
    link.send_asdu(now, "b");
    ASSERT_EQ(link.take_output(), make_i_frame(count, count + 1, "b"));
  }
  EXPECT_EQ(link.get_acknowledged_count(), 69'993);
}

TEST_F(LinkTest, RejectsEachViolationWithItsCause) {
  for (const auto& [input, cause] : std::vector<std::pair<std::string, std::string>>{
           {"GET / HTTP/1.1", "must start with 0x68, got 0x47"},
           {make_bytes({0x68, 3}), "from 4 to 253, got 3"},
           {make_bytes({0x68, 254}), "from 4 to 253, got 254"},
           {make_bytes({0x68, 5, 0x07, 0, 0, 0, 0}), "1 bytes of data"},
           {make_bytes({0x68, 4, 0x47, 0, 0, 0}), "control field"},
           {startdt_confirmation, "control field"},
           {make_i_frame(0, 0, "a"), "before STARTDT"},
           {startdt + stopdt + make_i_frame(0, 0, "a"), "after STOPDT"},
           {startdt + make_i_frame(1, 0, "a"), "expected N(S) = 0, got 1"},
           {startdt + make_i_frame(0, 1, "a"), "expected N(R) from 0 to 0, got 1"},
           {startdt + make_s_frame(32767), "got 32767"}}) {
    link = Link({}, now);
    const std::string& bytes = input;
    EXPECT_THAT([&] { receive_bytes(bytes); }, ThrowsMessage<ProtocolError>(HasSubstr(cause)));
  }
  EXPECT_THAT(asdus, testing::IsEmpty());
}

}  // namespace
}  // namespace zomara::iec104

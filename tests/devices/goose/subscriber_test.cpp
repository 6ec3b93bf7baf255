#include "devices/goose/subscriber.hpp"

#include <gmock/gmock.h>

#include "devices/goose/status_monitor.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char open_bits = 0x40;
constexpr char closed_bits = '\x80';

struct SubscriberTest : testing::Test {
  SubscriberTest() {
    set_state(5, closed_bits);
    EXPECT_TRUE(deliver_frame());
  }

  void set_state(std::uint32_t state_number, char position, std::uint16_t quality = 0) {
    now += 1ms;
    message.state_number = state_number;
    message.sequence_number = 0;
    message.state_time = encode_utc_time(now);
    message.data = encode_data_values(std::vector<DataValue>{
        {DataTag::bit_string, {6, position}},
        {DataTag::bit_string, {3, static_cast<char>(quality >> 8), static_cast<char>(quality)}},
        {DataTag::integer, counter_bytes}});
  }

  std::optional<Subscriber::Change> deliver_frame(std::size_t network_index = 0) {
    return subscriber.handle_frame({now, network_index, encode_goose_frame(header, message)});
  }

  InputReading read_position() const { return subscriber.read_input({{0, 0}, 1}, now); }
  std::vector<std::string> list_warnings() const {
    return subscriber.list_warnings(now, {"eth1", "eth2"});
  }

  GridTime now{1'700'000'000s};
  std::string counter_bytes = "\1\2";
  GooseHeader header{{{1, 12, 0xcd, 1, 0, 1}, 0x1001, 10}, {2}};
  GooseMessage message{.control_block = "G",
                       .time_allowed_to_live_ms = 2000,
                       .data_set = "S",
                       .go_id = "I",
                       .configuration_revision = 3,
                       .entry_count = 3};
  Subscriber subscriber{
      {{.reference = "G",
        .data_set = "S",
        .go_id = "I",
        .configuration_revision = 3,
        .address = header.destination,
        .entry_count = 3,
        .attributes = {{"Pos.stVal", "Dbpos"}, {"Pos.q", "Quality"}, {"OpCnt.stVal", "INT32"}}}}};
};

TEST_F(SubscriberTest, ValuesLastForTimeAllowedToLive) {
  EXPECT_EQ(subscriber.read_input({{0, 2}}, now).value, 0x102);
  EXPECT_EQ(subscriber.read_input({{0, 0}, 1, true}, now).value, 0);
  now += 2s;
  EXPECT_EQ(read_position().value, 1);
  EXPECT_FALSE(deliver_frame());  // A duplicate extends nothing.
  now += 1ns;
  EXPECT_EQ(read_position().error, "G: no frame within timeAllowedToLive");
  ++message.sequence_number;
  message.time_allowed_to_live_ms = UINT32_MAX;
  EXPECT_FALSE(deliver_frame().value().gap_start);
  EXPECT_EQ(read_position().value, 1);
  now += 121s;
  EXPECT_FALSE(read_position().value);
}

TEST_F(SubscriberTest, SlowerNetworkNeitherRevertsAStateNorCountsAsAnError) {
  const GooseMessage closed_message = message;
  set_state(6, open_bits);
  EXPECT_TRUE(deliver_frame());
  const GooseMessage open_message = std::exchange(message, closed_message);
  EXPECT_FALSE(deliver_frame(1));
  ++message.sequence_number;
  EXPECT_FALSE(deliver_frame(1));
  message = open_message;
  EXPECT_FALSE(deliver_frame(1));
  EXPECT_EQ(read_position().value, 0);
  EXPECT_EQ(subscriber.get_rejection_counts(), RejectionCounts());
}

TEST_F(SubscriberTest, ReportsASilentNetwork) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(list_warnings(), ElementsAre());
    now += 1s;
    ++message.sequence_number;
    deliver_frame();
  }
  EXPECT_THAT(list_warnings(), ElementsAre("G: frames are missing on eth2"));
  deliver_frame(1);
  EXPECT_THAT(list_warnings(), ElementsAre());
}

TEST_F(SubscriberTest, RejectsEachReplayedFrame) {
  const GooseMessage closed_message = message;
  set_state(6, open_bits);
  deliver_frame();
  for (message = closed_message; message.sequence_number < 3; ++message.sequence_number) {
    EXPECT_FALSE(deliver_frame());
  }
  EXPECT_EQ(read_position().value, 0);
  EXPECT_EQ(subscriber.get_rejection_counts(), (RejectionCounts{0, 0, 0, 3}));
  EXPECT_EQ(subscriber.get_rejection_counts(std::array{ControlBlock{.reference = "G"}}),
            RejectionCounts());
  EXPECT_THAT(list_warnings(), ElementsAre(HasSubstr("G: rejected a stale frame")));
}

TEST_F(SubscriberTest, ReportsLostStatesAndFollowsARolloverAndARestart) {
  const GridTime first_time = now;
  set_state(UINT32_MAX, open_bits);
  EXPECT_EQ(deliver_frame().value().gap_start, first_time);
  set_state(1, closed_bits);
  EXPECT_FALSE(deliver_frame().value().gap_start);
  set_state(2, closed_bits);
  deliver_frame();
  set_state(1, open_bits);
  EXPECT_TRUE(deliver_frame().value().gap_start);
  EXPECT_EQ(read_position().value, 0);
}

TEST_F(SubscriberTest, RestartWithAnUnsetClockNeedsTwoFramesAfterTheExpiry) {
  set_state(1, open_bits);
  message.state_time = 0;
  now += 3s;
  EXPECT_FALSE(deliver_frame());
  EXPECT_FALSE(deliver_frame());
  ++message.sequence_number;
  EXPECT_TRUE(deliver_frame().value().gap_start);
  EXPECT_EQ(read_position().value, 0);
}

TEST_F(SubscriberTest, RejectsARecordingOfAFailedDevice) {
  std::vector<GooseMessage> recording;
  for (const char position : {open_bits, closed_bits}) {
    set_state(message.state_number + 1, position);
    for (; message.sequence_number < 3; ++message.sequence_number) {
      deliver_frame();
      recording.push_back(message);
    }
  }
  now += 3s;
  for (const GooseMessage& recorded_message : recording) {
    message = recorded_message;
    EXPECT_FALSE(deliver_frame());
    EXPECT_FALSE(read_position().value);
  }
  EXPECT_THAT(read_position().error, HasSubstr("stale frame"));
  ++message.sequence_number;
  EXPECT_TRUE(deliver_frame());  // The device has returned.
  EXPECT_EQ(read_position().value, 1);
}

TEST_F(SubscriberTest, RejectsAFrameFromBeforeARestart) {
  set_state(2, open_bits);
  deliver_frame();
  const GooseMessage recorded_message = message;
  // The first has the preceding stNum, and the second has an earlier time.
  for (const bool has_clock : {true, false}) {
    now += 3s;
    set_state(has_clock ? 1 : 7, closed_bits);
    message.state_time = has_clock ? message.state_time : 0;
    for (; message.sequence_number < 2; ++message.sequence_number) {
      deliver_frame();
    }
    message = recorded_message;
    EXPECT_FALSE(deliver_frame());
    EXPECT_EQ(read_position().value, 1) << has_clock;
  }
}

TEST_F(SubscriberTest, DeviceWithNoClockMayRepeatItsFramesAtEachStart) {
  constexpr std::uint64_t clock_not_synchronized = 0x20;
  now += 10'000 * 24h;
  for (const std::uint64_t state_time :
       {std::uint64_t{0}, encode_utc_time(now - 1h) | clock_not_synchronized}) {
    for (int start_count = 0; start_count < 2; ++start_count) {
      now += 3s;
      set_state(1, closed_bits);
      for (message.state_time = state_time; message.sequence_number < 3;
           ++message.sequence_number) {
        deliver_frame();
      }
      EXPECT_EQ(read_position().value, 1) << state_time;
    }
  }
}

TEST_F(SubscriberTest, SlowerNetworkRevertsNoStateAfterABackwardClockStep) {
  deliver_frame(1);
  GooseMessage closed_message = message;
  set_state(6, open_bits);
  message.state_time = encode_utc_time(now - 1s);
  EXPECT_TRUE(deliver_frame());
  message = closed_message;
  ++message.sequence_number;  // The faster network has lost this frame.
  EXPECT_FALSE(deliver_frame(1));
  EXPECT_EQ(read_position().value, 0);
  EXPECT_EQ(subscriber.get_rejection_counts(), RejectionCounts());
}

TEST_F(SubscriberTest, FlaggedOrMismatchedFrameInvalidatesOnlyIfItIsThePublishers) {
  const std::vector<std::pair<std::function<void()>, std::string>> cases = {
      {[&] { message.is_simulation = true; }, "simulated frame: the test or simulation flag"},
      {[&] { message.needs_commissioning = true; }, "ndsCom is true"},
      {[&] { message.configuration_revision = 4; }, "confRev is 4, expected 3"},
      {[&] { message.data_set = "T"; }, "datSet is T"},
      {[&] { message.go_id = "J"; }, "goID is J"},
      {[&] { message.entry_count = 2; }, "numDatSetEntries is 2"},
      {[&] { message.data.replace(0, 4, "\xa2\3\x83\1\1"); }, "another structure"},
      {[&] { message.data.pop_back(); }, "malformed frame"}};
  for (const auto& [change_message, expected] : cases) {
    set_state(message.state_number + 1, closed_bits);
    deliver_frame();
    set_state(message.state_number + 1, open_bits);
    const GooseMessage valid_message = message;
    change_message();
    header.source = {3};
    EXPECT_FALSE(deliver_frame());
    EXPECT_EQ(read_position().value, 1) << expected;
    header.source = {2};
    EXPECT_TRUE(deliver_frame());
    EXPECT_THAT(read_position().error, HasSubstr(expected));
    message = valid_message;
  }
  EXPECT_EQ(subscriber.get_rejection_counts(), (RejectionCounts{2, 12, 2, 0}));
}

TEST_F(SubscriberTest, ChangeWithoutANewStateNumberIsInvalid) {
  const std::uint64_t state_time = message.state_time;
  set_state(5, open_bits);
  message.state_time = state_time;
  message.sequence_number = 1;
  deliver_frame();
  EXPECT_THAT(read_position().error, HasSubstr("allData changed, and stNum did not"));
  set_state(6, open_bits);
  deliver_frame();
  EXPECT_EQ(read_position().value, 0);
}

TEST_F(SubscriberTest, ValueIsValidAgainOnceItEqualsTheAnnouncedValue) {
  const std::uint64_t state_time = message.state_time;
  std::uint32_t sequence_number = 0;
  for (const char bits : {open_bits, open_bits, closed_bits}) {
    set_state(5, bits);
    message.state_time = state_time;
    message.sequence_number = ++sequence_number;
    EXPECT_EQ(deliver_frame().has_value(), sequence_number != 2);
    EXPECT_EQ(read_position().value.has_value(), sequence_number == 3);
  }
  EXPECT_EQ(read_position().value, 1);
}

TEST_F(SubscriberTest, ChangeWithoutANewStateNumberAffectsNoOtherAttribute) {
  const std::uint64_t state_time = message.state_time;
  counter_bytes = "\7";
  set_state(5, closed_bits);
  message.state_time = state_time;
  for (message.sequence_number = 1; message.sequence_number < 5; ++message.sequence_number) {
    now += 1s;
    deliver_frame();
    EXPECT_EQ(read_position().value, 1);
    EXPECT_FALSE(subscriber.read_input({{0, 2}}, now).value);
  }
  EXPECT_THAT(list_warnings(), testing::Not(testing::Contains(HasSubstr("rejected"))));
  set_state(6, closed_bits);
  EXPECT_TRUE(deliver_frame());
  EXPECT_EQ(subscriber.read_input({{0, 2}}, now).value, 7);
}

TEST_F(SubscriberTest, IgnoresATestSetAndOtherVlansAndControlBlocks) {
  set_state(6, open_bits);
  header.has_simulation_bit = true;
  EXPECT_FALSE(deliver_frame());
  header.has_simulation_bit = false;
  header.destination.vlan_id = 0;
  EXPECT_FALSE(subscriber.handle_frame({now, 0, encode_goose_frame(header, message), 11}));
  message.control_block = "H";
  EXPECT_FALSE(deliver_frame());
  EXPECT_EQ(read_position().value, 1);
  EXPECT_EQ(subscriber.get_rejection_counts(), (RejectionCounts{0, 1, 1, 0}));
  message.control_block = "G";
  EXPECT_TRUE(deliver_frame());  // A switch has removed the VLAN.
}

TEST_F(SubscriberTest, ErrorNamesAnotherControlBlockAtTheAddressOfAMissingOne) {
  now += 3s;
  message.control_block = "H";
  deliver_frame();
  EXPECT_THAT(read_position().error, HasSubstr("a frame at its address has gocbRef H"));
  now += 6s;
  EXPECT_EQ(read_position().error, "G: no frame within timeAllowedToLive");
}

TEST_F(SubscriberTest, ValueNeedsGoodQualityAndOnePosition) {
  for (const auto& [position, quality, expected] :
       std::vector<std::tuple<char, int, std::string>>{{open_bits, 0x4000, "invalid"},
                                                       {open_bits, 0xc000, "questionable"},
                                                       {open_bits, 0x20, "substituted"},
                                                       {open_bits, 0x10, "test quality"},
                                                       {open_bits, 0x08, "blocked"},
                                                       {0, 0, "intermediate"},
                                                       {'\xc0', 0, "bad state"}}) {
    set_state(message.state_number + 1, position, quality);
    deliver_frame();
    EXPECT_FALSE(read_position().value);
    EXPECT_THAT(read_position().error, HasSubstr(expected));
    EXPECT_EQ(read_position().is_intermediate, position == 0);
  }
  counter_bytes = "\xff";
  set_state(message.state_number + 1, open_bits);
  deliver_frame();
  EXPECT_EQ(subscriber.read_input({{0, 2}}, now).error, "OpCnt.stVal is negative");
}

TEST_F(SubscriberTest, RejectsAnUnseenRecordingOfAFailedDevice) {
  set_state(3, open_bits);
  message.state_time = encode_utc_time(now - 1min);
  now += 3s;
  for (; message.sequence_number < 3; ++message.sequence_number) {
    EXPECT_FALSE(deliver_frame());
  }
  EXPECT_THAT(read_position().error, HasSubstr("stale frame"));
  set_state(1, closed_bits);
  EXPECT_TRUE(deliver_frame());  // The device has restarted.
}

TEST_F(SubscriberTest, FollowsARestartAfterAFrameThatIsDatedInTheFuture) {
  set_state(6, closed_bits);
  message.state_time = encode_utc_time(now + 1h);
  deliver_frame();
  now += 3s;
  for (set_state(1, open_bits); message.sequence_number < 2; ++message.sequence_number) {
    deliver_frame();
  }
  EXPECT_EQ(read_position().value, 0);
}

using KnownIssueGoose = SubscriberTest;

TEST_F(KnownIssueGoose, FailedDeviceIsBelievedUntilItsLastFrameExpires) {
  ++message.sequence_number;
  message.time_allowed_to_live_ms = 20'000;
  deliver_frame();
  now += 20s;
  EXPECT_EQ(read_position().value, 1);
}

TEST(StatusMonitor, LaterChangeDoesNotMoveAnEarlierOne) {
  constexpr GridTime time{1000s};
  StatusMonitor monitor;
  monitor.add_reading(time, {.value = 1});
  monitor.add_reading(time + 100ms, {.value = 0});
  monitor.add_reading(time + 105ms, {.error = "bad state"});
  EXPECT_EQ(monitor.get_status(time + 60ms), UnitStatus::online);
  monitor.add_reading(time + 110ms, {.value = 0});
  EXPECT_EQ(monitor.get_status(time + 60ms), UnitStatus::online);
  EXPECT_EQ(monitor.get_status(time + 80ms), UnitStatus::offline);
}

TEST(StatusMonitor, SampleHasThePositionOfItsOwnTime) {
  constexpr GridTime time{1000s};
  StatusMonitor monitor;
  EXPECT_EQ(monitor.get_status(time), UnitStatus::unknown);
  monitor.add_reading(time, {.value = 1});
  monitor.add_reading(time + 100ms, {.is_intermediate = true, .error = "travels"});
  EXPECT_EQ(monitor.get_status(time + 60ms), UnitStatus::online);
  EXPECT_EQ(monitor.get_status(time + 80ms), UnitStatus::offline);
  EXPECT_FALSE(monitor.find_fault(time + 100ms));
  monitor.add_reading(time + 1s, {.is_intermediate = true, .error = "travels"});
  EXPECT_EQ(monitor.get_status(time + 1s), UnitStatus::unknown);
  EXPECT_EQ(monitor.find_fault(time + 1s), "travels");
  EXPECT_FALSE(monitor.was_last_open());
  monitor.add_reading(time + 2s, {.value = 0});
  monitor.add_reading(time + 3s, {.error = "expired"});
  EXPECT_TRUE(monitor.was_last_open());
}

}  // namespace
}  // namespace zomara

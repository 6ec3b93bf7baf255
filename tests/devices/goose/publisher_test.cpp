#include "devices/goose/publisher.hpp"

#include "support/input_error.hpp"

namespace zomara {
namespace {

constexpr std::size_t trip_index = 0;
constexpr std::size_t close_index = 1;

struct PublisherTest : testing::Test {
  /// Returns the state number, and a digit for each output.
  std::string take_state() {
    const GooseMessage message = publisher.take_message(now).value();
    const std::vector<DataValue> values = decode_data_values(message);
    return fmt::format("{}: {:d}{:d}", message.state_number, values[0].content[0] != 0,
                       values[1].content[0] != 0);
  }

  ControlBlock block{.reference = "G",
                     .min_time_ms = 100,
                     .max_time_ms = 1000,
                     .entry_count = 2,
                     .attributes = {{"Tr", "BOOLEAN"}, {"Ind1", "BOOLEAN"}}};
  std::shared_ptr<PublisherState> state = std::make_shared<PublisherState>();
  Publisher publisher{block, state};
  GridTime now{1000s};
};

TEST_F(PublisherTest, RetransmitsAtDoublingIntervalsAndOutlivesOneLostFrame) {
  const std::array<Duration, 7> intervals = {100ms, 200ms, 400ms, 800ms, 1s, 1s, 1s};
  for (std::size_t index = 0; index + 1 < intervals.size(); ++index) {
    const GooseMessage message = publisher.take_message(now).value();
    EXPECT_EQ(message.state_number, 1);
    EXPECT_EQ(message.sequence_number, index);
    EXPECT_EQ(message.state_time, encode_utc_time(GridTime(1000s)));
    EXPECT_GE(message.time_allowed_to_live_ms * 1ms,
              std::max<Duration>(500ms, intervals[index] + intervals[index + 1]));
    now += intervals[index];
    EXPECT_EQ(publisher.get_deadline(), now);
    EXPECT_FALSE(publisher.take_message(now - 1ns));
  }
}

TEST_F(PublisherTest, PulseIsTwoStatesAndIsNotRepeatedAfterAStall) {
  EXPECT_EQ(take_state(), "1: 00");
  publisher.set_output(close_index, now + 50ms, false);
  EXPECT_EQ(take_state(), "2: 01");
  EXPECT_EQ(publisher.get_deadline(), now + 50ms);
  now += 10s;
  EXPECT_EQ(take_state(), "3: 00");
}

TEST_F(PublisherTest, SuccessorContinuesTheNumbersAndATripButNoClose) {
  state->state_number = UINT32_MAX - 1;
  EXPECT_EQ(take_state(), "4294967295: 00");
  publisher.set_output(trip_index, now + 250ms, true);
  publisher.set_output(close_index, now + 250ms, false);
  publisher = Publisher(block, state);
  EXPECT_EQ(take_state(), "1: 10");
  now += 250ms;
  publisher = Publisher(block, state);
  EXPECT_EQ(take_state(), "2: 00");
}

TEST_F(PublisherTest, RefusesWhatItCannotSendInTime) {
  EXPECT_INPUT_ERROR(check_publication(block), "MinTime of G must be 1 to 50 ms");
  block.min_time_ms = 4;
  check_publication(block);
  block.attributes.resize(200, {"t", "Timestamp"});
  EXPECT_INPUT_ERROR(check_publication(block), "the limit is 1518");
  block.attributes[5] = {"mag.f", "FLOAT32"};
  EXPECT_INPUT_ERROR(check_publication(block), "cannot publish mag.f of type FLOAT32");
}

}  // namespace
}  // namespace zomara

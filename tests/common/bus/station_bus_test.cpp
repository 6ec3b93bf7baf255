#include "common/bus/station_bus.hpp"

#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class StationBusTest : public testing::Test {
 protected:
  StationBus join_bus(std::uint32_t breaker_index, FeederId first_feeder = FeederId{10}) const {
    return {map_station_bus(directory.get_path() / "run", first_feeder), breaker_index};
  }

  /// The message has `value` as its content and as its time.
  void publish_value(StationBus& bus, std::uint32_t value, std::uint32_t topic = 0) const {
    wire::Message message;
    message.set_heartbeat_boot_id(value);
    bus.publish_message(now, {topic, GridTime(value * 1s)}, message);
  }

  std::vector<std::uint64_t> receive_values(StationBus& bus, Duration delay = 5ms) const {
    std::vector<std::uint64_t> values;
    bus.receive_messages(now + delay, [&](std::uint32_t, const wire::Message& message) {
      values.push_back(message.heartbeat_boot_id());
    });
    return values;
  }

  TemporaryDirectory directory;
  GridTime now{1000s};
  StationBus first = join_bus(0);
  StationBus second = join_bus(1);
  StationBus last = join_bus(max_feeders_per_substation - 1);
};

TEST_F(StationBusTest, DeliversEachMessageOnceAfterItsTransferTime) {
  publish_value(last, 1);
  publish_value(second, 1);
  publish_value(second, 1, StationKey::topic_count - 1);
  EXPECT_THAT(receive_values(first, 4ms), IsEmpty());
  EXPECT_TRUE(first.has_messages());
  EXPECT_THAT(receive_values(first), ElementsAre(1, 1));
  EXPECT_FALSE(first.has_messages());
  EXPECT_THAT(receive_values(second), IsEmpty());
}

TEST_F(StationBusTest, DeliversNothingToAnotherSubstationOrALaterProcess) {
  StationBus other = join_bus(1, FeederId{100});
  publish_value(first, 1);
  StationBus restarted = join_bus(1);
  EXPECT_THAT(receive_values(other), IsEmpty());
  EXPECT_THAT(receive_values(restarted), IsEmpty());
}

TEST_F(StationBusTest, PausedRelayReadsTheNewestMessages) {
  for (std::uint32_t value = 1; value <= 100; ++value) {
    publish_value(first, value);
  }
  EXPECT_THAT(receive_values(second), ElementsAre(93, 94, 95, 96, 97, 98, 99, 100));
}

TEST_F(StationBusTest, RelayThatCannotSendLeavesAMessageToItsNeighbours) {
  first.publish_message(now, {0, GridTime(1s)}, {}, /*is_sending=*/false);
  EXPECT_FALSE(last.has_messages());
  publish_value(second, 1);
  EXPECT_THAT(receive_values(last), ElementsAre(1));
}

}  // namespace
}  // namespace zomara

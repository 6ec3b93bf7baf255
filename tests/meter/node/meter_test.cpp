#include "meter/node/meter.hpp"

#include <gmock/gmock.h>

namespace zomara {
namespace {

using testing::ElementsAre;
using testing::IsNan;

class MeterTest : public testing::Test {
 protected:
  static constexpr GridTime start_time{1000s};
  static constexpr NodeId sender{Role::meter, 0};

  /// Returns the reading, if the meter sends one.
  std::optional<wire::MeterReading> add_sample(int index, const UnitSample& sample) {
    outbox.clear();
    meter.handle_sample(start_time + index * sample_period, sample, outbox);
    return outbox.empty() ? std::nullopt : std::optional(outbox[0].message->meter_reading());
  }

  const Grid grid{.units = {{.max_mw = 80, .rating_mva = 100}}};
  Meter meter{get_max_terminal_mva(grid.units[0]), 3};
  Outbox outbox;
};

TEST_F(MeterTest, MergesUnexpiredCommandsOfConcentratorsByMagnitude) {
  const auto send_command = [&](NodeId sender, Duration time, float offset_mw) {
    wire::UnitCommand command;
    command.set_offset_mw(offset_mw);
    command.set_expiry_ns(to_nanoseconds(start_time + time + unit_command_lifetime));
    return meter.handle_command(start_time + time, sender, command);
  };
  EXPECT_FALSE(send_command({Role::coordinator, 0}, 0ms, 5));
  EXPECT_FALSE(send_command({Role::concentrator, 0}, 0ms, NAN));
  EXPECT_EQ(send_command({Role::concentrator, 0}, 20ms, 9).value().offset_mw, 9);
  EXPECT_FALSE(send_command({Role::concentrator, 0}, 0ms, 20)) << "it was overtaken";
  EXPECT_EQ(send_command({Role::concentrator, 1}, 40ms, 4).value().offset_mw, 9);
  EXPECT_EQ(send_command({Role::concentrator, 1}, 240ms, 4).value().offset_mw, 4);
}

TEST_F(MeterTest, SendsHistoryNewestFirstToEveryConcentrator) {
  add_sample(0, {UnitStatus::online, 50, 5});
  add_sample(1, {UnitStatus::online, 51, 6});
  const auto reading = add_sample(3, {UnitStatus::offline, 20, 7}).value();
  EXPECT_EQ(get_sample_time(reading), start_time + 60ms);
  EXPECT_FALSE(reading.is_online());
  EXPECT_THAT(reading.output_mw(), ElementsAre(20, IsNan(), 51, 50));
  EXPECT_THAT(reading.output_mvar(), ElementsAre(7, IsNan(), 6, 5));
  ASSERT_EQ(outbox.size(), 3);
  EXPECT_EQ(outbox[2].destination, (NodeId{Role::concentrator, 2}));
  EXPECT_THAT(add_sample(90, {UnitStatus::offline, 0, 0}).value().output_mw(),
              ElementsAre(0, IsNan(), IsNan(), IsNan()));
}

TEST_F(MeterTest, UnknownStatusNeverReadsAsTrip) {
  EXPECT_FALSE(add_sample(0, {UnitStatus::unknown, 0, 0}));
  add_sample(1, {UnitStatus::online, 50, 5});
  const auto reading = add_sample(2, {UnitStatus::unknown, 0, 0}).value();
  EXPECT_TRUE(reading.is_online());
  EXPECT_THAT(reading.output_mw(), ElementsAre(IsNan(), 50, IsNan(), IsNan()));
}

TEST_F(MeterTest, IgnoresMissingRepeatedAndOlderSamples) {
  EXPECT_TRUE(add_sample(5, {UnitStatus::online, 50, 5}));
  EXPECT_FALSE(add_sample(5, {UnitStatus::offline, 0, 0}));
  EXPECT_FALSE(add_sample(4, {UnitStatus::offline, 0, 0}));
  EXPECT_FALSE(add_sample(6, {}));
}

TEST_F(MeterTest, ValueOutOfRangeBecomesNanInValidReading) {
  const auto reading = add_sample(0, {UnitStatus::online, 1001, -INFINITY}).value();
  EXPECT_THAT(reading.output_mw(0), IsNan());
  EXPECT_THAT(reading.output_mvar(0), IsNan());
  EXPECT_TRUE(is_valid_reading(grid, start_time, sender, reading));
}

TEST_F(MeterTest, ValidationChecksSenderAndTime) {
  const auto reading = add_sample(0, {UnitStatus::online, 50, 5}).value();
  EXPECT_FALSE(is_valid_reading(grid, start_time, {Role::relay, 0}, reading));
  EXPECT_FALSE(is_valid_reading(grid, start_time, {Role::meter, 1}, reading));
  EXPECT_TRUE(is_valid_reading(grid, start_time + 2s, sender, reading));
  EXPECT_FALSE(is_valid_reading(grid, start_time + 2020ms, sender, reading));
  EXPECT_TRUE(is_valid_reading(grid, start_time - 200ms, sender, reading));
  EXPECT_FALSE(is_valid_reading(grid, start_time - 220ms, sender, reading));
}

TEST_F(MeterTest, ValidationChecksFields) {
  using Reading = wire::MeterReading;
  const std::vector<void (*)(Reading&)> corruptions = {
      [](Reading& value) { value.set_sample_index(std::numeric_limits<std::int64_t>::max()); },
      [](Reading& value) { value.set_sample_index(std::numeric_limits<std::int64_t>::min()); },
      [](Reading& value) { value.set_output_mw(3, -1001); },
      [](Reading& value) { value.set_output_mvar(0, INFINITY); },
      [](Reading& value) { value.mutable_output_mvar()->RemoveLast(); },
      [](Reading& value) {
        value.add_output_mw(0);
        value.add_output_mvar(0);
      },
      [](Reading& value) {
        value.clear_output_mw();
        value.clear_output_mvar();
      }};
  const auto valid_reading = add_sample(0, {UnitStatus::online, 50, 5}).value();
  for (std::size_t index = 0; index < corruptions.size(); ++index) {
    Reading reading = valid_reading;
    corruptions[index](reading);
    EXPECT_FALSE(is_valid_reading(grid, start_time, sender, reading)) << index;
  }
}

}  // namespace
}  // namespace zomara

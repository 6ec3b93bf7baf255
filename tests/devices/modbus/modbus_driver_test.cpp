#include "devices/modbus/modbus_driver.hpp"

#include <atomic>
#include <future>

#include <gmock/gmock.h>

#include "devices/daemon/breaker_group.hpp"
#include "support/temporary_directory.hpp"

namespace zomara {
namespace {

constexpr FeederId feeder{0};

/// Runs a driver against a device in memory, whose breaker is closed. Each poll has two requests.
/// Only the driver's thread advances the clock, so no result depends on the machine's speed.
struct ModbusDriverTest : testing::Test {
  struct Connection : ModbusConnection {
    explicit Connection(ModbusDriverTest& test) : test(test) {}

    void read_block(PollBlock& block) override {
      test.handle_read_request();
      block.values[0] = block.first_address % 2;
    }

    CoilResponse write_coil(std::uint16_t /*address*/, bool value) override {
      test.coil_values.push_back(value);
      return {};
    }

    std::string write_register(std::uint16_t /*address*/, std::uint16_t /*value*/) override {
      return "Illegal function";
    }

    ModbusDriverTest& test;
  };

  void handle_read_request() {
    if (answered_count == read_count) {
      std::call_once(completion_flag, [&] { completion.set_value(); });
      throw ModbusError("timeout");
    }
    has_started.wait(false);
    now += response_time;
    if (++answered_count == trip_read_count) {
      group->queue_command({{.feeder = feeder, .expiry = now + 80ms}, now});
    }
  }

  /// Steps by `stall_duration` at call number `stall_clock_read_count` after the trip arrives.
  GridTime read_clock() {
    if (answered_count == trip_read_count && ++clock_read_count == stall_clock_read_count) {
      now += stall_duration;
    }
    return now;
  }

  /// Returns once the device has answered `read_count` requests, and the driver has stopped.
  void run_driver() {
    const FeederPoints row{.breaker = {.closed = {ModbusTable::coil, 1},
                                       .open = ModbusPoint{ModbusTable::coil, 4},
                                       .trip_coil = 8,
                                       .close_coil = 9}};
    const auto connect_device = [&](const DeviceAddress& /*device*/) {
      return std::make_unique<Connection>(*this);
    };
    group.emplace(
        grid, [&] { return read_clock(); }, bank,
        [&](BreakerPort& port) {
          return std::make_unique<ModbusDriver>(std::vector{row}, port, connect_device);
        });
    has_started = true;
    has_started.notify_one();
    completion.get_future().wait();
    group.reset();
  }

  int read_count = 0;
  int trip_read_count = -1;  ///< A trip arrives with the response to this request.
  Duration response_time = 5ms;
  int stall_clock_read_count = 0;
  Duration stall_duration{};

  GridTime now{1000s};
  int answered_count = 0;
  int clock_read_count = 0;
  std::vector<bool> coil_values;
  std::atomic<bool> has_started = false;
  std::promise<void> completion;
  std::once_flag completion_flag;
  const TemporaryDirectory directory;
  const Grid grid{.feeders = {{.name = "F1"}}};
  BreakerBank bank{directory / "data", {{feeder, 0}}};
  std::optional<BreakerGroup> group;
};

TEST_F(ModbusDriverTest, EachResponseOfAPollKeepsItsBreakersReachable) {
  read_count = 3;  // A poll and a half.
  run_driver();
  EXPECT_TRUE(bank.get_tracker(feeder).is_reachable(now + device_timeout));
  EXPECT_FALSE(bank.get_tracker(feeder).is_reachable(now + device_timeout + 1ns));
}

TEST_F(ModbusDriverTest, TripIsOnePulse) {
  read_count = 12;
  trip_read_count = 3;
  response_time = 50ms;
  run_driver();
  EXPECT_THAT(coil_values, testing::ElementsAre(true, false));
}

struct StalledModbusDriverTest : ModbusDriverTest, testing::WithParamInterface<int> {};

// The stall precedes each reading of the clock in turn, from the command's arrival until its write.
TEST_P(StalledModbusDriverTest, WritesNoTripThatExpiredInAStall) {
  read_count = 8;
  trip_read_count = 3;
  stall_clock_read_count = GetParam();
  stall_duration = 7s;
  run_driver();
  EXPECT_THAT(coil_values, testing::Not(testing::Contains(true)));
}

INSTANTIATE_TEST_SUITE_P(ClockReads, StalledModbusDriverTest, testing::Range(1, 7));

}  // namespace
}  // namespace zomara

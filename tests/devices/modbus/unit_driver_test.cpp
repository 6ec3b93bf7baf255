#include "devices/modbus/unit_driver.hpp"

#include <atomic>

#include <gmock/gmock.h>

#include "support/wait_until.hpp"

namespace zomara {
namespace {

/// Runs a driver against a controller in memory. Only the test advances the clock.
struct UnitDriverTest : testing::Test {
  struct Connection : ModbusConnection {
    explicit Connection(UnitDriverTest& test) : test(test) {}

    void read_block(PollBlock& block) override {
      block.values[0] =
          block.table == ModbusTable::input ? test.charge_count.load() : test.offset_count.load();
    }

    CoilResponse write_coil(std::uint16_t /*address*/, bool value) override {
      test.is_coil_on = value;
      return {};
    }

    std::string write_register(std::uint16_t /*address*/, std::uint16_t value) override {
      test.offset_count = static_cast<std::int16_t>(value);
      ++test.write_count;
      return {};
    }

    UnitDriverTest& test;
  };

  void start_driver(UnitControl control) {
    ControlPoints points{.offset_scale = 0.01, .charge_scale = 0.1};
    if (control == UnitControl::relief) {
      points.charge_point = ModbusPoint{ModbusTable::input};
    } else {
      points.trip_coil = 1;
    }
    driver.emplace(
        Unit{.name = "U1", .max_mw = 25, .control = control, .energy_mwh = 10}, 50, points,
        [this] { return now.load(); },
        [this](const DeviceAddress& /*device*/) { return std::make_unique<Connection>(*this); });
    ASSERT_TRUE(wait_until([this] { return write_count > 0; }));
  }

  UnitSample complete_sample(float frequency_hz = 50) {
    UnitSample sample{.status = UnitStatus::online, .frequency_hz = frequency_hz};
    driver->complete_sample(sample);
    return sample;
  }

  void advance_clock(Duration duration) { now = now.load() + duration; }

  std::atomic<GridTime> now{GridTime(1000s)};
  std::atomic<int> offset_count = 0;
  std::atomic<int> charge_count = 800;
  std::atomic<int> write_count = 0;
  std::atomic<bool> is_coil_on = false;
  std::optional<UnitDriver> driver;
};

TEST_F(UnitDriverTest, WritesOffsetAndFallsBackToHeldPart) {
  start_driver(UnitControl::relief);
  EXPECT_TRUE(wait_until([&] { return complete_sample().energy_mwh == 8; }));
  driver->add_command({{}, false, 12, 4, now.load() + unit_command_lifetime});
  EXPECT_TRUE(wait_until([&] { return offset_count == 1200; }));
  advance_clock(offset_hold_time + offset_fade_time / 2);
  EXPECT_TRUE(wait_until([&] { return offset_count == 200; }));
}

TEST_F(UnitDriverTest, ContinuesFromOffsetOfPreviousGateway) {
  offset_count = 1500;
  start_driver(UnitControl::relief);
  EXPECT_EQ(offset_count, 1500);
  EXPECT_EQ(complete_sample().offset_mw, 15);
}

TEST_F(UnitDriverTest, ImpossibleChargeIsFaultAndNoEnergy) {
  charge_count = 8000;
  start_driver(UnitControl::relief);
  advance_clock(2s);
  EXPECT_TRUE(wait_until(
      [&] { return driver->find_fault().value().description.ends_with("check charge_scale"); }));
  EXPECT_THAT(complete_sample().energy_mwh, testing::IsNan());
}

TEST_F(UnitDriverTest, PulsesTripCoilOnlyAboveNominalFrequency) {
  start_driver(UnitControl::trip);
  const UnitCommand command{{}, true, -5, -5, now.load() + unit_command_lifetime};
  complete_sample(49.9F);
  driver->add_command(command);
  EXPECT_FALSE(complete_sample(50.4F).has_trip_command);
  driver->add_command(command);
  EXPECT_TRUE(wait_until([&] { return is_coil_on && offset_count == -500; }));
  advance_clock(1s);
  EXPECT_TRUE(wait_until([&] { return !is_coil_on; }));
}

}  // namespace
}  // namespace zomara

#include "concentrator/decision/battery_tracker.hpp"

#include <gtest/gtest.h>

namespace zomara {
namespace {

constexpr float offset_mw = 20;

/// Its tracker starts when the battery has delivered only half of a command.
class BatteryInRamp : public testing::Test {
 protected:
  BatteryInRamp() {
    for (int index = 0; index < count_samples(3s); ++index) {
      add_reading(offset_mw * (1 - 0.5 * std::exp(-index * to_seconds(sample_period) / 0.1)));
    }
  }

  void add_reading(double mw) {
    const MeterSample meter{
        .mw = static_cast<float>(mw), .is_online = true, .offset_mw = offset_mw, .energy_mwh = 10};
    tracker.add_reading({.meter = meter, .is_online = true}, /*is_commanding=*/false);
  }

  const Unit unit{.max_mw = 25,
                  .rating_mva = 28,
                  .droop_pu = 0.05,
                  .servo_time_s = 0.05,
                  .turbine_time_s = 0.1,
                  .kind = UnitKind::battery,
                  .control = UnitControl::relief,
                  .energy_mwh = 25};
  BatteryTracker tracker{unit, SystemOptions{}};
};

TEST_F(BatteryInRamp, KeepsItsRelief) {
  EXPECT_FALSE(tracker.has_failed());
  EXPECT_EQ(tracker.get_relief_mw(), offset_mw);
  EXPECT_NEAR(tracker.get_headroom_mw(), unit.max_mw - offset_mw, 0.1);
}

TEST_F(BatteryInRamp, IsVerifiedOnceItHasSettled) {
  for (int index = 0; index < count_samples(200ms); ++index) {
    add_reading(offset_mw / 2);
  }
  EXPECT_TRUE(tracker.has_failed());
  EXPECT_NEAR(tracker.get_relief_mw(), offset_mw / 2, 0.5);
}

}  // namespace
}  // namespace zomara

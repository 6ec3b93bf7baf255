#include "relay/node/load_filter.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "common/protocol/report.hpp"

namespace zomara {
namespace {

class LoadFilterTest : public testing::Test {
 protected:
  /// The feeder has constant impedance, the most voltage-dependent load.
  void add_samples(int count, double nominal_mw, double voltage_pu = 1, double frequency_hz = 50) {
    for (int index = 0; index < count; ++index) {
      const double load_mw = nominal_mw * voltage_pu * voltage_pu * frequency_hz / 50;
      filter.add_sample({time += sample_period, frequency_hz, voltage_pu,
                         load_mw * (1 + 0.01 * random.draw_normal())},
                        false);
    }
  }

  LoadFilter filter{50};
  GridTime time;
  Random random{1};
};

TEST_F(LoadFilterTest, TracksThirtyPercentSwingInTenSeconds) {
  for (int index = 0; index <= 500; ++index) {
    add_samples(1, 1 + 0.3 * index / 500);
  }
  EXPECT_NEAR(filter.get_load_mw(), 1.3, 0.02);
}

TEST_F(LoadFilterTest, ForgetsTheLoadFromBeforeAPause) {
  add_samples(50, 1);
  time += 9s;
  add_samples(5, 1.3);
  EXPECT_NEAR(filter.get_load_mw(), 1.3, 0.02);
}

TEST_F(LoadFilterTest, DoesNotBeginAgainInALineFault) {
  add_samples(50, 1);
  time += 9s;
  add_samples(10, 1, 0.6);
  add_samples(5, 1);
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.02);
}

TEST_F(LoadFilterTest, HoldsThroughALineFaultAndStatesTheAge) {
  add_samples(50, 1);
  add_samples(20, 1, 0.6);
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.005);
  EXPECT_EQ(filter.get_age(), 400ms);
  add_samples(1, 1);
  EXPECT_EQ(filter.get_age(), 0s);
}

TEST_F(LoadFilterTest, CorrectsForTheLoadReliefOfAnIncident) {
  add_samples(50, 1);
  for (int index = 0; index < 250; ++index) {
    add_samples(1, 1, 1 - 0.08 * std::exp(-index / 35.0), 49);
    ASSERT_NEAR(filter.get_load_mw(), 1, 0.02);
  }
}

TEST_F(LoadFilterTest, IgnoresTheLoadReliefOfAModerateIncident) {
  add_samples(50, 1);
  for (int index = 0; index < 250; ++index) {
    add_samples(1, 1, 1 - 0.03 * std::exp(-index / 35.0), 49);
    ASSERT_NEAR(filter.get_load_mw(), 1, 0.007) << index;
  }
}

TEST_F(LoadFilterTest, HoldsThroughASagForTheMaximumLoadAge) {
  add_samples(50, 1);
  add_samples(max_load_age / sample_period, 1, 0.6);
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.005);
}

TEST_F(LoadFilterTest, HoldsWhileMotorsSupplyPowerFromTheirInertia) {
  add_samples(50, 1);
  for (int index = 1; index <= 15; ++index) {
    add_samples(1, 0.9, 1, 50 - 0.06 * index);
  }
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.005);
}

TEST_F(LoadFilterTest, NeverHoldsForGainErrorNoiseOrLocalSwitching) {
  for (int index = 0; index < 1000; ++index) {
    add_samples(1, 1, (index < 500 ? 1.04 : 1.05) + 0.001 * random.draw_normal());
    ASSERT_EQ(filter.get_age(), 0s);
  }
}

TEST_F(LoadFilterTest, MeasuresThroughALastingVoltageStepAndAdoptsItAsNormal) {
  add_samples(50, 1);
  add_samples(150, 2, 0.95);
  EXPECT_EQ(filter.get_age(), 0s);
  EXPECT_NEAR(filter.get_load_mw(), 2 * 0.95, 0.02);
  add_samples(15'000, 2, 0.95);
  EXPECT_NEAR(filter.get_load_mw(), 2 * 0.95 * 0.95, 0.01);
}

TEST_F(LoadFilterTest, TakesNoVoltageOfAFaultOrAnIncidentAsNormalAfterItsStart) {
  add_samples(25, 1, 0.7);
  for (int index = 1; index <= 100; ++index) {
    ASSERT_TRUE(filter.is_provisional());
    add_samples(1, 1, 0.95, 50 - 0.005 * index);
  }
  add_samples(100, 1, 1.01);
  EXPECT_FALSE(filter.is_provisional());
  EXPECT_NEAR(filter.get_load_mw(), 1.01 * 1.01, 0.01);
}

TEST_F(LoadFilterTest, CalibratesDuringALastingOscillation) {
  for (int index = 0; index < 500; ++index) {
    add_samples(1, 1, 1, 50 + 0.15 * std::sin(index / 8.0));
  }
  EXPECT_FALSE(filter.is_provisional());
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.02);
}

TEST_F(LoadFilterTest, StatesTheTrueAgeWithADeadSupplyOrSensor) {
  for (const double voltage_pu : {0.0, std::nan("")}) {
    add_samples(50, 1);
    add_samples(500, 1, voltage_pu);
    EXPECT_NEAR(filter.get_load_mw(), 1, 0.01);
    EXPECT_EQ(filter.get_age(), 10s);
  }
}

TEST_F(LoadFilterTest, HoldsWhileOpenAndRestartsOnClosing) {
  add_samples(50, 1);
  filter.add_sample({{}, 50, 1, 0}, true);
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.005);
  add_samples(3, -0.5);
  EXPECT_NEAR(filter.get_load_mw(), -0.5, 0.01);
}

}  // namespace
}  // namespace zomara

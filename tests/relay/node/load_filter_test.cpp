#include "relay/node/load_filter.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

class LoadFilterTest : public testing::Test {
 protected:
  /// The feeder has constant impedance, the most voltage-dependent load.
  void add_samples(int count, double nominal_mw, double voltage_pu = 1, double frequency_hz = 50) {
    for (int index = 0; index < count; ++index) {
      const double load_mw = nominal_mw * voltage_pu * voltage_pu * frequency_hz / 50;
      filter.add_sample({{}, frequency_hz, voltage_pu, load_mw * (1 + 0.01 * random.draw_normal())},
                        false);
    }
  }

  LoadFilter filter{50};
  Random random{1};
};

TEST_F(LoadFilterTest, TracksThirtyPercentSwingInTenSeconds) {
  for (int index = 0; index <= 500; ++index) {
    add_samples(1, 1 + 0.3 * index / 500);
  }
  EXPECT_NEAR(filter.get_load_mw(), 1.3, 0.02);
}

TEST_F(LoadFilterTest, HoldsThroughLongSag) {
  add_samples(50, 1);
  add_samples(500, 1, 0.6);
  EXPECT_NEAR(filter.get_load_mw(), 1, 0.005);
}

TEST_F(LoadFilterTest, IgnoresLoadReliefOfIncident) {
  add_samples(50, 1);
  for (int index = 0; index < 250; ++index) {
    add_samples(1, 1, 1 - 0.03 * std::exp(-index / 35.0), 49);
    ASSERT_NEAR(filter.get_load_mw(), 1, 0.007);
  }
}

TEST_F(LoadFilterTest, ResumesAfterPermanentVoltageStep) {
  add_samples(50, 1);
  add_samples(500, 2, 0.98);
  EXPECT_NEAR(filter.get_load_mw(), 2 * 0.98 * 0.98, 0.01);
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

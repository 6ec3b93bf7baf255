#include "common/core/steady_monitor.hpp"

#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

struct SteadyMonitorTest : testing::Test {
  void add_samples(int count, double frequency_hz) {
    for (int index = 0; index < count; ++index) {
      const double measured_hz = frequency_hz + 0.003 * random.draw_normal();
      monitor.add_sample(now += sample_period, measured_hz, measured_hz);
    }
  }

  Duration get_steady_duration() const { return now - monitor.get_steady_since(now).value(); }

  SteadyMonitor monitor{SystemOptions()};
  Random random{1};
  GridTime now{1000s};
};

TEST_F(SteadyMonitorTest, IgnoresNoiseAndPhaseSpikesNearTheLimit) {
  for (int fault = 0; fault < 100; ++fault) {
    add_samples(20, 49.81);
    add_samples(3, 49.0);
    add_samples(2, 49.81);
    add_samples(3, 50.6);
  }
  EXPECT_FALSE(monitor.get_last_excursion());
}

TEST_F(SteadyMonitorTest, DetectsASwingThatPassesEitherLimitByTenMillihertz) {
  for (const double sign : {-1.0, 1.0}) {
    add_samples(500, 50);
    for (int index = 0; index < 50; ++index) {
      add_samples(1, 50 + sign * (0.14 - 0.07 * std::cos(2 * std::numbers::pi * index / 50)));
    }
    EXPECT_LT(get_steady_duration(), 500ms);
  }
}

TEST_F(SteadyMonitorTest, TreatsNanAsOutOfBand) {
  add_samples(500, 50);
  add_samples(6, NAN);
  EXPECT_EQ(get_steady_duration(), 0s);
}

TEST_F(SteadyMonitorTest, RestartsAfterAGapUnlessAWitnessCoversIt) {
  const GridTime start = now;
  add_samples(500, 50);
  now += 29s;
  EXPECT_FALSE(monitor.get_steady_since(now));
  add_samples(50, 50);
  monitor.add_witness(start, now - 5s);
  EXPECT_LT(get_steady_duration(), 1s);
  monitor.add_witness(start, now);
  EXPECT_EQ(get_steady_duration(), 38s);
}

TEST_F(SteadyMonitorTest, GapDoesNotProlongAnExcursion) {
  add_samples(50, 49.7);
  const GridTime excursion_time = now;
  now += 10s;
  add_samples(50, 50);
  EXPECT_EQ(monitor.get_last_excursion(), excursion_time);
}

TEST_F(SteadyMonitorTest, WitnessDoesNotOverrideAnObservedExcursion) {
  add_samples(50, 49.7);
  add_samples(50, 50);
  monitor.add_witness(now - 100s, now);
  EXPECT_LT(get_steady_duration(), 1s);
}

}  // namespace
}  // namespace zomara

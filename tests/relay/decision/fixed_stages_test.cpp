#include "relay/decision/fixed_stages.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"

namespace zomara {
namespace {

TEST(FixedStages, LieBelowTheAdaptiveLimitAndSkipUnsheddableFeeders) {
  const Grid grid = load_grid();
  const SystemOptions options;
  const auto stages = assign_fixed_stages(grid, options);
  double staged_mw = 0;
  for (std::size_t index = 0; index < stages.size(); ++index) {
    if (stages[index]) {
      EXPECT_TRUE(grid.feeders[index].is_sheddable);
      EXPECT_LT(stages[index]->threshold_hz, options.minimum_hz);
      staged_mw += grid.feeders[index].peak_mw;
    }
  }
  EXPECT_GT(staged_mw, 2 * 170);
}

TEST(FixedStages, OpenCheaperFeedersFirst) {
  const Grid grid = load_grid();
  const auto stages = assign_fixed_stages(grid, {});
  for (std::size_t left = 0; left < stages.size(); ++left) {
    for (std::size_t right = 0; right < stages.size(); ++right) {
      if (grid.feeders[left].continuity_price < grid.feeders[right].continuity_price) {
        ASSERT_GE(stages[left].value_or(FixedStage{}).threshold_hz,
                  stages[right].value_or(FixedStage{}).threshold_hz);
      }
    }
  }
}

TEST(FixedStages, ScaleWithTheNominalFrequency) {
  const Grid grid = load_grid();
  const auto stages = assign_fixed_stages(grid, {});
  const auto scaled_stages = assign_fixed_stages(grid, {.nominal_hz = 60, .minimum_hz = 58.56});
  for (std::size_t index = 0; index < stages.size(); ++index) {
    EXPECT_NEAR(scaled_stages[index].value_or(FixedStage{}).threshold_hz,
                1.2 * stages[index].value_or(FixedStage{}).threshold_hz, 1e-9);
  }
}

TEST(FixedStages, CoverTheLargestLossAndTheFailedRelaysJustAboveTheFallbackLimit) {
  Grid grid = load_grid();
  for (const std::size_t unit_count : {2, 3, 10}) {
    grid.dispatches = {{.output_mw = std::vector<double>(unit_count, 780.0 / unit_count)}};
    const auto stages = assign_fixed_stages(grid, {});
    double staged_mw = 0;
    for (std::size_t index = 0; index < stages.size(); ++index) {
      // At a constant voltage, a stage opens at least 0.2 Hz above its threshold.
      const bool is_reached = stages[index] && stages[index]->threshold_hz + 0.2 > 48.08;
      staged_mw += is_reached ? grid.feeders[index].peak_mw : 0;
    }
    EXPECT_NEAR(staged_mw / 780, 1.0 / unit_count + 0.12, 0.02);
  }
}

constexpr double first_threshold_hz = 48.58;
constexpr double middle_threshold_hz = 48.1;

/// An element on a synthetic trace that begins with a second at `start_hz`.
struct TestElement {
  explicit TestElement(double threshold_hz, double start_hz = 50)
      : element(FixedStage{threshold_hz, 0.06}, {}) {
    sample.frequency_hz = start_hz;
    EXPECT_FALSE(run_until_trip(1s));
  }

  bool run_until_trip(Duration timeout, double fall_hz_per_s = 0,
                      SampleQuality quality = SampleQuality::valid) {
    for (; timeout > 0s; timeout -= sample_period) {
      sample.time += sample_period;
      sample.frequency_hz -= fall_hz_per_s * to_seconds(sample_period);
      if (element.handle_sample(sample, quality, is_relay_shedding)) {
        return true;
      }
    }
    return false;
  }

  FixedStageElement element;
  bool is_relay_shedding = false;
  Sample sample{.time = GridTime(1000s), .voltage_pu = 1};
};

double find_trip_hz(double threshold_hz, double fall_hz_per_s, double voltage_pu = 1) {
  TestElement relay(threshold_hz, 49.2);
  EXPECT_FALSE(relay.run_until_trip(from_seconds(0.3 / fall_hz_per_s), fall_hz_per_s));
  relay.sample.voltage_pu = voltage_pu;
  EXPECT_TRUE(relay.run_until_trip(10s, fall_hz_per_s));
  return relay.sample.frequency_hz;
}

TEST(FixedStageElement, OperatesEarlierInAFasterFall) {
  EXPECT_NEAR(find_trip_hz(middle_threshold_hz, 0.4), 48.36, 0.01);
  EXPECT_NEAR(find_trip_hz(middle_threshold_hz, 2), 48.6, 0.03);
}

TEST(FixedStageElement, OperatesOnlyBelowItsThresholdWithoutCompensation) {
  TestElement relay(middle_threshold_hz);
  relay.element = {FixedStage{middle_threshold_hz, 0.06, false}, {}};
  EXPECT_TRUE(relay.run_until_trip(3s, 1));
  EXPECT_NEAR(relay.sample.frequency_hz, middle_threshold_hz - 0.07, 0.02);
}

TEST(FixedStageElement, DoesNotAnticipateAFallThatItsRelaySheds) {
  TestElement relay(middle_threshold_hz);
  relay.is_relay_shedding = true;
  EXPECT_TRUE(relay.run_until_trip(3s, 1));
  EXPECT_NEAR(relay.sample.frequency_hz, middle_threshold_hz - 0.07, 0.02);
}

TEST(FixedStageElement, NeverOperatesAboveTheMinimumFrequency) {
  for (const double fall_hz_per_s : {0.2, 1.0, 3.0}) {
    EXPECT_NEAR(find_trip_hz(first_threshold_hz, fall_hz_per_s, 0.8), 48.63, 0.15);
  }
}

TEST(FixedStageElement, IsRestrainedByOvervoltageOnlyDownToItsThreshold) {
  EXPECT_NEAR(find_trip_hz(middle_threshold_hz, 0.4, 1.05), 48.26, 0.01);
  EXPECT_NEAR(find_trip_hz(middle_threshold_hz, 0.4, 1.3), middle_threshold_hz - 0.03, 0.01);
}

TEST(FixedStageElement, IgnoresAPhaseJumpOfThreeSamplesJustAboveThePickup) {
  TestElement relay(first_threshold_hz);
  EXPECT_FALSE(relay.run_until_trip(1100ms, 1));
  relay.sample.frequency_hz = 47;
  EXPECT_FALSE(relay.run_until_trip(60ms));
  relay.sample.frequency_hz = 49;
  EXPECT_FALSE(relay.run_until_trip(1s));
}

TEST(FixedStageElement, IgnoresAFallThatIsFasterThanAnyGridCanFall) {
  TestElement relay(first_threshold_hz);
  relay.sample.frequency_hz = 48;
  EXPECT_FALSE(relay.run_until_trip(140ms));
  EXPECT_TRUE(relay.run_until_trip(40ms));
}

TEST(FixedStageElement, PausesItsDelayWhileTheReadingIsJustAboveItsThreshold) {
  TestElement relay(middle_threshold_hz, 48.34);
  for (const double frequency_hz : {48.28, 48.28, 48.28, 48.28, 48.28, 48.28, 48.34, 48.34}) {
    relay.sample.frequency_hz = frequency_hz;
    EXPECT_FALSE(relay.run_until_trip(sample_period));
  }
  relay.sample.frequency_hz = 48.28;
  EXPECT_TRUE(relay.run_until_trip(sample_period));
}

TEST(FixedStageElement, IgnoresSamplesThatAreNotValid) {
  for (const SampleQuality quality : {SampleQuality::blocked, SampleQuality::decaying}) {
    TestElement relay(first_threshold_hz);
    EXPECT_FALSE(relay.run_until_trip(2s, 1, quality));
    EXPECT_TRUE(relay.run_until_trip(140ms));
  }
}

TEST(FixedStageElement, LimitsItsAdvanceAfterSamplesWereBlocked) {
  TestElement relay(middle_threshold_hz);
  EXPECT_FALSE(relay.run_until_trip(500ms, 2));
  EXPECT_FALSE(relay.run_until_trip(200ms, 2, SampleQuality::blocked));
  EXPECT_TRUE(relay.run_until_trip(1s, 2));
  EXPECT_NEAR(relay.sample.frequency_hz, 48.28, 0.03);
}

TEST(FixedStageElement, RequiresAFurtherFallAfterItMissedItsThreshold) {
  TestElement restarted(first_threshold_hz, 48.4);
  TestElement paused(first_threshold_hz);
  paused.sample.time += 1s;
  paused.sample.frequency_hz = 48.4;
  TestElement stuck(first_threshold_hz);
  ASSERT_TRUE(stuck.run_until_trip(2s, 1));
  stuck.element.record_trip();
  stuck.sample.frequency_hz = 48.4;
  for (TestElement* relay : {&restarted, &paused, &stuck}) {
    EXPECT_FALSE(relay->run_until_trip(2s));
    EXPECT_TRUE(relay->run_until_trip(300ms, 0.5));
  }
}

TEST(FixedStageElement, ResumesInTheOrderOfTheStagesAfterAGapInAFall) {
  const auto measure_trip_time = [](double threshold_hz) {
    TestElement relay(threshold_hz);
    relay.sample.time += 2s;
    relay.sample.frequency_hz = 48;
    EXPECT_TRUE(relay.run_until_trip(1s, 1.2));
    return relay.sample.time;
  };
  // The first stage's breakers are then open, and the other relay has measured their effect.
  EXPECT_GE(measure_trip_time(middle_threshold_hz) - measure_trip_time(first_threshold_hz), 200ms);
}

TEST(FixedStageElement, RegainsItsThresholdOnceFrequencyIsSteady) {
  for (const auto& [scheme, pickup_hz] :
       {std::pair(Scheme::adaptive, 48.78), std::pair(Scheme::fixed_stages, 49.5)}) {
    TestElement relay(first_threshold_hz, 48.4);
    relay.element = {FixedStage{pickup_hz - 0.2, 0.06}, {.scheme = scheme}};
    EXPECT_FALSE(relay.run_until_trip(3s, -0.5));
    EXPECT_TRUE(relay.run_until_trip(3s, 1));
    EXPECT_NEAR(relay.sample.frequency_hz, pickup_hz - 0.01, 0.02);
  }
}

TEST(FixedStageElement, OperatesIfFrequencyStallsBelowThePickup) {
  TestElement stalled(middle_threshold_hz, 48.36);
  EXPECT_FALSE(stalled.run_until_trip(1500ms));
  EXPECT_TRUE(stalled.run_until_trip(300ms));
  EXPECT_FALSE(TestElement(first_threshold_hz, 48.81).run_until_trip(60s));
}

/// Lowers the voltage by `step_pu` in each sample until it is `final_pu`. Returns the time from the
/// first sample under 0.88 pu through the one that shows a collapse, or nothing within 1 s.
std::optional<Duration> measure_collapse_delay(double threshold_hz, double frequency_hz,
                                               double step_pu = 0.035, double final_pu = 0.8) {
  TestElement relay(threshold_hz, frequency_hz);
  Duration dip_time{};
  for (Duration elapsed{}; elapsed < 1s; elapsed += sample_period) {
    relay.sample.voltage_pu = std::max(final_pu, relay.sample.voltage_pu - step_pu);
    dip_time += relay.sample.voltage_pu < 0.88 ? sample_period : Duration();
    EXPECT_FALSE(relay.run_until_trip(sample_period));
    if (relay.element.detect_voltage_collapse(relay.sample, SampleQuality::valid)) {
      return dip_time;
    }
  }
  return std::nullopt;
}

TEST(FixedStageElement, DetectsOnlyAGradualLastingVoltageDipBelowTheSteadyBand) {
  for (const double step_pu : {0.025, 0.035}) {
    EXPECT_EQ(measure_collapse_delay(first_threshold_hz, 49.6, step_pu), 120ms) << step_pu;
  }
  EXPECT_EQ(measure_collapse_delay(first_threshold_hz, 49.79), 120ms);
  EXPECT_EQ(measure_collapse_delay(first_threshold_hz, 49.6, 0.035, 0.87), 120ms);
  EXPECT_EQ(measure_collapse_delay(first_threshold_hz - 0.25, 49.6), 260ms);
  for (const double step_pu : {0.05, 0.1, 0.2}) {
    EXPECT_FALSE(measure_collapse_delay(first_threshold_hz, 49.6, step_pu)) << step_pu;
  }
  EXPECT_FALSE(measure_collapse_delay(first_threshold_hz, 49.6, 0.035, 0.89));
  EXPECT_FALSE(measure_collapse_delay(first_threshold_hz, 49.81));
  EXPECT_FALSE(measure_collapse_delay(first_threshold_hz, 49.9));
  EXPECT_FALSE(measure_collapse_delay(middle_threshold_hz, 49.6));
}

}  // namespace
}  // namespace zomara

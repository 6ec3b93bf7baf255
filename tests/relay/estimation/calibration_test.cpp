#include <gtest/gtest.h>

#include "relay/estimation/calibration_trial.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t trial_count = 4;

/// Returns the number of trials that ended under-shed.
int expect_safe_trials(TrialKind kind, PlantSettings settings, const SystemOptions& options = {}) {
  int under_shed_count = 0;
  for (settings.seed = 1; settings.seed <= trial_count; ++settings.seed) {
    SCOPED_TRACE(testing::Message() << trial_kind_names[to_index(kind)] << " " << settings.seed);
    const TrialResult result = CalibrationTrial({kind, settings}, options).run_trial();
    EXPECT_LE(result.excess_ratio, 1);
    EXPECT_FALSE(result.is_over_shed());
    under_shed_count += result.is_under_shed() ? 1 : 0;
  }
  return under_shed_count;
}

TEST(Calibration, ShedsCorrectlyInEveryKindOfTrial) {
  for (std::size_t kind = 0; kind < trial_kind_names.size(); ++kind) {
    EXPECT_EQ(expect_safe_trials(to_id<TrialKind>(kind), {}), 0) << trial_kind_names[kind];
  }
}

TEST(Calibration, AllowsForLossAndShedLoadInOneGap) {
  for (const std::uint64_t seed : {1361, 1890, 1924}) {
    EXPECT_FALSE(
        CalibrationTrial({TrialKind::sample_gap, {.seed = seed}}, {}).run_trial().is_harmful())
        << seed;
  }
}

TEST(Calibration, StaysSafeAtAnyVoltageNoise) {
  for (const double noise_pu : {1e-5, 1e-4, 1e-3, 1e-2}) {
    SCOPED_TRACE(noise_pu);
    EXPECT_EQ(expect_safe_trials(TrialKind::large, {.voltage_noise_pu = noise_pu}), 0);
    for (const TrialKind kind : {TrialKind::no_unit, TrialKind::inside_sag, TrialKind::no_loss}) {
      expect_safe_trials(kind, {.voltage_noise_pu = noise_pu});
    }
  }
}

TEST(Calibration, StaysSafeWithWrongNameplateInertia) {
  for (const double scale : {0.8, 1.2}) {
    SCOPED_TRACE(scale);
    EXPECT_EQ(expect_safe_trials(TrialKind::large, {.inertia_scale = scale}), 0);
  }
}

}  // namespace
}  // namespace zomara

#include "coordinator/inertia/inertia_estimator.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "coordinator/inertia/trip_recording.hpp"

namespace zomara {
namespace {

class InertiaEstimatorTest : public testing::Test {
 protected:
  /// Draws a dispatch, a unit with an output in [min_mw, max_mw), a nameplate error and the plant's
  /// settings. Returns the relative error of the estimate after that unit's trip.
  double measure_error(std::uint64_t seed, double min_mw, double max_mw) const {
    Random random(seed);
    const PlantSettings settings{
        .seed = seed,
        .output_mw = grid.dispatches[random.draw_index(grid.dispatches.size())].output_mw,
        .frequency_noise_hz = random.draw_uniform(0.001, 0.003),
        .load_voltage_exponent = random.draw_uniform(0.5, 2),
        .inertia_scale = seed % 2 == 0 ? 0.8 : 1.2};
    std::size_t unit = 0;
    do {
      unit = random.draw_index(grid.units.size());
    } while (settings.output_mw[unit] < min_mw || settings.output_mw[unit] >= max_mw);
    TripRecording recording(grid, settings);
    recording.schedule_trip(to_id<UnitId>(unit));
    InertiaFactor estimate{1, 0.03};
    for (const InertiaMeasurement& measurement : recording.collect_measurements()) {
      estimate = update_inertia_factor(estimate, measurement.factor);
    }
    return std::abs(estimate.value /
                        compute_true_factor(grid, settings, recording.plant.get_online_units()) -
                    1);
  }

  const Grid grid = load_grid();
  const PlantSettings peak{.output_mw = grid.dispatches.front().output_mw};
};

TEST_F(InertiaEstimatorTest, CorrectsNameplateErrorAfterOneTrip) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    EXPECT_LT(measure_error(seed, 20, 200), 0.05) << "seed " << seed;
  }
}

// The source of the figures in docs/inertia.md. It takes about 30 s.
TEST_F(InertiaEstimatorTest, DISABLED_PrintsErrorDistribution) {
  for (const auto& [min_mw, max_mw] : {std::pair(20, 60), std::pair(60, 200)}) {
    std::vector<double> errors;
    for (std::uint64_t seed = 90'000'001; seed <= 90'000'500; ++seed) {
      errors.push_back(measure_error(seed, min_mw, max_mw));
    }
    std::ranges::sort(errors);
    fmt::print("{} to {} MW: median {:.4f}, maximum {:.4f}, {} of {} within 5%\n", min_mw, max_mw,
               errors[errors.size() / 2], errors.back(),
               std::ranges::lower_bound(errors, 0.05) - errors.begin(), errors.size());
    EXPECT_LT(errors[errors.size() * 9 / 10], 0.05);
  }
}

TEST_F(InertiaEstimatorTest, MeasuresOnceAndNamesFirstSampleAfterTrip) {
  TripRecording recording(grid, peak);
  const GridTime trip_time = recording.schedule_trip(UnitId{0});
  const std::vector<InertiaMeasurement> measurements = recording.collect_measurements();
  ASSERT_EQ(measurements.size(), 1);
  EXPECT_GT(measurements[0].onset, trip_time);
  EXPECT_LE(measurements[0].onset, trip_time + sample_period);
}

TEST_F(InertiaEstimatorTest, RejectsTripWithSecondLossInWindow) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(recording.schedule_trip(UnitId{0}) + 500ms,
                                 GenerationLoss{BusId{3}, 30});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(InertiaEstimatorTest, RejectsTripInsideVoltageSag) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(recording.schedule_trip(UnitId{0}) - 60ms,
                                 VoltageSag{BusId{3}, 0.5, -15, 0.15});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(InertiaEstimatorTest, RejectsImplausibleFactor) {
  TripRecording recording(grid, {.output_mw = peak.output_mw, .inertia_scale = 2});
  recording.schedule_trip(UnitId{0});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(InertiaEstimatorTest, IgnoresLossOfUnknownSize) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(TripRecording::start_time + 2s, GenerationLoss{BusId{3}, 30});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST(InertiaFactorTest, AveragesConsistentMeasurement) {
  const InertiaFactor estimate = update_inertia_factor({1, 0.02}, {1.02, 0.025});
  EXPECT_NEAR(estimate.value, 1.01, 0.001);
  EXPECT_LT(estimate.relative_sigma, 0.02);
}

TEST(InertiaFactorTest, DiscardsContradictedPrior) {
  EXPECT_NEAR(update_inertia_factor({1, 0.03}, {0.8, 0.025}).value, 0.8, 0.005);
}

}  // namespace
}  // namespace zomara

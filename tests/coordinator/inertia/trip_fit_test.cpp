#include "coordinator/inertia/trip_fit.hpp"

#include <gtest/gtest.h>

#include "common/input/grid_files.hpp"
#include "coordinator/inertia/trip_trial.hpp"
#include "support/inverter_grid.hpp"

namespace zomara {
namespace {

class TripFitTest : public testing::Test {
 protected:
  Grid grid = load_grid();
  const PlantSettings peak{.output_mw = grid.dispatches.front().output_mw};
};

TEST_F(TripFitTest, CorrectsNameplateErrorAfterOneTrip) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    EXPECT_LT(measure_error(grid, seed, 100, 200).relative_error, 0.05) << "seed " << seed;
    // A trip under 5% of generation is not measured.
    const TrialResult result = measure_error(grid, seed, 20, 200);
    EXPECT_TRUE(result.is_measured ? result.relative_error < 0.05 : result.loss_share < 0.05)
        << "seed " << seed;
  }
}

TEST_F(TripFitTest, CorrectsNameplateErrorOnGridWithInverters) {
  grid = make_inverter_grid();
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_LT(measure_error(grid, seed, 100, 200).relative_error, 0.05) << "seed " << seed;
  }
}

TEST_F(TripFitTest, MeasuresOnceAndFitsTheTimeOfTheTrip) {
  TripRecording recording(grid, peak);
  const GridTime trip_time = recording.schedule_trip(UnitId{0});
  const std::vector<TripMeasurement> measurements = recording.collect_measurements();
  ASSERT_EQ(measurements.size(), 1);
  EXPECT_NEAR(to_seconds(measurements[0].onset - trip_time), 0, 0.004);
}

TEST_F(TripFitTest, DiscardsATripWithAnUntimedOpening) {
  TripRecording recording(grid, peak);
  recording.untimed_feeders = {FeederId{0}};
  recording.schedule_trip(UnitId{0});
  EXPECT_TRUE(recording.collect_trips().empty());
}

TEST_F(TripFitTest, MeasuresWithSlowTelemetryAt60HzAndWithOtherFilters) {
  for (PlantSettings settings : {PlantSettings{.telemetry_period_s = 10, .telemetry_delay_s = 4},
                                 PlantSettings{.nominal_hz = 60}, PlantSettings{.filter_cycles = 1},
                                 PlantSettings{.filter_cycles = 4}}) {
    SCOPED_TRACE(fmt::format("{} Hz, {} cycles", settings.nominal_hz, settings.filter_cycles));
    settings.output_mw = peak.output_mw;
    settings.inertia_scale = 0.8;
    TripRecording recording(grid, settings);
    recording.schedule_trip(UnitId{0});
    const std::vector<TripMeasurement> measurements = recording.collect_measurements();
    ASSERT_EQ(measurements.size(), 1);
    const double expected = compute_true_factor(grid, settings, recording.plant.get_online_units());
    EXPECT_NEAR(measurements[0].factor.value / expected, 1, 0.05);
  }
}

TEST_F(TripFitTest, NarrowedRangesContainTheTruth) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    const PlantSettings settings{.seed = seed, .output_mw = peak.output_mw};
    TripRecording recording(grid, settings);
    recording.schedule_trip(UnitId{0});
    const TripMeasurement measurement = recording.collect_measurements().at(0);
    EXPECT_EQ(count_missed_ranges(grid, settings, measurement), 0);
    // The simulated models have standard deviations of 0.78, 0.2 and 0.2.
    EXPECT_LT(measurement.parameters.at(CommonParameter::load_voltage_exponent).sigma, 0.5);
    EXPECT_LT(measurement.parameters.at(CommonParameter::motor_share).sigma, 0.1);
    EXPECT_LT(measurement.parameters.at(CommonParameter::line_reactance_factor).sigma, 0.1);
  }
}

TEST_F(TripFitTest, OmitsParameterThatTheFilesState) {
  for (Bus& bus : grid.buses) {
    bus.motor_share = 0.3;
  }
  TripRecording recording(grid, peak);
  recording.schedule_trip(UnitId{0});
  const ParameterEstimates estimates = recording.collect_measurements().at(0).parameters;
  EXPECT_FALSE(estimates.contains(CommonParameter::motor_share));
  EXPECT_TRUE(estimates.contains(CommonParameter::load_voltage_exponent));
}

TEST_F(TripFitTest, WrongFeederMwChangesNoRangeAndWidensTheSigma) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    const PlantSettings settings{
        .seed = seed, .output_mw = peak.output_mw, .model_error = 0.5, .inertia_scale = 0.8};
    TripRecording recording(grid, settings);
    recording.schedule_trip(UnitId{0});
    RecordedTrip trip = recording.collect_trips().at(0);
    const double expected = compute_true_factor(grid, settings, recording.plant.get_online_units());
    const TripMeasurement reference = fit_trip(grid, {}, trip).value();
    EXPECT_TRUE(reference.uses_feeder_mw);

    // A frozen value, and a static load of constant current.
    for (const double exponent : {0.0, 1.0}) {
      trip.trace.load_pu = exponent * trip.trace.voltage_pu;
      const TripMeasurement measurement = fit_trip(grid, {}, trip).value();
      EXPECT_FALSE(measurement.uses_feeder_mw);
      EXPECT_EQ(measurement.parameters, reference.parameters);
      EXPECT_GT(measurement.factor.relative_sigma, reference.factor.relative_sigma);
      EXPECT_NEAR(measurement.factor.value / expected, 1, 0.05);
    }
  }
}

TEST_F(TripFitTest, FastTurbinesAreNotMistakenForInertia) {
  Grid true_grid = grid;
  for (Unit& unit : true_grid.units) {
    unit.turbine_time_s /= 2;
  }
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const PlantSettings settings{.seed = seed, .output_mw = peak.output_mw, .inertia_scale = 1.2};
    TripRecording recording(true_grid, settings);
    recording.schedule_trip(UnitId{0});
    RecordedTrip trip = recording.collect_trips().at(0);
    trip.trace.load_pu.setZero();
    const double expected = compute_true_factor(grid, settings, recording.plant.get_online_units());
    EXPECT_NEAR(fit_trip(grid, {}, trip).value().factor.value / expected, 1, 0.05) << seed;
  }
}

TEST_F(TripFitTest, SilentBusesHaveNoWeight) {
  TripRecording recording(grid, peak);
  recording.silent_buses = {BusId{0}, BusId{1}, BusId{2}};
  recording.schedule_trip(UnitId{1});
  const RecordedTrip trip = recording.collect_trips().at(0);
  EXPECT_TRUE(trip.bus_weights.topRows(3).isZero());
  EXPECT_TRUE(trip.bus_weights.colwise().sum().isOnes());
  const double expected = compute_true_factor(grid, peak, recording.plant.get_online_units());
  EXPECT_NEAR(fit_trip(grid, {}, trip).value().factor.value / expected, 1, 0.05);
}

TEST_F(TripFitTest, RejectsTripWithSmallSecondTripLateInWindow) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(recording.schedule_trip(UnitId{0}) + 1800ms, UnitTrip{UnitId{13}});
  EXPECT_TRUE(recording.collect_trips().empty());
}

TEST_F(TripFitTest, MeasuresWithAnUnmeteredSource) {
  PlantSettings settings{.output_mw = grid.dispatches.back().output_mw,
                         .source_mw = std::vector<double>(grid.buses.size()),
                         .load_voltage_exponent = 1.8};
  settings.source_mw[25] = 160;
  TripRecording recording(grid, settings);
  recording.schedule_trip(UnitId{2});
  const std::vector<TripMeasurement> measurements = recording.collect_measurements();
  ASSERT_EQ(measurements.size(), 1);
  const double expected = compute_true_factor(grid, settings, recording.plant.get_online_units());
  const InertiaFactor& factor = measurements[0].factor;
  EXPECT_NEAR(factor.value / expected, 1, 2 * factor.relative_sigma);
  EXPECT_NEAR(update_inertia_factor({1, 0.03}, factor).value / expected, 1, 0.05);
  EXPECT_EQ(count_missed_ranges(grid, settings, measurements[0]), 0);
}

TEST_F(TripFitTest, LoadExcludesFeedersThatWereAlreadyOpen) {
  TripRecording recording(grid, peak);
  double expected_mw = 0;
  for (std::size_t index = 0; index < grid.feeders.size(); ++index) {
    if (index % 80 == 0) {
      recording.plant.schedule_event(TripRecording::start_time,
                                     LocalSwitching{to_id<FeederId>(index), true});
    } else {
      expected_mw += recording.plant.get_feeder_mw(to_id<FeederId>(index));
    }
  }
  recording.schedule_trip(UnitId{0});
  EXPECT_NEAR(recording.collect_trips().at(0).trace.initial_load_mw, expected_mw, 4);
}

TEST_F(TripFitTest, RejectsTripWithSecondLossInWindow) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(recording.schedule_trip(UnitId{0}) + 500ms,
                                 GenerationLoss{BusId{3}, 30});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(TripFitTest, RejectsTripWithSimultaneousLoadStep) {
  for (const double step_mw : {-25.0, -15.0, 15.0}) {
    TripRecording recording(grid, peak);
    recording.plant.schedule_event(recording.schedule_trip(UnitId{1}), LoadStep{BusId{1}, step_mw});
    EXPECT_TRUE(recording.collect_measurements().empty()) << step_mw;
  }
}

TEST_F(TripFitTest, RejectsTripInsideVoltageSag) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(recording.schedule_trip(UnitId{0}) - 60ms,
                                 VoltageSag{BusId{3}, 0.5, -15, 0.15});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(TripFitTest, RejectsImplausibleFactor) {
  TripRecording recording(grid, {.output_mw = peak.output_mw, .inertia_scale = 2});
  recording.schedule_trip(UnitId{0});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST_F(TripFitTest, IgnoresLossOfUnknownSize) {
  TripRecording recording(grid, peak);
  recording.plant.schedule_event(TripRecording::start_time + 2s, GenerationLoss{BusId{3}, 30});
  EXPECT_TRUE(recording.collect_measurements().empty());
}

TEST(InertiaFactorTest, AveragesConsistentMeasurement) {
  const InertiaFactor estimate = update_inertia_factor({1, 0.02}, {1.02, 0.025});
  EXPECT_NEAR(estimate.value, 1.01, 0.001);
  EXPECT_LT(estimate.relative_sigma, 0.02);
}

TEST(InertiaFactorTest, NoisyMeasurementDoesNotDiscardPrior) {
  const InertiaFactor estimate = update_inertia_factor({1, 0.03}, {1.18, 0.09});
  EXPECT_LT(estimate.value, 1.03);
  EXPECT_GT(estimate.value * std::exp(2 * estimate.relative_sigma), 1.18);
}

TEST(InertiaFactorTest, DiscardsContradictedPrior) {
  EXPECT_NEAR(update_inertia_factor({1, 0.03}, {0.8, 0.025}).value, 0.8, 0.005);
}

}  // namespace
}  // namespace zomara

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "relay/estimation/closed_loop.hpp"

namespace zomara {
namespace {

TEST(DeficitEstimator, ConfirmsLargestUnitAtThirdSample) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  fixture.run_until(third_sample_s - 0.02);
  EXPECT_EQ(fixture.count_confirmed(), 0) << "a phase spike alone is no loss";
  fixture.run_until(third_sample_s);
  ASSERT_EQ(fixture.count_confirmed(), fixture.estimators.size());
  for (const DeficitEstimator& estimator : fixture.estimators) {
    const DeficitEstimate& estimate = *estimator.get_estimate();
    EXPECT_EQ(estimate.onset, EstimatorFixture::to_time(4.02));
    EXPECT_GT(estimate.total_mw.get_quantile_mw(risk), 100);
    EXPECT_LT(estimate.total_mw.get_quantile_mw(risk), 170);
  }
}

TEST(DeficitEstimator, BoundsRandomLossesUnderNoiseAndModelError) {
  for (std::uint64_t seed = 1; seed <= 28; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PlantSettings settings = make_peak_settings(seed);
    settings.frequency_noise_hz = random.draw_uniform(0, 0.003);
    settings.load_voltage_exponent = random.draw_uniform(0.5, 2);
    EstimatorFixture fixture(settings);
    const GenerationLoss loss{to_id<BusId>(random.draw_index(40)), random.draw_uniform(10, 170)};
    fixture.schedule_event(4 + random.draw_uniform(0, 0.02),
                           seed <= 14 ? PlantEvent(UnitTrip{to_id<UnitId>(seed - 1)}) : loss);
    expect_correct_cut(fixture, 7);
  }
}

TEST(DeficitEstimator, AddsSecondLossAtAnyDelay) {
  for (const double delay_s : {0.0, 0.04, 0.13, 0.2, 2.0, 9.5}) {
    SCOPED_TRACE(delay_s);
    EstimatorFixture fixture;
    fixture.schedule_event(loss_s, UnitTrip{UnitId{2}});
    fixture.schedule_event(loss_s + delay_s, UnitTrip{UnitId{4}});
    expect_correct_cut(fixture, 6 + delay_s);
  }
}

TEST(DeficitEstimator, SeparatesLossFromSagAtAnyOffset) {
  for (const double offset_s : {-0.12, -0.1, -0.08, -0.04, 0.0, 0.02, 0.04, 0.12, 0.3}) {
    SCOPED_TRACE(offset_s);
    EstimatorFixture fixture;
    fixture.schedule_event(loss_s + offset_s, VoltageSag{BusId{5}, 0.5, -12, 0.12});
    fixture.schedule_event(loss_s, GenerationLoss{BusId{20}, 70});
    expect_correct_cut(fixture, 7);
  }
}

TEST(DeficitEstimator, DoesNotOverstateTripOfStartingUnit) {
  PlantSettings settings = make_peak_settings();
  settings.output_mw[1] = 0;
  EstimatorFixture fixture(settings);
  fixture.schedule_event(loss_s - 0.9, UnitStart{UnitId{1}, 110, 6});
  fixture.schedule_event(loss_s, UnitTrip{UnitId{1}});
  expect_correct_cut(fixture, 8);
}

TEST(DeficitEstimator, AllowsForUnitThatStartedAfterTelemetry) {
  PlantSettings settings{.seed = 1, .output_mw = get_builtin_grid().dispatches.back().output_mw};
  settings.output_mw[0] = 0;
  EstimatorFixture fixture(settings);
  fixture.schedule_event(loss_s - 1, UnitStart{largest_unit, 100, 2});
  fixture.schedule_event(loss_s, GenerationLoss{BusId{19}, 140});
  fixture.run_until(4.4);
  const auto covering_count =
      std::ranges::count_if(fixture.estimators, [](const DeficitEstimator& estimator) {
        return estimator.get_estimate()->total_mw.get_quantile_mw(1 - risk) > 140;
      });
  EXPECT_GE(covering_count, 15);
}

TEST(DeficitEstimator, CountsEarlierLossThatWasTooSmallToShed) {
  EstimatorFixture fixture;
  fixture.schedule_event(1.507, GenerationLoss{BusId{4}, 3.5});
  fixture.schedule_event(loss_s, GenerationLoss{BusId{19}, 20});
  fixture.run_until(4.4);
  fixture.run_until(4.5,
                    [](const DeficitEstimate& estimate) { ASSERT_EQ(estimate.loss_count, 2); });
  EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
}

TEST(DeficitEstimator, DoesNotCountRecoveryFromOverFrequency) {
  EstimatorFixture fixture;
  fixture.schedule_event(1, LoadStep{BusId{3}, -14});
  fixture.schedule_event(8.007, UnitTrip{UnitId{2}});
  expect_correct_cut(fixture, 10);
}

TEST(DeficitEstimator, WorksWithoutStepEvidenceOrLineData) {
  for (const SystemOptions& options :
       {SystemOptions{.use_line_data = false}, SystemOptions{.use_step_evidence = false}}) {
    EstimatorFixture fixture(make_peak_settings(), options);
    fixture.schedule_event(loss_s, UnitTrip{UnitId{1}});
    expect_correct_cut(fixture, 8);
  }
}

TEST(DeficitEstimator, WorksWithNoisyVoltage) {
  for (const double noise_pu : {1e-5, 1e-4, 1e-3}) {
    SCOPED_TRACE(noise_pu);
    PlantSettings settings = make_peak_settings();
    settings.voltage_noise_pu = noise_pu;
    EstimatorFixture fixture(settings);
    fixture.schedule_event(loss_s, GenerationLoss{BusId{11}, 130});
    expect_correct_cut(fixture, 8);
  }
}

TEST(DeficitEstimator, WorksWithWrongStepReference) {
  for (const double reference_mw : {120.0, 250.0}) {
    SCOPED_TRACE(reference_mw);
    EstimatorFixture fixture(make_peak_settings(), {.step_reference_mw = reference_mw});
    fixture.schedule_event(loss_s, UnitTrip{largest_unit});
    fixture.schedule_event(loss_s + 2, GenerationLoss{BusId{11}, 90});
    expect_correct_cut(fixture, 8);
  }
}

TEST(DeficitEstimator, WorksAtSixtyHertz) {
  PlantSettings settings = make_peak_settings();
  settings.nominal_hz = 60;
  EstimatorFixture fixture(
      settings, {.nominal_hz = 60, .steady_minimum_hz = 59.8, .steady_maximum_hz = 60.2});
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  expect_correct_cut(fixture, 6);
}

TEST(DeficitEstimator, WorksWithMissingOrOutdatedModel) {
  for (const bool has_model : {false, true}) {
    EstimatorFixture fixture;
    fixture.models =
        has_model ? build_response_models(fixture.grid, fixture.header.online_units() & ~0b10, {})
                  : std::vector<std::string>(fixture.models.size());
    fixture.publish_table();
    fixture.schedule_event(loss_s, UnitTrip{UnitId{1}});
    expect_correct_cut(fixture, 6);
  }
}

TEST(DeficitEstimator, WrongInertiaDoesNotBecomeSecondLoss) {
  for (const double scale : {0.8, 1.2}) {
    PlantSettings settings = make_peak_settings();
    settings.inertia_scale = scale;
    EstimatorFixture fixture(settings);
    fixture.schedule_event(loss_s, UnitTrip{largest_unit});
    fixture.run_until(third_sample_s);
    fixture.extend_cut(170);
    fixture.run_until(4.2);
    fixture.run_until(9, [](const DeficitEstimate& estimate) {
      ASSERT_EQ(estimate.loss_count, 1);
      ASSERT_LT(estimate.missing_mw.get_quantile_mw(risk), 5);
    });
    EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
  }
}

TEST(DeficitEstimator, ExpectedShedThatNeverOpensDoesNotRaiseTotal) {
  EstimatorFixture fixture(make_peak_settings(), {.use_step_evidence = false});
  fixture.schedule_event(loss_s, GenerationLoss{BusId{15}, 120});
  fixture.run_until(4.24);
  fixture.extend_cut(118);
  for (int sample = 1; sample < 400; ++sample) {
    for (DeficitEstimator& estimator : fixture.estimators) {
      estimator.set_expected_shed(118 + 0.1 * sample);
    }
    double highest_mw = 0;
    fixture.run_until(4.24 + 0.02 * sample, [&](const DeficitEstimate& estimate) {
      highest_mw = std::max(highest_mw, estimate.total_mw.get_quantile_mw(risk));
    });
    ASSERT_LT(highest_mw, 120) << "sample " << sample;
  }
}

TEST(DeficitEstimator, KeepsTableOfOnset) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  fixture.run_until(4.02);
  fixture.header.set_kinetic_energy_mw_s(500);
  fixture.publish_table();
  fixture.run_until(4.2);
  EXPECT_NEAR(fixture.estimators.front().get_estimate()->total_mw.get_quantile_mw(0.05), 170, 10);
}

TEST(DeficitEstimator, AllowsForEarlierIncidentMissingFromTable) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  fixture.schedule_event(loss_s + 1, UnitTrip{UnitId{1}});
  fixture.schedule_event(20.005, GenerationLoss{BusId{25}, 60});
  expect_correct_cut(fixture, 14);
  fixture.run_until(20);
  fixture.run_until(20.3, [](const DeficitEstimate& estimate) {
    ASSERT_LT(estimate.total_mw.get_quantile_mw(risk), 60);
  });
  EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
}

TEST(DeficitEstimator, EndsIncidentTenSecondsAfterLastLoss) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{UnitId{4}});
  expect_correct_cut(fixture, 13.9);
  EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
  fixture.run_until(14.2);
  EXPECT_EQ(fixture.count_confirmed(), 0);
}

TEST(DeficitEstimator, StartsNewIncidentForLossExactlyTenSecondsLater) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{UnitId{4}});
  fixture.schedule_event(loss_s + 10, GenerationLoss{BusId{9}, 25});
  expect_correct_cut(fixture, 6);
  fixture.run_until(14.5);
  ASSERT_EQ(fixture.count_confirmed(), fixture.estimators.size());
  fixture.run_until(14.6, [](const DeficitEstimate& estimate) {
    EXPECT_EQ(estimate.onset, EstimatorFixture::to_time(14.02));
  });
}

TEST(DeficitEstimator, DoesNotCountRestoredFeedersAsFirstLoss) {
  EstimatorFixture fixture;
  for (int index = 0; index < 8; ++index) {
    const auto feeder = to_id<FeederId>(1 + 50 * index);
    fixture.schedule_event(0.5 * index, LocalSwitching{feeder, true});
    fixture.schedule_event(30 + 0.27 * index, LocalSwitching{feeder, false});
  }
  fixture.schedule_event(33.007, GenerationLoss{BusId{9}, 30});
  fixture.run_until(33.3);
  ASSERT_EQ(fixture.count_confirmed(), fixture.estimators.size());
  fixture.run_until(33.6, [](const DeficitEstimate& estimate) {
    ASSERT_EQ(estimate.onset, EstimatorFixture::to_time(33.02));
  });
}

TEST(DeficitEstimator, DoesNotTakeLateOpeningsForLosses) {
  PlantSettings settings = make_peak_settings();
  settings.frequency_noise_hz = 0.003;
  EstimatorFixture fixture(settings);
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  fixture.run_until(4.1);
  for (int round = 0; round < 20; ++round) {
    fixture.extend_cut(150 + round);
    fixture.run_until(4.5 + 0.4 * round, [](const DeficitEstimate& estimate) {
      ASSERT_EQ(estimate.last_onset, estimate.onset);
    });
  }
  EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
}

TEST(DeficitEstimator, AllBusesAgreeOnShedShare) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, GenerationLoss{BusId{15}, 120});
  fixture.run_until(4.1);
  fixture.extend_cut(70);
  fixture.run_until(4.4);
  const double first_share = fixture.estimators.front().get_estimate()->shed_share;
  EXPECT_NEAR(first_share, fixture.sum_shed_mw() / 120, 0.02);
  for (const DeficitEstimator& estimator : fixture.estimators) {
    EXPECT_NEAR(estimator.get_estimate()->shed_share, first_share, 1e-4);
  }
}

}  // namespace
}  // namespace zomara

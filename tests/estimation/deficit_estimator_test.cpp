#include <gtest/gtest.h>

#include "core/random.hpp"
#include "estimation/estimator_fixture.hpp"

namespace zomara {
namespace {

constexpr double loss_s = EstimatorFixture::loss_time_s;
constexpr double third_sample_s = 4.06;
constexpr double risk = 1e-3;  // The shed policy's lowest.
constexpr UnitId largest_unit{0};

/// Sheds the boldest relay's lower bound at every sample, and expects that no bound is ever more
/// than 3% too high and that the cut ends within 10% or 3 MW of the deficit.
void expect_correct_cut(EstimatorFixture& fixture, double end_s) {
  constexpr std::size_t transit_sample_count = 6;
  std::vector<double> commanded_mw(transit_sample_count);
  fixture.run_until(loss_s - 0.5);
  for (int sample = 0; fixture.plant.get_time() < EstimatorFixture::to_time(end_s); ++sample) {
    double missing_mw = 0;
    double total_mw = 0;
    fixture.run_until(loss_s - 0.48 + 0.02 * sample, [&](const DeficitEstimate& estimate) {
      missing_mw = std::max(missing_mw, estimate.missing_mw.get_quantile_mw(risk));
      total_mw = std::max(total_mw, estimate.total_mw.get_quantile_mw(risk));
    });
    const double margin_mw = 0.03 * fixture.sum_lost_mw() + 0.5;
    ASSERT_LE(total_mw, fixture.sum_lost_mw() + margin_mw) << "sample " << sample;
    ASSERT_LE(missing_mw, std::max(fixture.sum_lost_mw() - fixture.sum_shed_mw(), 0.0) + margin_mw)
        << "sample " << sample;
    if (missing_mw > 0) {
      fixture.extend_cut(commanded_mw[commanded_mw.size() - transit_sample_count] + missing_mw + 2);
    }
    commanded_mw.push_back(fixture.commanded_mw);
  }
  EXPECT_NEAR(fixture.sum_shed_mw(), fixture.sum_lost_mw(),
              std::max(0.1 * fixture.sum_lost_mw(), 3.0));
}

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

class ConfirmedShed : public testing::Test {
 protected:
  /// Returns the lower bound of a 120 MW loss once `ratio` times the true shed load is confirmed.
  static double compute_lower_bound_mw(double ratio) {
    EstimatorFixture fixture;
    fixture.schedule_event(loss_s, GenerationLoss{BusId{15}, 120});
    fixture.run_until(third_sample_s);
    fixture.extend_cut(60);
    fixture.run_until(4.16);
    DeficitEstimator& estimator = fixture.estimators.front();
    estimator.set_confirmed_shed(fixture.plant.get_time(), ratio * fixture.sum_shed_mw());
    return estimator.get_estimate()->total_mw.get_quantile_mw(risk);
  }
};

TEST_F(ConfirmedShed, CalibratesTotal) {
  EXPECT_LT(compute_lower_bound_mw(0), 100);
  EXPECT_NEAR(compute_lower_bound_mw(1), 114, 6);
}

TEST_F(ConfirmedShed, NeverRaisesBoundWhenPartialOrImpossible) {
  EXPECT_LT(compute_lower_bound_mw(0.6), 120);
  EXPECT_LT(compute_lower_bound_mw(3), 120);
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

TEST(DeficitEstimator, KeepsBoundsAcrossMissedSamples) {
  for (const int missed_count : {1, 2, 3, 5, 9}) {
    SCOPED_TRACE(missed_count);
    EstimatorFixture fixture(make_peak_settings(missed_count));
    fixture.is_paused = [&](std::size_t index, GridTime time) {
      const GridTime start_time =
          EstimatorFixture::to_time(3.96) + static_cast<int>(index) * sample_period;
      return time >= start_time && time < start_time + missed_count * sample_period;
    };
    fixture.schedule_event(loss_s, GenerationLoss{BusId{8}, 110});
    expect_correct_cut(fixture, 7);
  }
}

TEST(DeficitEstimator, KeepsBoundsWhenSecondLossFollowsWaking) {
  for (const double delay_s : {0.6, 1.1, 1.5, 2.5}) {
    SCOPED_TRACE(delay_s);
    EstimatorFixture fixture;
    fixture.is_paused = [](std::size_t index, GridTime time) {
      return index % 2 == 1 &&
             time < EstimatorFixture::to_time(3.9) + static_cast<int>(index) * sample_period;
    };
    fixture.schedule_event(loss_s, UnitTrip{largest_unit});
    fixture.schedule_event(loss_s + delay_s, UnitTrip{UnitId{12}});
    expect_correct_cut(fixture, 17);
  }
}

TEST(DeficitEstimator, StaysReadyAfterQuietStall) {
  EstimatorFixture fixture;
  fixture.is_paused = [](std::size_t, GridTime time) {
    return time > EstimatorFixture::to_time(3.6) && time < EstimatorFixture::to_time(3.9);
  };
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  expect_correct_cut(fixture, 5);
  EXPECT_EQ(fixture.count_confirmed(), fixture.estimators.size());
}

TEST(DeficitEstimator, HasNoEstimateAfterWakingInIncident) {
  EstimatorFixture fixture;
  fixture.schedule_event(loss_s, UnitTrip{largest_unit});
  fixture.run_until(third_sample_s);
  fixture.extend_cut(170);
  for (int sample = 0; sample < 15; ++sample) {
    fixture.plant.advance_sample();
  }
  fixture.run_until(12, [](const DeficitEstimate&) { FAIL() << "a loss is confirmed"; });
}

}  // namespace
}  // namespace zomara

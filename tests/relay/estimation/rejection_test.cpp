#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "common/core/random.hpp"
#include "relay/estimation/estimator_fixture.hpp"

namespace zomara {
namespace {

void expect_no_loss_until(EstimatorFixture& fixture, double time_s) {
  int confirmed_count = 0;
  fixture.run_until(time_s, [&](const DeficitEstimate&) { ++confirmed_count; });
  EXPECT_EQ(confirmed_count, 0);
}

TEST(Rejection, MeasuresNoiseAndIgnoresWander) {
  for (const double noise_hz : {0.001, 0.003}) {
    PlantSettings settings = make_peak_settings();
    settings.frequency_noise_hz = noise_hz;
    EstimatorFixture fixture(settings);
    expect_no_loss_until(fixture, 30);
    for (const DeficitEstimator& estimator : fixture.estimators) {
      EXPECT_NEAR(estimator.get_noise_hz(), noise_hz, 0.2 * noise_hz);
      EXPECT_EQ(estimator.get_sensor_health(), SensorHealth::healthy);
    }
  }
}

TEST(Rejection, IgnoresRandomSags) {
  EstimatorFixture fixture;
  Random random(1);
  for (int index = 0; index < 40; ++index) {
    fixture.schedule_event(
        2 + index + random.draw_uniform(),
        VoltageSag{to_id<BusId>(index), random.draw_uniform(0, 0.99), random.draw_uniform(-30, 30),
                   random.draw_uniform(0.01, 0.6)});
  }
  expect_no_loss_until(fixture, 45);
}

TEST(Rejection, IgnoresSagWithDipAndSpikeOfLargestUnit) {
  for (const double duration_s : {0.02, 0.04, 0.06, 0.1, 3.0}) {
    EstimatorFixture fixture;
    fixture.schedule_event(EstimatorFixture::loss_time_s,
                           VoltageSag{BusId{0}, 0.97, -5, duration_s});
    expect_no_loss_until(fixture, 9);
  }
}

TEST(Rejection, IgnoresRepeatedSwitching) {
  EstimatorFixture fixture;
  fixture.schedule_event(3.001, LoadStep{BusId{0}, 5});
  fixture.schedule_event(6.013, LoadStep{BusId{29}, 5});
  fixture.schedule_event(9, LoadStep{BusId{0}, -5});
  expect_no_loss_until(fixture, 20);
}

TEST(Rejection, IgnoresSwitchingWhenTableOverstatesInertia) {
  EstimatorFixture fixture;
  fixture.header.set_kinetic_energy_mw_s(35 * fixture.header.kinetic_energy_mw_s());
  fixture.publish_table();
  fixture.schedule_event(3.001, LoadStep{BusId{0}, 4});
  expect_no_loss_until(fixture, 8);
}

TEST(Rejection, IgnoresSwingOfSuddenUnitStart) {
  for (const double duration_s : {0.02, 0.1, 0.5}) {
    SCOPED_TRACE(duration_s);
    PlantSettings settings = make_peak_settings();
    settings.output_mw[0] = 0;
    EstimatorFixture fixture(settings);
    fixture.schedule_event(3, UnitStart{UnitId{0}, 120, duration_s});
    expect_no_loss_until(fixture, 9);
  }
}

TEST(Rejection, IgnoresRestoredFeeders) {
  constexpr int feeder_count = 90;

  EstimatorFixture fixture;
  Random random(1);
  for (int index = 0; index < feeder_count; ++index) {
    const auto feeder = to_id<FeederId>(5 * index);
    const int step = index / 3;
    fixture.schedule_event(1 + index, LocalSwitching{feeder, true});
    fixture.schedule_event(130 + 1.3 * step + random.draw_uniform(0, 0.04),
                           LocalSwitching{feeder, false});
  }
  for (int second = 130; second < 175; ++second) {
    expect_no_loss_until(fixture, second);
    for (const DeficitEstimator& estimator : fixture.estimators) {
      const DeficitEstimate* estimate = estimator.get_estimate();
      ASSERT_LT(estimate ? estimate->total_mw.get_quantile_mw(0.01) : 0, 10) << second << " s";
    }
  }
}

TEST(Rejection, ReportsFaultySensor) {
  const std::vector<std::tuple<SensorState, double, SensorHealth>> cases = {
      {SensorState::stuck, -0.8, SensorHealth::stuck},
      {SensorState::drifting, -0.05, SensorHealth::drifting},
      {SensorState::noisy, 0.3, SensorHealth::wild}};
  for (const auto& [state, magnitude, expected] : cases) {
    EstimatorFixture fixture;
    fixture.schedule_event(3, SensorFault{{FeederId{0}}, state, magnitude});
    fixture.schedule_event(10, SensorFault{{FeederId{0}}, SensorState::healthy});
    expect_no_loss_until(fixture, 9.9);
    EXPECT_EQ(fixture.estimators[0].get_sensor_health(), expected);
    EXPECT_EQ(fixture.estimators[1].get_sensor_health(), SensorHealth::healthy);
    expect_no_loss_until(fixture, 13);
    EXPECT_EQ(fixture.estimators[0].get_sensor_health(), SensorHealth::healthy);
  }
}

TEST(Rejection, HasNoEstimateWithUnusableTable) {
  for (const float energy_mw_s : {0.0F, -1.0F, std::numeric_limits<float>::quiet_NaN()}) {
    EstimatorFixture fixture;
    fixture.header.set_kinetic_energy_mw_s(energy_mw_s);
    fixture.publish_table();
    fixture.schedule_event(2, UnitTrip{UnitId{0}});
    expect_no_loss_until(fixture, 2.5);
  }
}

RC_GTEST_PROP(Rejection, ArbitrarySamplesGiveFiniteEstimates, (std::uint64_t seed)) {
  static const EstimatorFixture fixture;
  constexpr std::array extremes = {0.0, -1.0, 1e300, std::numeric_limits<double>::quiet_NaN()};
  Random random(seed);
  DeficitEstimator estimator({});
  estimator.set_table(fixture.header);
  estimator.set_model(parse_response_model(fixture.models.front()));
  Sample sample{EstimatorFixture::to_time(0), 50, 1};
  for (int index = 0; index < 120; ++index) {
    const double scale =
        index > 60 && random.draw_bernoulli(0.2) ? std::pow(10, random.draw_uniform(-4, 0)) : 0;
    sample.time += sample_period * (random.draw_bernoulli(0.03) ? 3 : 1);
    sample.frequency_hz += (scale + 0.001) * random.draw_normal();
    sample.voltage_pu = std::abs(sample.voltage_pu + scale * random.draw_normal());
    Sample delivered = sample;
    if (random.draw_bernoulli(0.005)) {
      (random.draw_bernoulli(0.5) ? delivered.frequency_hz : delivered.voltage_pu) =
          extremes[random.draw_index(extremes.size())];
    }
    estimator.handle_sample(delivered);
    if (const DeficitEstimate* estimate = estimator.get_estimate()) {
      RC_ASSERT(std::isfinite(estimate->total_mw.get_quantile_mw(0.01) +
                              estimate->missing_mw.get_mean_mw() + estimate->shed_mw +
                              estimate->loss_probability));
    }
  }
}

}  // namespace
}  // namespace zomara

#include <gtest/gtest.h>

#include "relay/estimation/estimator_fixture.hpp"

namespace zomara {
namespace {

constexpr GridTime onset{1h};

class StepPoolTest : public testing::Test {
 protected:
  /// Two relays on each bus signal 10 MW times one more than its index.
  void add_buses(std::size_t bus_count, GridTime time) {
    for (std::size_t relay = 0; relay < 2 * bus_count; ++relay) {
      const std::size_t bus = relay / 2;
      pool.add_step(to_id<FeederId>(relay), to_id<BusId>(bus), time, 10.0 * (bus + 1));
    }
  }

  wire::FleetStep read_step(GridTime now) const {
    wire::IncidentStatus status;
    pool.write_step(now, status);
    return status.step();
  }

  StepPool pool;
};

TEST_F(StepPoolTest, IgnoresOneBadSensor) {
  add_buses(10, onset);
  for (const double step_mw : {500.0, 600.0, 550.0, std::numeric_limits<double>::infinity()}) {
    pool.add_step(FeederId{3}, BusId{1}, onset, step_mw);
  }
  EXPECT_EQ(read_step(onset).coupled_mw(), 100);
  EXPECT_EQ(read_step(onset).bus_count(), 10);
}

TEST_F(StepPoolTest, OmitsStepOfFewBusesOrOldLoss) {
  add_buses(7, onset);
  EXPECT_EQ(read_step(onset).bus_count(), 0);
  add_buses(8, onset);
  EXPECT_EQ(read_step(onset).bus_count(), 8);
  EXPECT_EQ(read_step(onset + 2s).bus_count(), 0);
}

TEST_F(StepPoolTest, DoesNotMixOnsets) {
  add_buses(12, onset);
  add_buses(9, onset + sample_period);
  add_buses(12, onset);
  EXPECT_EQ(read_step(onset + sample_period).coupled_mw(), 90);
}

class FleetStepTest : public testing::Test {
 protected:
  static constexpr double loss_mw = 140;

  /// The highest lower bound at the fourth sample of a loss with no unit, if statuses carry `ratio`
  /// times the fleet's step and date it `delay` late.
  static double compute_bound_mw(float ratio, Duration delay = 0s,
                                 const SystemOptions& options = {}) {
    EstimatorFixture fixture(make_peak_settings(), options);
    fixture.schedule_event(EstimatorFixture::loss_time_s, GenerationLoss{BusId{15}, loss_mw});
    fixture.run_until(4.02);
    wire::FleetStep step = fixture.pool_steps();
    step.set_coupled_mw(ratio * step.coupled_mw());
    step.set_onset_ns(step.onset_ns() + delay.count());
    for (DeficitEstimator& estimator : fixture.estimators) {
      estimator.set_fleet_step(step);
    }
    double bound_mw = 0;
    fixture.run_until(4.08, [&](const DeficitEstimate& estimate) {
      bound_mw = std::max(bound_mw, estimate.total_mw.get_quantile_mw(1e-3));
    });
    return bound_mw;
  }
};

TEST_F(FleetStepTest, NarrowsFirstBound) {
  EXPECT_GT(compute_bound_mw(1), compute_bound_mw(0) + 0.05 * loss_mw);
  EXPECT_LT(compute_bound_mw(1), loss_mw);
}

TEST_F(FleetStepTest, KeepsBoundBelowLossIfScaleIsWrong) {
  for (const float ratio : {0.5F, 0.8F, 1.15F, 1.3F, 1.5F, 3.0F}) {
    EXPECT_LT(compute_bound_mw(ratio), loss_mw) << ratio;
  }
}

TEST_F(FleetStepTest, IsIgnoredForAnotherOnsetOrWhenSwitchedOff) {
  EXPECT_EQ(compute_bound_mw(1, sample_period), compute_bound_mw(0));
  EXPECT_EQ(compute_bound_mw(1, 0s, {.use_fleet_step = false}), compute_bound_mw(0));
}

TEST_F(FleetStepTest, HasNoStepIfSagAddedToIt) {
  EstimatorFixture fixture;
  fixture.schedule_event(EstimatorFixture::loss_time_s, GenerationLoss{BusId{15}, loss_mw});
  fixture.schedule_event(EstimatorFixture::loss_time_s, VoltageSag{BusId{0}, 0.97, -5, 0.3});
  fixture.run_until(4.06);
  for (const DeficitEstimator& estimator : fixture.estimators) {
    EXPECT_EQ(estimator.get_incident()->step_mw, 0);
  }
}

}  // namespace
}  // namespace zomara

#include "relay/estimation/closed_loop.hpp"

namespace zomara {
namespace {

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

#include "model/trace/swing_model.hpp"

#include <gtest/gtest.h>

#include "support/single_mass.hpp"

namespace zomara {
namespace {

TEST(SwingModel, TripRemovesInertiaFromItsSampleUntilItIsUndone) {
  SwingModel model = make_swing_model();
  model.set_trip(3, 100);
  EXPECT_NEAR(model.get_inertia(99), 120, 0.01);
  EXPECT_NEAR(model.get_inertia(100), 108, 0.01);
  model.set_trip(3, std::nullopt);
  EXPECT_NEAR(model.get_inertia(100), 120, 0.01);
}

TEST(SwingModel, RecoveryRoundsReachTheSteadyBandWithoutOverShedding) {
  for (const double deficit_mw : {5.0, 50.0, 100.0}) {
    SingleMass grid;
    grid.run_for(2s, 0);
    const SampleIndex deadline = grid.next_index + count_samples(10s);
    double shed_mw = 0;
    for (int round = 0; round < 5; ++round) {
      grid.run_for(1200ms, deficit_mw - shed_mw);
      shed_mw += make_swing_model().compute_recovery_mw(
          grid.trace, grid.next_index - count_samples(1s), {deadline});
    }
    EXPECT_LE(shed_mw, deficit_mw > 5 ? deficit_mw : 0);
    grid.run_for(4s, deficit_mw - shed_mw);
    EXPECT_GT(grid.deviation_hz, -0.2) << shed_mw << " of " << deficit_mw << " MW";
  }
}

}  // namespace
}  // namespace zomara

#include "relay/estimation/closed_loop.hpp"

namespace zomara {
namespace {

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

}  // namespace
}  // namespace zomara

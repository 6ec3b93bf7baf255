#include "model/trace/power_balance.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"
#include "support/synthetic_model.hpp"

namespace zomara {
namespace {

/// The synthetic model's grid as one mass, integrated independently of `SwingModel`.
struct SingleMass {
  static constexpr float unit_response_mw = 4;

  void run_for(Duration duration, double deficit_mw, bool is_measured = true) {
    constexpr double step_s = 0.001;
    for (; duration > 0s; duration -= sample_period, ++next_index) {
      for (int step = 0; step < 20; ++step) {
        const double limit_mw = 10 * unit_response_mw;
        servo_mw +=
            step_s / 0.3 * (std::clamp(-400 * deviation_hz, -limit_mw, limit_mw) - servo_mw);
        turbine_mw += step_s / 2 * (servo_mw - turbine_mw);
        deviation_hz += step_s / inertia * (turbine_mw - deficit_mw - 20 * deviation_hz);
      }
      if (is_measured) {
        trace.add_point(next_index,
                        {static_cast<float>(deviation_hz + 0.001 * random.draw_normal()), 1});
      }
    }
  }

  PowerStep make_step() const { return {next_index - 1, next_index, {0, 400}}; }

  double inertia = 130;  ///< In MW for each Hz/s: 120 from the units, and the rest from motors.
  double deviation_hz = 0;
  double servo_mw = 0;
  double turbine_mw = 0;
  SampleIndex next_index = 0;
  Random random{1};
  Trace trace;
};

SwingModel make_swing_model() {
  const wire::GridModel model = make_synthetic_model(SingleMass::unit_response_mw).grid;
  return {model, make_unit_states(model, {}), {}, 800};
}

/// The estimate is within the shed tolerance, and its standard deviation covers its error.
void expect_size(const PowerEstimate& size, double expected_mw) {
  EXPECT_NEAR(size.mean_mw, expected_mw, std::max(3.0, 0.1 * std::abs(expected_mw)));
  EXPECT_NEAR(size.mean_mw, expected_mw, 3 * size.sigma_mw);
}

TEST(PowerBalance, SizesALossOfGenerationOrLoadAcrossAGap) {
  for (const double deficit_mw : {-60.0, 0.0, 15.0, 60.0, 170.0}) {
    SingleMass grid;
    grid.run_for(2s, 0);
    const BalanceWindow window{.steps = {grid.make_step()}, .disturbance_mw = std::abs(deficit_mw)};
    grid.run_for(1s, deficit_mw);
    grid.run_for(100ms, deficit_mw, false);
    grid.run_for(1s, deficit_mw);
    expect_size(fit_power_balance(grid.trace, make_swing_model(), window).at(0), deficit_mw);
  }
}

TEST(PowerBalance, SeparatesTwoLosses) {
  SingleMass grid;
  BalanceWindow window{.disturbance_mw = 70};
  for (const double deficit_mw : {0.0, 40.0}) {
    grid.run_for(2s, deficit_mw);
    window.steps.push_back(grid.make_step());
  }
  grid.run_for(2s, 110);
  const auto sizes = fit_power_balance(grid.trace, make_swing_model(), window);
  expect_size(sizes.at(0), 40);
  expect_size(sizes.at(1), 70);
}

TEST(PowerBalance, KnownShedLoadCorrectsWrongInertia) {
  for (const double inertia : {105.0, 155.0}) {
    SingleMass grid{inertia};
    grid.run_for(2s, 0);
    BalanceWindow window{.steps = {grid.make_step()}, .disturbance_mw = 120};
    grid.run_for(200ms, 120);
    window.terms.resize(grid.next_index);
    grid.run_for(2500ms, 20);
    window.terms.resize(grid.next_index, {.shed_mw = 100});
    expect_size(fit_power_balance(grid.trace, make_swing_model(), window).at(0), 120);
  }
}

TEST(SwingModel, TripRemovesInertiaFromItsSampleUntilItIsUndone) {
  SwingModel model = make_swing_model();
  model.set_trip(3, 100);
  EXPECT_NEAR(model.get_inertia(99), 120, 0.01);
  EXPECT_NEAR(model.get_inertia(100), 108, 0.01);
  model.set_trip(3, std::nullopt);
  EXPECT_NEAR(model.get_inertia(100), 120, 0.01);
}

TEST(SwingModel, ImbalanceBoundHoldsAfterAnUnseenUnitTrip) {
  for (const double deficit_mw : {-80.0, 40.0, 80.0, 100.0}) {
    SingleMass grid{118};
    grid.run_for(10s, 0);
    grid.run_for(600ms, deficit_mw);
    const double bound_mw = make_swing_model().bound_imbalance_mw(grid.trace, grid.next_index - 15);
    EXPECT_LE(bound_mw, std::max(deficit_mw, 0.0));
    EXPECT_GE(bound_mw, std::max(0.6 * deficit_mw, 0.0));
  }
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

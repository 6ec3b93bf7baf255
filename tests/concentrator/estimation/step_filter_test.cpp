#include "concentrator/estimation/step_filter.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

/// 40 equations whose surplus rises by 50 MW at the 20th.
std::vector<BalanceEquation> make_step() {
  std::vector<BalanceEquation> equations(40, {.is_valid = true, .surplus_mw = -7, .noise_mw = 1});
  for (BalanceEquation& equation : std::span(equations).subspan(20)) {
    equation.surplus_mw += 50;
  }
  return equations;
}

constexpr std::array<LevelJump, 1> jumps{{{.index = 20, .sigma_mw = 1e3}}};

TEST(FitLevels, SizesAJumpAsTheDifferenceOfTwoMeans) {
  const LevelFit fit = fit_levels(make_step(), jumps);
  EXPECT_NEAR(fit.sum_jumps(0, 1).mean_mw, 50, 1e-3);
  EXPECT_NEAR(fit.sum_jumps(0, 1).sigma_mw, std::sqrt(2.0 / 20), 1e-3);
  EXPECT_NEAR(fit.earlier_levels[0].mean_mw, -7, 1e-3);
}

TEST(FitLevels, AnUndeclaredJumpShowsAsAnInnovation) {
  const LevelFit fit = fit_levels(make_step(), {});
  EXPECT_NEAR(fit.innovations[19], 0, 1e-3);
  EXPECT_GT(fit.innovations[20], 40);
}

TEST(FitLevels, ATermThatStepsWithTheJumpWidensItUntilTheTermChangesAgain) {
  std::vector<BalanceEquation> equations = make_step();
  for (BalanceEquation& equation : std::span(equations).subspan(20, 10)) {
    equation.terms_mw[BalanceEquation::line_loss] = 6;
    equation.surplus_mw += 6;
  }
  EXPECT_NEAR(fit_levels(std::span(equations).first(30), jumps).sum_jumps(0, 1).sigma_mw, 6, 0.1);
  const PowerEstimate size = fit_levels(equations, jumps).sum_jumps(0, 1);
  EXPECT_NEAR(size.mean_mw, 50, 0.1);
  EXPECT_LT(size.sigma_mw, 0.5);
}

TEST(FitLevels, StandardDeviationMatchesTheErrorOfSeededNoise) {
  constexpr int trial_count = 200;
  Random random(1);
  double mean_square = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    std::vector<BalanceEquation> equations = make_step();
    double wander_mw = 0;
    for (BalanceEquation& equation : equations) {
      equation.drift_mw = 0.2;
      wander_mw += equation.drift_mw * random.draw_normal();
      equation.surplus_mw += wander_mw + random.draw_normal();
    }
    const PowerEstimate size = fit_levels(equations, jumps).sum_jumps(0, 1);
    mean_square += std::pow((size.mean_mw - 50) / size.sigma_mw, 2) / trial_count;
  }
  EXPECT_NEAR(mean_square, 1, 0.3);
}

TEST(FitLevels, ASwingOfTheModelsAveragesOutFasterThanALastingError) {
  const auto fit_sigma_mw = [](double BalanceEquation::*error_mw) {
    std::vector<BalanceEquation> equations = make_step();
    equations.resize(100, equations.back());
    for (BalanceEquation& equation : std::span(equations).subspan(20)) {
      equation.*error_mw = 20;
    }
    return fit_levels(equations, jumps).sum_jumps(0, 1).sigma_mw;
  };
  EXPECT_LT(fit_sigma_mw(&BalanceEquation::swing_error_mw),
            fit_sigma_mw(&BalanceEquation::model_error_mw) / 2);
}

TEST(FitLevels, ARampBeforeAJumpIsNoImpossibleLineLoss) {
  std::vector<BalanceEquation> equations(40, {.is_valid = true, .noise_mw = 0.1});
  for (int index = 0; index < 40; ++index) {
    // The surplus rises ten times as fast as the term, and stays when that falls by 3 MW.
    equations[index].surplus_mw = 0.5 * std::min(index, 19);
    equations[index].terms_mw[BalanceEquation::line_loss] = index < 20 ? 2.05 + 0.05 * index : 0;
  }
  EXPECT_LT(fit_levels(equations, jumps).sum_jumps(0, 1).mean_mw, 10);
}

TEST(FitLevels, InvalidEquationsSizeNothing) {
  std::vector<BalanceEquation> equations = make_step();
  for (BalanceEquation& equation : std::span(equations).subspan(20)) {
    equation.is_valid = false;
  }
  EXPECT_NEAR(fit_levels(equations, jumps).sum_jumps(0, 1).sigma_mw, 1e3, 1);
}

}  // namespace
}  // namespace zomara

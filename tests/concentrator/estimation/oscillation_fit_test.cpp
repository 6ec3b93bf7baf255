#include "concentrator/estimation/oscillation_fit.hpp"

#include <gtest/gtest.h>

#include <numbers>

#include "common/core/random.hpp"

namespace zomara {
namespace {

constexpr double load_mw = 700;

/// 5 s of `get_surplus_mw(time_s)`, with noise.
std::vector<BalanceEquation> make_equations(const auto& get_surplus_mw) {
  Random random(1, 1);
  std::vector<BalanceEquation> equations;
  for (int index = 0; index < count_samples(5s); ++index) {
    equations.push_back(
        {.is_valid = true,
         .surplus_mw = get_surplus_mw(to_seconds(index * sample_period)) + random.draw_normal(),
         .noise_mw = 1,
         .drift_mw = 0.1,
         .modelled_share = 1});
  }
  return equations;
}

std::optional<Oscillation> fit_against_steady_level(std::span<const BalanceEquation> equations,
                                                    std::span<const LevelJump> jumps = {}) {
  return fit_oscillation(equations, jumps, load_mw, {},
                         fit_levels(equations, jumps).log_likelihood);
}

TEST(FitOscillation, SizesAJumpInAGrowingOscillation) {
  for (const double period_s : {0.4, 0.9, 2.5}) {
    SCOPED_TRACE(period_s);
    const std::vector<BalanceEquation> equations = make_equations([period_s](double time_s) {
      return 15 * time_s * std::sin(2 * std::numbers::pi * time_s / period_s) +
             (time_s > 4.49 ? 30 : 0);
    });
    const std::array<LevelJump, 1> jumps{{{.index = count_samples(4500ms), .sigma_mw = 1e3}}};
    const std::optional<Oscillation> oscillation = fit_against_steady_level(equations, jumps);
    ASSERT_TRUE(oscillation.has_value());
    EXPECT_NEAR(2 * std::numbers::pi * to_seconds(sample_period) / oscillation->step_rad, period_s,
                0.1 * period_s);
    EXPECT_NEAR(fit_levels(equations, jumps, oscillation).sum_jumps(0, 1).mean_mw, 30, 2);
    EXPECT_GT(std::abs(fit_levels(equations, jumps).sum_jumps(0, 1).mean_mw - 30), 5);
  }
}

TEST(FitOscillation, FindsNoneInARampOrInNoise) {
  for (const double mw_per_s : {0, 3, 30}) {
    EXPECT_FALSE(fit_against_steady_level(make_equations([mw_per_s](double time_s) {
      return mw_per_s * std::max(0.0, time_s - 2);
    }))) << mw_per_s;
  }
}

}  // namespace
}  // namespace zomara

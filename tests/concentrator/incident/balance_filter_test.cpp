#include "concentrator/incident/balance_filter.hpp"

#include <gtest/gtest.h>

#include "common/core/random.hpp"

namespace zomara {
namespace {

constexpr int step_row = 50;
constexpr int row_count = 100;
const BalanceStep unknown_step{step_row, {0, 1000}};

/// An imbalance of 7 MW rises by 100 MW at `step_row`.
std::vector<BalanceRow> make_rows() {
  std::vector<BalanceRow> rows(row_count, {.is_valid = true, .supplied_mw = 7, .noise_mw = 1});
  for (int row = step_row; row < row_count; ++row) {
    rows[row].supplied_mw += 100;
  }
  return rows;
}

TEST(BalanceFilter, IgnoresTheEarlierImbalanceAndInvalidRows) {
  std::vector<BalanceRow> rows = make_rows();
  rows[step_row] = {.supplied_mw = 1e6};
  const PowerEstimate size = filter_balance(rows, {unknown_step}, 0).steps.at(0).present;
  EXPECT_NEAR(size.mean_mw, 100, 0.01);
  EXPECT_NEAR(size.sigma_mw, std::sqrt(1.0 / 50 + 1.0 / 49), 0.001);
}

TEST(BalanceFilter, LearnsTheVoltageExponentOnlyFromAChangingVoltage) {
  for (const bool is_recovering : {false, true}) {
    std::vector<BalanceRow> rows = make_rows();
    for (int row = step_row; row < row_count; ++row) {
      rows[row].terms_mw[BalanceRow::voltage] = is_recovering ? 0.4F * (row - row_count) : -20;
      rows[row].supplied_mw += 2 * rows[row].terms_mw[BalanceRow::voltage];
    }
    const PowerEstimate size = filter_balance(rows, {unknown_step}, 0).steps.at(0).present;
    EXPECT_NEAR(size.mean_mw, 100, 2 * size.sigma_mw);
    EXPECT_EQ(size.sigma_mw < 1, is_recovering);
  }
}

TEST(BalanceFilter, PrefersDriftOnlyForAStepThatReturns) {
  BalanceStep drifting_step = unknown_step;
  drifting_step.drift_mw = 3;
  std::vector<BalanceRow> rows = make_rows();
  const auto compute_log_odds = [&] {
    return filter_balance(rows, {drifting_step}, 0).log_likelihood -
           filter_balance(rows, {unknown_step}, 0).log_likelihood;
  };
  EXPECT_LT(compute_log_odds(), 0);
  for (int row = step_row; row < row_count; ++row) {
    rows[row].supplied_mw -= 2.0F * (row - step_row + 1);
  }
  EXPECT_GT(compute_log_odds(), 100);
  const StepEstimate estimate = filter_balance(rows, {drifting_step}, 0).steps.at(0);
  EXPECT_NEAR(estimate.initial.mean_mw, 100, 3);
  EXPECT_NEAR(estimate.present.mean_mw, 0, 1);
  EXPECT_NEAR(estimate.apply_measurement({100, 0.1}).mean_mw, 0, 1);
}

TEST(BalanceFilter, StandardDeviationMatchesTheErrorOfSeededNoise) {
  constexpr int trial_count = 200;
  Random random(1);
  double mean_square = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    std::vector<BalanceRow> rows = make_rows();
    double wander_mw = 0;
    for (BalanceRow& row : rows) {
      wander_mw += 0.2 * random.draw_normal();
      row.supplied_mw += wander_mw + random.draw_normal();
    }
    const PowerEstimate size = filter_balance(rows, {unknown_step}, 0.2).steps.at(0).present;
    mean_square += std::pow((size.mean_mw - 100) / size.sigma_mw, 2) / trial_count;
  }
  EXPECT_NEAR(mean_square, 1, 0.3);
}

}  // namespace
}  // namespace zomara

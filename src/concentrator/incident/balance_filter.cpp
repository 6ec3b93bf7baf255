#include "concentrator/incident/balance_filter.hpp"

#include <Eigen/Core>
#include <numeric>

namespace zomara {
namespace {

constexpr int imbalance_state = BalanceRow::term_count;
constexpr int model_error_state = imbalance_state + 1;

/// Each step has two states, for its initial and its present size.
constexpr int get_initial_state(std::size_t step) {
  return model_error_state + 1 + 2 * static_cast<int>(step);
}

/// A model error fades in a quarter of a machine's swing.
constexpr double model_error_retention = 1 - 1.0 / count_samples(160ms);

/// What a utility does not know of its own grid. A machine error's term is its standard error.
constexpr std::array<double, BalanceRow::term_count> prior_means{
    0, 0, 0, 0, 0, typical_resistance_ratio, 0, 0, 1.2, 0.2, 1, 0.25};
constexpr std::array<double, BalanceRow::term_count> prior_sigmas{
    1, 1, 1, 1, 1, 0.07, typical_resistance_ratio, 0.1, 0.45, 0.5, 0.3, 0.16};

constexpr double unbounded_sigma_mw = 1e4;

}  // namespace

double BalanceRow::get_typical_mw() const {
  return supplied_mw -
         std::inner_product(terms_mw.begin(), terms_mw.end(), prior_means.begin(), 0.0);
}

PowerEstimate StepEstimate::apply_measurement(const PowerEstimate& measured) const {
  const double gain =
      covariance / (std::pow(initial.sigma_mw, 2) + std::pow(measured.sigma_mw, 2) + 1e-9);
  return {present.mean_mw + gain * (measured.mean_mw - initial.mean_mw),
          std::sqrt(std::max(0.0, std::pow(present.sigma_mw, 2) - gain * covariance))};
}

BalanceFit filter_balance(const std::vector<BalanceRow>& rows,
                          const std::vector<BalanceStep>& steps, double ambient_drift_mw) {
  const int size = get_initial_state(steps.size());
  Eigen::VectorXd means = Eigen::VectorXd::Zero(size);
  Eigen::MatrixXd covariance = Eigen::MatrixXd::Zero(size, size);
  for (int term = 0; term < BalanceRow::term_count; ++term) {
    means[term] = prior_means[term];
    covariance(term, term) = std::pow(prior_sigmas[term], 2);
  }
  covariance(imbalance_state, imbalance_state) = std::pow(unbounded_sigma_mw, 2);
  covariance(model_error_state, model_error_state) = 1;
  for (std::size_t step = 0; step < steps.size(); ++step) {
    const int state = get_initial_state(step);
    means.segment<2>(state).setConstant(steps[step].prior.mean_mw);
    covariance.block<2, 2>(state, state).setConstant(std::pow(steps[step].prior.sigma_mw, 2));
  }

  BalanceFit fit;
  Eigen::VectorXd loadings = Eigen::VectorXd::Unit(size, imbalance_state);
  Eigen::VectorXd gains(size);
  std::size_t step_count = 0;
  for (int index = 0; index < std::ssize(rows); ++index) {
    while (step_count < steps.size() && steps[step_count].first_row <= index) {
      loadings[get_initial_state(step_count++) + 1] = 1;
    }
    for (std::size_t step = 0; step < step_count; ++step) {
      const BalanceStep& item = steps[step];
      double& variance = covariance.diagonal()[get_initial_state(step) + 1];
      variance += step + 1 == step_count ? std::pow(item.drift_mw, 2) : 0;
      if (index >= item.first_unseen_row && index < item.last_unseen_row) {
        variance += std::pow(item.unseen_mw, 2) / (item.last_unseen_row - item.first_unseen_row);
      }
    }
    covariance(imbalance_state, imbalance_state) += std::pow(ambient_drift_mw, 2);
    means[model_error_state] *= model_error_retention;
    covariance.row(model_error_state) *= model_error_retention;
    covariance.col(model_error_state) *= model_error_retention;
    covariance(model_error_state, model_error_state) += 1 - std::pow(model_error_retention, 2);

    const BalanceRow& row = rows[index];
    if (!row.is_valid) {
      continue;
    }
    std::ranges::copy(row.terms_mw, loadings.begin());
    loadings[model_error_state] = row.model_error_mw;
    gains.noalias() = covariance * loadings;
    const double sigma_mw = std::sqrt(loadings.dot(gains) + std::pow(row.noise_mw, 2));
    const double error = (row.supplied_mw - loadings.dot(means)) / sigma_mw;
    gains /= sigma_mw;
    means += error * gains;
    covariance.noalias() -= gains * gains.transpose();
    fit.log_likelihood -= error * error / 2 + std::log(sigma_mw);
  }

  const auto get_estimate = [&](int state) {
    return PowerEstimate{means[state], std::sqrt(std::max(covariance(state, state), 0.0))};
  };
  for (std::size_t step = 0; step < steps.size(); ++step) {
    const int state = get_initial_state(step);
    fit.steps.push_back(
        {get_estimate(state), get_estimate(state + 1), covariance(state, state + 1)});
  }
  return fit;
}

}  // namespace zomara

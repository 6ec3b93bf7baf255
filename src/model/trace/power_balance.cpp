#include "model/trace/power_balance.hpp"

#include <Eigen/Cholesky>
#include <algorithm>

namespace zomara {
namespace {

/// The coefficients that every fit has. Each multiplies an energy, in MW s.
enum Term : std::uint8_t {
  offset_term,
  initial_imbalance_term,
  inertia_error_term,
  voltage_exponent_term,
  motor_voltage_term,  ///< Motors slow down as voltage falls, and give up energy.
  load_damping_term,
  motor_inertia_term,
  governor_error_term,
  resistance_ratio_term,
  term_count
};

/// Each step adds its size, an offset for its unknown time, and the inertia that it removed.
constexpr int terms_per_step = 3;

constexpr double unbounded_sigma = 1e4;

// The error of one sample's energy, in seconds times the disturbance and times the load. It is far
// above the residual, because errors last for a whole swing (journal/deficit-estimation.md).
constexpr double disturbance_error_s = 0.03;
constexpr double load_error_s = 0.002;
constexpr double typical_residual = 0.2;  ///< As a share of that error.

}  // namespace

std::vector<PowerEstimate> fit_power_balance(const Trace& trace, const SwingModel& model,
                                             const BalanceWindow& window) {
  constexpr double period_s = to_seconds(sample_period);
  const auto step_count = static_cast<int>(window.steps.size());
  const int size = term_count + terms_per_step * step_count;
  Eigen::VectorXd means(size);
  Eigen::VectorXd sigmas(size);
  means.head<term_count>() << 0, 0, 0, 0.9, 0.04, 1.25, 0.75, 0, 0.13;
  sigmas.head<term_count>() << unbounded_sigma, model.get_load_mw() / 10, 0.03, 0.45, 0.03, 0.35,
      0.45, 0.1, 0.06;
  for (int index = 0; index < step_count; ++index) {
    const PowerStep& step = window.steps[index];
    const int first = term_count + terms_per_step * index;
    means.segment<terms_per_step>(first) << step.prior.mean_mw, 0, -step.max_lost_inertia / 2;
    sigmas.segment<terms_per_step>(first) << step.prior.sigma_mw + 1e-3, unbounded_sigma,
        step.max_lost_inertia / 3 + 1e-3;
  }
  Eigen::MatrixXd information = sigmas.cwiseAbs2().cwiseInverse().asDiagonal();
  Eigen::VectorXd moments = information * means;

  const std::vector<float> governor_mw = model.replay_governors(trace);
  const double reference_pu =
      trace.find_median(&TracePoint::voltage_pu, window.first, window.steps.front().first)
          .value_or(1);
  Eigen::VectorXd row = Eigen::VectorXd::Zero(size);
  row[offset_term] = 1;
  double energy_mw_s = 0;
  std::vector<std::pair<Eigen::VectorXd, double>> rows;
  TracePoint previous{0, static_cast<float>(reference_pu)};
  for (SampleIndex index = window.first; index <= trace.get_newest_index(); ++index) {
    const BalanceTerms terms =
        window.terms.empty() ? BalanceTerms() : window.terms[index - window.first];
    bool is_used = trace.get_point(index).is_valid() && !terms.is_transient;
    const TracePoint point = trace.get_point(index).is_valid() ? trace.get_point(index) : previous;
    const double load_mw = model.get_load_mw() - terms.shed_mw;
    const double rise_hz = point.deviation_hz - previous.deviation_hz;
    const double response_mw = governor_mw[index - trace.get_oldest_index()];
    const double inertia = model.get_inertia(index);
    // A frequency sample is half a period older than its voltage sample.
    const double voltage_change = (point.voltage_pu + previous.voltage_pu) / 2 / reference_pu - 1;
    previous = point;
    energy_mw_s += (response_mw + terms.shed_mw) * period_s - inertia * rise_hz;
    row[initial_imbalance_term] += period_s;
    row[inertia_error_term] += inertia * rise_hz;
    row[voltage_exponent_term] += load_mw * voltage_change * period_s;
    row[motor_voltage_term] = load_mw * voltage_change;
    row[motor_inertia_term] = load_mw * point.deviation_hz / model.get_nominal_hz();
    row[load_damping_term] += row[motor_inertia_term] * period_s;
    row[governor_error_term] += response_mw * period_s;
    row[resistance_ratio_term] += terms.line_loss_mw * period_s;
    for (int step = 0; step < step_count; ++step) {
      if (index >= window.steps[step].first) {
        row.segment<terms_per_step>(term_count + terms_per_step * step)
            << (index - window.steps[step].first) * period_s,
            1, point.deviation_hz;
        is_used = is_used && index >= window.steps[step].last + transient_count;
      }
    }
    if (is_used) {
      const double disturbance_mw = index < window.steps.front().first ? 0 : window.disturbance_mw;
      const double weight = 1 / (std::pow(disturbance_error_s * disturbance_mw, 2) +
                                 std::pow(load_error_s * model.get_load_mw(), 2) + 1e-6);
      information.selfadjointView<Eigen::Lower>().rankUpdate(row, weight);
      moments += weight * energy_mw_s * row;
      rows.emplace_back(std::sqrt(weight) * row, std::sqrt(weight) * energy_mw_s);
    }
  }

  const Eigen::MatrixXd covariance =
      information.ldlt().solve(Eigen::MatrixXd::Identity(size, size));
  const Eigen::VectorXd solution = covariance * moments;
  double mean_square = 0;
  for (const auto& [terms, energy] : rows) {
    mean_square += std::pow(terms.dot(solution) - energy, 2) / rows.size();
  }
  // A trace that the equation fits badly, such as a forced oscillation, says less.
  const double variance_ratio =
      std::max(1.0, std::pow(std::sqrt(mean_square) / typical_residual, 1.6));
  std::vector<PowerEstimate> sizes;
  for (int step = term_count; step < size; step += terms_per_step) {
    sizes.push_back(
        {solution[step], std::sqrt(variance_ratio * std::max(covariance(step, step), 0.0))});
  }
  return sizes;
}

}  // namespace zomara

#include "concentrator/estimation/step_filter.hpp"

#include <Eigen/Geometry>
#include <numbers>

namespace zomara {
namespace {

constexpr Eigen::Index error_state = BalanceEquation::term_count;
/// The swing of the models against their machines: its power, and its energy.
constexpr Eigen::Index swing_state = error_state + 1;
constexpr Eigen::Index level_state = swing_state + 2;

/// The phasor of an oscillation, and its rate.
constexpr Eigen::Index oscillation_state = level_state + 1;
constexpr Eigen::Index oscillation_state_count = 4;

/// A model error fades in about half of a machine's swing.
constexpr double error_retention = 1 - 1.0 / count_samples(300ms);

// Machines swing against their buses at 0.8 to 2 Hz. A damping ratio this large spans that band.
constexpr double swing_rad = 2 * std::numbers::pi * 1.3 * to_seconds(sample_period);
constexpr double swing_damping_ratio = 0.3;

/// This share of a model's error is not the swing of its rotor, and need not average to 0.
constexpr double lasting_share = 0.3;

/// An oscillation takes at least this long to reach its amplitude.
constexpr double min_growth_count = count_samples(1s);

constexpr double unbounded_sigma_mw = 1e4;

template <bool has_oscillation>
LevelFit run_filter(std::span<const BalanceEquation> equations, std::span<const LevelJump> jumps,
                    const Oscillation& oscillation) {
  constexpr Eigen::Index measured_state_count =
      oscillation_state + (has_oscillation ? oscillation_state_count : 0);
  const Eigen::Index size = measured_state_count + std::ssize(jumps);
  Eigen::VectorXd means = Eigen::VectorXd::Zero(size);
  Eigen::MatrixXd covariance = Eigen::MatrixXd::Zero(size, size);
  covariance.diagonal().head<level_state>().setOnes();
  covariance(level_state, level_state) = std::pow(unbounded_sigma_mw, 2);
  Eigen::Matrix4d transition;
  if constexpr (has_oscillation) {
    const Eigen::Matrix2d rotation = Eigen::Rotation2Dd(oscillation.step_rad).matrix();
    transition << rotation, rotation, Eigen::Matrix2d::Zero(), rotation;
    const double rate_mw = oscillation.amplitude_mw / min_growth_count;
    covariance.diagonal().segment<oscillation_state_count>(oscillation_state) =
        Eigen::Array4d(oscillation.amplitude_mw, oscillation.amplitude_mw, rate_mw, rate_mw)
            .square();
  }

  const Eigen::Matrix2d half_rotation = Eigen::Rotation2Dd(swing_rad / 2).matrix();
  const Eigen::Matrix2d swing_transition =
      half_rotation *
      Eigen::Vector2d(std::exp(-2 * swing_damping_ratio * swing_rad), 1).asDiagonal() *
      half_rotation;
  const Eigen::Matrix2d swing_noise =
      Eigen::Matrix2d::Identity() - swing_transition * swing_transition.transpose();

  LevelFit fit{.innovations = std::vector<double>(equations.size())};
  Eigen::Matrix<double, measured_state_count, 1> loadings;
  Eigen::VectorXd gains(size);
  Eigen::Index count = measured_state_count;  // Of the states in use.
  const auto add_change = [&](double sigma_mw, bool is_in_jump) {
    const double variance = sigma_mw * sigma_mw;
    covariance(level_state, level_state) += variance;
    if (is_in_jump) {
      covariance(count - 1, count - 1) += variance;
      covariance(count - 1, level_state) += variance;
      covariance(level_state, count - 1) += variance;
    }
  };
  const auto apply_jumps = [&](int index) {
    while (count < size && jumps[count - measured_state_count].index <= index) {
      fit.earlier_levels.push_back(
          {means[level_state], std::sqrt(covariance(level_state, level_state))});
      add_change(jumps[count++ - measured_state_count].sigma_mw, true);
    }
  };
  for (int index = 0; index < std::ssize(equations); ++index) {
    const BalanceEquation& equation = equations[index];
    apply_jumps(index);
    add_change(equation.drift_mw, false);
    add_change(equation.unread_drift_mw,
               count > measured_state_count && jumps[count - measured_state_count - 1].is_gradual);
    means[error_state] *= error_retention;
    covariance.row(error_state) *= error_retention;
    covariance.col(error_state) *= error_retention;
    covariance(error_state, error_state) += 1 - std::pow(error_retention, 2);
    means.segment<2>(swing_state).applyOnTheLeft(swing_transition);
    for (Eigen::Index state = 0; state < count; ++state) {
      covariance.block<2, 1>(swing_state, state).applyOnTheLeft(swing_transition);
    }
    for (Eigen::Index state = 0; state < count; ++state) {
      covariance.block<1, 2>(state, swing_state).applyOnTheRight(swing_transition.transpose());
    }
    covariance.block<2, 2>(swing_state, swing_state) += swing_noise;
    if constexpr (has_oscillation) {
      means.segment<oscillation_state_count>(oscillation_state).applyOnTheLeft(transition);
      for (Eigen::Index state = 0; state < count; ++state) {
        covariance.block<oscillation_state_count, 1>(oscillation_state, state)
            .applyOnTheLeft(transition);
      }
      for (Eigen::Index state = 0; state < count; ++state) {
        covariance.block<1, oscillation_state_count>(state, oscillation_state)
            .applyOnTheRight(transition.transpose());
      }
      covariance.diagonal().segment<2>(oscillation_state + 2).array() +=
          std::pow(oscillation.growth_mw, 2);
      loadings.template tail<oscillation_state_count>() << equation.modelled_share, 0, 0, 0;
    }
    if (!equation.is_valid) {
      continue;
    }
    loadings.template head<oscillation_state>() << equation.terms_mw,
        std::hypot(equation.model_error_mw, lasting_share * equation.swing_error_mw),
        equation.swing_error_mw, 0, 1;
    auto gain = gains.head(count);
    gain.noalias() = covariance.topLeftCorner(count, measured_state_count).lazyProduct(loadings);
    const double sigma_mw = std::sqrt(loadings.dot(gains.head<measured_state_count>()) +
                                      std::pow(equation.noise_mw, 2));
    const double innovation =
        (equation.surplus_mw - loadings.dot(means.head<measured_state_count>())) / sigma_mw;
    gain /= sigma_mw;
    means.head(count) += innovation * gain;
    covariance.topLeftCorner(count, count).noalias() -= gain * gain.transpose();
    fit.innovations[index] = innovation;
    fit.log_likelihood -= innovation * innovation / 2 + std::log(sigma_mw);
  }
  apply_jumps(std::numeric_limits<int>::max());

  // An undeclared ramp can pass for line losses that no line has, and so enter every later jump.
  constexpr Eigen::Index loss_state = BalanceEquation::line_loss;
  const double excess =
      means[loss_state] - std::clamp(means[loss_state], -max_loss_sigmas, max_loss_sigmas);
  means -= covariance.col(loss_state) * (excess / covariance(loss_state, loss_state));
  fit.jumps_mw = means.tail(std::ssize(jumps));
  fit.covariance = covariance.bottomRightCorner(std::ssize(jumps), std::ssize(jumps));
  return fit;
}

}  // namespace

PowerEstimate LevelFit::sum_jumps(Eigen::Index first, Eigen::Index end) const {
  const double variance = covariance.block(first, first, end - first, end - first).sum();
  return {jumps_mw.segment(first, end - first).sum(), std::sqrt(std::max(variance, 0.0))};
}

LevelFit fit_levels(std::span<const BalanceEquation> equations, std::span<const LevelJump> jumps,
                    const std::optional<Oscillation>& oscillation) {
  return oscillation ? run_filter<true>(equations, jumps, *oscillation)
                     : run_filter<false>(equations, jumps, {});
}

}  // namespace zomara

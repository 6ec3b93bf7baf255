#include "coordinator/inertia/inertia_fit.hpp"

#include <array>

#include <Eigen/Cholesky>

namespace zomara {
namespace {

constexpr int min_member_count = 24;

// Standard deviations of the recording's errors (journal/inertia-on-the-ac-grid.md).
constexpr double frequency_sigma_hz = 0.0005;
constexpr double sigma_per_spread = 0.015;  ///< Lost reports change which buses a mean covers.
constexpr double voltage_sigma_pu = 0.001;
constexpr double load_sigma_pu = 0.001;
constexpr double imbalance_sigma_pu = 0.0006;        ///< Of the load, before the trip.
constexpr double imbalance_sigma_pu_per_s = 0.0005;  ///< Governors that were already moving.
constexpr double power_relative_sigma = 0.01;        ///< The gain of the MW transducers.

/// Differences of structure from the real grid, which the simulations cannot show.
constexpr double model_relative_sigma = 0.01;

/// The times after the trip at which the fit tests for a further step.
constexpr std::array<Duration, 3> step_delays{0ms, 200ms, 600ms};

constexpr int stacked_size = 2 * trip_sample_count;

/// Voltage is not in the swing equation, but it shows which of the perturbed models apply.
Eigen::VectorXd stack_channels(const Eigen::ArrayXd& frequency_hz,
                               const Eigen::ArrayXd& voltage_pu) {
  Eigen::VectorXd values(stacked_size);
  values << frequency_hz, voltage_pu;
  return values;
}

class InertiaFit {
 public:
  InertiaFit(const Grid& grid, const SystemOptions& options, const RecordedTrip& trip,
             const TripEnsemble& ensemble, LoadResponse load_response)
      : options_(options),
        trip_(trip),
        ensemble_(ensemble),
        load_response_(load_response),
        hz_per_mw_s_(options.nominal_hz / (2 * sum_remaining_energy_mw_s(grid.units, trip))) {}

  std::optional<InertiaSolution> solve_least_squares() const;

 private:
  Eigen::VectorXd compute_swing_hz(const TripTrace& trace) const;
  Eigen::VectorXd compute_step_hz(Duration delay) const;
  Eigen::MatrixXd compute_noise_covariance() const;

  const SystemOptions& options_;
  const RecordedTrip& trip_;
  const TripEnsemble& ensemble_;
  LoadResponse load_response_;
  double hz_per_mw_s_;  ///< At nameplate inertia.
};

/// The frequency that the measured imbalance gives at nameplate inertia, stacked on a voltage of 0.
Eigen::VectorXd InertiaFit::compute_swing_hz(const TripTrace& trace) const {
  Eigen::VectorXd swing_hz = Eigen::VectorXd::Zero(stacked_size);
  const Eigen::ArrayXd& load_pu =
      load_response_ == LoadResponse::measured ? trace.load_pu : trace.voltage_pu;
  auto opening = trip_.openings.begin();
  double shed_mw = 0;
  double previous_relief_mw = 0;
  double relief_mw_s = 0;
  for (int sample = 0; sample < trip_sample_count; ++sample) {
    for (; opening != trip_.openings.end() && opening->sample == sample; ++opening) {
      shed_mw += opening->mw;
    }
    const double relief_mw = shed_mw - (trace.initial_load_mw - shed_mw) * load_pu[sample];
    relief_mw_s +=
        (relief_mw + std::exchange(previous_relief_mw, relief_mw)) / 2 * to_seconds(sample_period);
    const double loss_mw_s =
        trip_.loss_mw *
        std::max(0.0, to_seconds((sample + 1) * sample_period - ensemble_.trip_time));
    // Measured frequency is late, so the value is shared between two later samples.
    const double position =
        sample + 0.5 +
        options_.measurement_window_cycles / 2 / options_.nominal_hz / to_seconds(sample_period);
    for (int late = static_cast<int>(position); late < position + 1 && late < trip_sample_count;
         ++late) {
      swing_hz[late] += (1 - std::abs(late - position)) * (relief_mw_s - loss_mw_s) * hz_per_mw_s_;
    }
  }
  return swing_hz;
}

/// The shape of the frequency that a further step gives, `delay` after the trip.
Eigen::VectorXd InertiaFit::compute_step_hz(Duration delay) const {
  Eigen::VectorXd step_hz = Eigen::VectorXd::Zero(stacked_size);
  for (int sample = 0; sample < trip_sample_count; ++sample) {
    step_hz[sample] =
        hz_per_mw_s_ *
        std::max(0.0, to_seconds(sample * sample_period - ensemble_.trip_time - delay));
  }
  return step_hz;
}

Eigen::MatrixXd InertiaFit::compute_noise_covariance() const {
  const Eigen::ArrayXd zeros = Eigen::ArrayXd::Zero(trip_sample_count);
  const Eigen::ArrayXd time_s = Eigen::ArrayXd::LinSpaced(
      trip_sample_count, 0, to_seconds((trip_sample_count - 1) * sample_period));
  Eigen::MatrixXd covariance = stack_channels((sigma_per_spread * trip_.trace.spread_hz).square() +
                                                  std::pow(frequency_sigma_hz, 2),
                                              zeros + std::pow(voltage_sigma_pu, 2))
                                   .asDiagonal();

  // Each of these errors is common to all samples.
  const double hz_per_pu_s = trip_.trace.initial_load_mw * hz_per_mw_s_;
  const double rocof_sigma_hz_per_s = std::hypot(
      imbalance_sigma_pu * hz_per_pu_s, power_relative_sigma * trip_.loss_mw * hz_per_mw_s_);
  for (const Eigen::VectorXd& error :
       {stack_channels(zeros + frequency_sigma_hz, zeros),
        stack_channels(zeros, zeros + voltage_sigma_pu),
        stack_channels(rocof_sigma_hz_per_s * time_s, zeros),
        stack_channels(imbalance_sigma_pu_per_s * hz_per_pu_s / 2 * time_s.square(), zeros)}) {
    covariance += error * error.transpose();
  }

  // The swing equation integrates load noise into a random walk.
  const double step_variance = std::pow(load_sigma_pu * hz_per_pu_s * to_seconds(sample_period), 2);
  for (int row = 0; row < trip_sample_count; ++row) {
    for (int column = 0; column < trip_sample_count; ++column) {
      covariance(row, column) += step_variance * std::min(row, column);
    }
  }
  return covariance;
}

std::optional<InertiaSolution> InertiaFit::solve_least_squares() const {
  const auto count = std::ssize(ensemble_.members);
  if (count < min_member_count) {
    return std::nullopt;
  }
  Eigen::MatrixXd remainders(stacked_size, count);
  Eigen::VectorXd inverse_factors(count);
  for (Eigen::Index index = 0; index < count; ++index) {
    const SimulatedTrip& member = ensemble_.members[index];
    inverse_factors[index] = member.inverse_factor;
    remainders.col(index) = stack_channels(member.trace.frequency_hz, member.trace.voltage_pu) -
                            member.inverse_factor * compute_swing_hz(member.trace);
  }
  // The remainder depends on inertia too, through the periods of the swings.
  const Eigen::VectorXd deviations = inverse_factors.array() - inverse_factors.mean();
  const Eigen::VectorXd slope = remainders * deviations / deviations.squaredNorm();
  remainders -= slope * inverse_factors.transpose();
  const Eigen::VectorXd intercept = remainders.rowwise().mean();
  remainders.colwise() -= intercept;

  const Eigen::LLT<Eigen::MatrixXd> covariance(compute_noise_covariance() +
                                               remainders * remainders.transpose() / count);
  const auto whitening = covariance.matrixL();
  const Eigen::VectorXd swing = whitening.solve(compute_swing_hz(trip_.trace) + slope);
  const Eigen::VectorXd measured =
      whitening.solve(stack_channels(trip_.trace.frequency_hz, trip_.trace.voltage_pu) - intercept);
  const double factor = swing.squaredNorm() / swing.dot(measured);
  const double misfit = (measured - swing / factor).squaredNorm() / stacked_size;

  // The covariance understates the error on a trace that it was not estimated from. Each
  // simulation's leave-one-out error shows by how much.
  whitening.solveInPlace(remainders);
  const Eigen::ArrayXd leverages = remainders.colwise().squaredNorm().transpose() / count;
  const auto compute_variance = [&](const Eigen::VectorXd& shape) {
    const Eigen::ArrayXd errors = remainders.transpose() * shape / shape.squaredNorm();
    return 1 / shape.squaredNorm() + (errors / (1 - leverages)).square().mean() -
           errors.square().mean();
  };
  const double variance = compute_variance(swing);

  // The shed is a known step, so the slope after it separates an unknown one from inertia.
  double step_sigmas = 0;
  for (const Duration delay : step_delays) {
    Eigen::VectorXd step = whitening.solve(compute_step_hz(delay));
    step -= swing * (swing.dot(step) / swing.squaredNorm());
    step_sigmas = std::max(step_sigmas, std::abs(step.dot(measured)) / step.squaredNorm() /
                                            std::sqrt(compute_variance(step)));
  }
  const double relative_sigma =
      std::hypot(factor * std::sqrt(variance), power_relative_sigma, model_relative_sigma);
  return std::isfinite(relative_sigma + misfit)
             ? std::optional(InertiaSolution{{factor, relative_sigma}, misfit, step_sigmas})
             : std::nullopt;
}

}  // namespace

std::optional<InertiaSolution> fit_inertia(const Grid& grid, const SystemOptions& options,
                                           const RecordedTrip& trip, const TripEnsemble& ensemble,
                                           LoadResponse load_response) {
  return InertiaFit(grid, options, trip, ensemble, load_response).solve_least_squares();
}

}  // namespace zomara

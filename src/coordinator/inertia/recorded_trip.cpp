#include "coordinator/inertia/recorded_trip.hpp"

#include <Eigen/Cholesky>

#include "coordinator/inertia/trip_model.hpp"

namespace zomara {
namespace {

constexpr int max_iteration_count = 12;
constexpr double converged_step = 0.1;  // In standard deviations of the prior.
constexpr double difference_step = 1e-4;
constexpr double max_mean_square_residual = 5;

/// Units err independently, so the factor of one commitment does not exactly fit another.
constexpr double commitment_relative_sigma = 0.015;

}  // namespace

/// Finds the most probable parameters by the Gauss-Newton method.
std::optional<InertiaFactor> fit_inertia(const Grid& grid, double nominal_hz,
                                         const RecordedTrip& trip) {
  const TripModel model(grid, nominal_hz, trip);
  const Eigen::Index count = model.get_parameter_count();
  Eigen::VectorXd parameters = Eigen::VectorXd::Zero(count);
  Eigen::VectorXd residuals = model.compute_residuals(parameters);
  Eigen::MatrixXd jacobian(residuals.size(), count);
  Eigen::VectorXd log_factor_gradient(count);
  Eigen::LLT<Eigen::MatrixXd> precision;
  for (int iteration = 0; iteration < max_iteration_count; ++iteration) {
    const double factor = model.compute_inertia_factor(parameters);
    for (Eigen::Index index = 0; index < count; ++index) {
      Eigen::VectorXd shifted = parameters;
      shifted[index] += difference_step;
      jacobian.col(index) = (model.compute_residuals(shifted) - residuals) / difference_step;
      log_factor_gradient[index] =
          std::log(model.compute_inertia_factor(shifted) / factor) / difference_step;
    }
    precision.compute(jacobian.transpose() * jacobian + Eigen::MatrixXd::Identity(count, count));
    const Eigen::VectorXd step = precision.solve(jacobian.transpose() * residuals + parameters);
    parameters -= step;
    residuals = model.compute_residuals(parameters);
    if (step.lpNorm<Eigen::Infinity>() < converged_step) {
      break;
    }
  }
  const double cost = residuals.squaredNorm() + parameters.squaredNorm();
  if (!(cost < max_mean_square_residual * static_cast<double>(residuals.size()))) {
    return std::nullopt;
  }
  const double fit_sigma = std::sqrt(log_factor_gradient.dot(precision.solve(log_factor_gradient)));
  return InertiaFactor{model.compute_inertia_factor(parameters),
                       std::hypot(fit_sigma, commitment_relative_sigma)};
}

}  // namespace zomara

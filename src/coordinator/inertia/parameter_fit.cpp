#include "coordinator/inertia/parameter_fit.hpp"

#include <Eigen/Cholesky>

namespace zomara {
namespace {

// Standard deviations of one sample of a fleet mean (journal/learned-ranges.md).
constexpr double frequency_sigma_hz = 0.003;
constexpr double voltage_sigma_pu = 0.001;
constexpr double load_sigma_pu = 0.001;

constexpr int feature_count = 3 * trip_sample_count;

/// Each feature has a noise variance of 1.
Eigen::VectorXd compute_features(const TripTrace& trace, LoadResponse load_response) {
  const double load_weight = load_response == LoadResponse::measured ? 1 / load_sigma_pu : 0;
  Eigen::VectorXd features(feature_count);
  features << trace.frequency_hz / frequency_sigma_hz, trace.voltage_pu / voltage_sigma_pu,
      load_weight * trace.load_pu;
  return features;
}

}  // namespace

ParameterEstimates fit_parameters(const TripTrace& trace, const TripEnsemble& ensemble,
                                  LoadResponse load_response) {
  const auto count = std::ssize(ensemble.members);
  Eigen::MatrixXd features(feature_count, count);
  std::map<CommonParameter, Eigen::ArrayXd> targets;
  for (Eigen::Index index = 0; index < count; ++index) {
    features.col(index) = compute_features(ensemble.members[index].trace, load_response);
    for (const auto& [parameter, value] : ensemble.members[index].parameters) {
      targets.try_emplace(parameter, count).first->second[index] = value;
    }
  }
  const Eigen::VectorXd means = features.rowwise().mean();
  features.colwise() -= means;
  const Eigen::VectorXd recorded = compute_features(trace, load_response) - means;

  // Ridge regression in its dual form. A penalty of `count` equals the effect of the noise.
  const Eigen::MatrixXd identity = Eigen::MatrixXd::Identity(count, count);
  const Eigen::MatrixXd inverse =
      (features.transpose() * features + count * identity).llt().solve(identity);
  // The second term is the leverage of the intercept.
  const Eigen::ArrayXd divisors = inverse.diagonal().array() - 1.0 / count / count;
  ParameterEstimates estimates;
  for (const auto& [parameter, values] : targets) {
    const Eigen::VectorXd coefficients = inverse * (values - values.mean()).matrix();
    const Eigen::VectorXd weights = features * coefficients;
    const double leave_one_out_variance = (coefficients.array() / divisors).square().mean();
    estimates[parameter] = {values.mean() + weights.dot(recorded),
                            std::sqrt(leave_one_out_variance + weights.squaredNorm())};
  }
  return estimates;
}

}  // namespace zomara

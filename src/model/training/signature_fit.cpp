#include "model/training/signature_fit.hpp"

namespace zomara {
namespace {

constexpr int row_count = 2 * signature_length;
using Column = Eigen::Matrix<float, row_count, 1>;

/// A frequency sample in Hz is about this much noisier than a voltage sample in per unit.
constexpr float voltage_weight = 3;

constexpr int power_iteration_count = 3;

/// Returns the standard deviations along the main direction of `traces`, and removes it from them.
Column extract_factor(Eigen::Matrix<float, row_count, Eigen::Dynamic>& traces) {
  Eigen::Index largest = 0;
  traces.colwise().squaredNorm().maxCoeff(&largest);
  Column direction = traces.col(largest).normalized();
  for (int iteration = 0; iteration < power_iteration_count; ++iteration) {
    Column next = Column::Zero();
    for (const auto& trace : traces.colwise()) {
      next += trace.dot(direction) * trace;
    }
    direction = next.normalized();
  }
  float sum_of_squares = 0;
  for (auto trace : traces.colwise()) {
    const float score = trace.dot(direction);
    trace -= score * direction;
    sum_of_squares += score * score;
  }
  return direction * std::sqrt(sum_of_squares / (traces.cols() - 2));
}

}  // namespace

Signature fit_signature(const wire::Hypothesis& hypothesis,
                        const std::vector<SimulatedLoss>& losses, std::size_t bus) {
  const auto count = static_cast<Eigen::Index>(losses.size());
  const Column weights = Eigen::Vector2f(1, voltage_weight).replicate<signature_length, 1>();
  Eigen::Matrix<float, row_count, Eigen::Dynamic> traces(row_count, count);
  Eigen::VectorXf sizes(count);
  for (Eigen::Index index = 0; index < count; ++index) {
    traces.col(index) = losses[index].values.row(bus).transpose().cwiseProduct(weights);
    sizes[index] = (losses[index].size_mw - hypothesis.mean_mw()) / hypothesis.sigma_mw();
  }
  const float mean_size = sizes.mean();
  sizes.array() -= mean_size;
  Column means = traces.rowwise().mean();
  traces.colwise() -= means;

  Eigen::Matrix<float, row_count, factor_count> loadings;
  loadings.col(0) = traces * sizes / sizes.squaredNorm();
  traces -= loadings.col(0) * sizes.transpose();
  means -= mean_size * loadings.col(0);
  for (int factor = 1; factor < factor_count; ++factor) {
    loadings.col(factor) = extract_factor(traces);
  }

  // Factors fit the traces that chose them better than they fit a new one.
  const float freedom = count - factor_count - 1;
  const Column residuals =
      traces.rowwise().norm() * std::sqrt(count + factor_count + 1.0F) / freedom;
  Signature signature;
  for (int index = 0; index < row_count; ++index) {
    SignatureRow& row = signature[index];
    const auto row_loadings = (loadings.row(index) / weights[index]).eval();
    row.mean = means[index] / weights[index];
    row.residual = ShortFloat::round_up(residuals[index] / weights[index]);
    row.scale = ShortFloat::round_up(std::max(row_loadings.cwiseAbs().maxCoeff(), 1e-9F) / 127);
    for (int factor = 0; factor < factor_count; ++factor) {
      row.loadings[factor] = std::lround(row_loadings[factor] / row.scale.get_value());
    }
  }
  return signature;
}

}  // namespace zomara

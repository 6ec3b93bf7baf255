#include "relay/estimation/onset_likelihood.hpp"

namespace zomara {
namespace {

constexpr double two_pi = 2 * std::numbers::pi;
constexpr int shape_state_count = OnsetShape::state_count;
constexpr int size_index = shape_state_count;
constexpr int constant_index = size_index + 1;

/// Integrates exp(-y^T form y / 2) over the first `Count` entries of y by Gaussian elimination,
/// which leaves the Schur complement in the lower triangle. Returns the product of the pivots, or
/// 0 if the integral diverges.
template <int Count, int Size>
double eliminate_variables(Eigen::Matrix<double, Size, Size>& form) {
  double determinant = 1;
#pragma GCC unroll 8
  for (int pivot = 0; pivot < Count; ++pivot) {
    determinant *= std::max(form(pivot, pivot), 0.0);
    const double reciprocal = 1 / form(pivot, pivot);
#pragma GCC unroll 16
    for (int column = pivot + 1; column < Size; ++column) {
      const double factor = form(column, pivot) * reciprocal;
#pragma GCC unroll 16
      for (int row = column; row < Size; ++row) {
        form(row, column) -= factor * form(row, pivot);
      }
    }
  }
  return determinant;
}

/// The power of `prior` by which `posterior` can be divided so that the quotient stays integrable.
/// It is nearly 1, unless uncertain shed load has made the posterior the wider one in some
/// direction.
double find_divisible_share(const OnsetFactor& posterior, const OnsetFactor& prior) {
  for (const double margin : {0.005, 0.03, 0.1, 0.25}) {
    decltype(posterior.form) form = posterior.form - (1 - margin) * prior.form;
    if (eliminate_variables<OnsetFactor::state_count>(form) > 0) {
      return 1 - 2 * margin;
    }
  }
  return 0;
}

}  // namespace

OnsetFactor OnsetFactor::from_filter(const SwingFilter& filter) {
  // With B = (I, -mean), the Schur complement of P in ((P, B), (B^T, 0)) is -B^T P^-1 B.
  constexpr int count = state_count;
  using Augmented = Eigen::Matrix<double, 2 * count + 1, 2 * count + 1>;
  Augmented matrix = Augmented::Zero();
  matrix.topLeftCorner<count, count>() = filter.get_covariance().bottomRightCorner<count, count>();
  matrix.block<count, count>(count, 0).setIdentity();
  matrix.bottomLeftCorner<1, count>() = -filter.get_means().tail<count>();
  const double determinant = eliminate_variables<count>(matrix);
  OnsetFactor factor{
      matrix.bottomRightCorner<count + 1, count + 1>().selfadjointView<Eigen::Lower>(),
      1 / std::sqrt(determinant), filter.get_marginal(SwingFilter::onset_coupled_mw)};
  factor.form *= -1;
  return factor;
}

OnsetLikelihood::OnsetLikelihood(const SwingFilter& filter, const OnsetFactor& prior) {
  OnsetFactor factor = OnsetFactor::from_filter(filter);
  factor.form -= find_divisible_share(factor, prior) * prior.form;
  // The coupled size keeps its prior. If no step measured it, the filter is linear only near that.
  const Gaussian coupled_mw = prior.coupled_mw;
  constexpr int last = OnsetFactor::state_count;
  factor.form(0, 0) += 1 / coupled_mw.variance;
  factor.form(last, 0) -= coupled_mw.mean / coupled_mw.variance;
  factor.form(last, last) +=
      (square(coupled_mw.mean) - square(factor.coupled_mw.mean - coupled_mw.mean)) /
      coupled_mw.variance;
  scale_ = factor.scale / prior.scale * std::sqrt(two_pi / eliminate_variables<1>(factor.form));
  form_ = factor.form.bottomRightCorner<constant_index + 1, constant_index + 1>()
              .selfadjointView<Eigen::Lower>();
}

[[gnu::flatten]] SizeLikelihood OnsetLikelihood::evaluate_shape(const OnsetShape& shape) const {
  // The shape's states become their differences from `mean_per_mw` times the size.
  Form form = form_;
  form.col(size_index) += form_.leftCols<shape_state_count>() * shape.mean_per_mw;
  form(size_index, size_index) +=
      shape.mean_per_mw.dot(form.col(size_index).head<shape_state_count>());
  form.row(size_index).head<shape_state_count>() = form.col(size_index).head<shape_state_count>();
  const double noise_precision = form(size_index, size_index);

  const auto& variance = shape.variance;
  const auto add_pair_precision = [&](int first, double covariance) {
    const double pair_determinant = variance[first] * variance[first + 1] - square(covariance);
    const double reciprocal = 1 / pair_determinant;
    form(first, first) += variance[first + 1] * reciprocal;
    form(first + 1, first + 1) += variance[first] * reciprocal;
    form(first + 1, first) -= covariance * reciprocal;
    return pair_determinant;
  };
  form(2, 2) += 1 / variance[2];
  double determinant = add_pair_precision(0, shape.swing_covariance) * variance[2] *
                       add_pair_precision(3, shape.jump_covariance);
  determinant *= eliminate_variables<shape_state_count>(form);

  const double precision = form(size_index, size_index);
  if (!(precision > 0 && determinant > 0)) {
    return {};
  }
  const double mean_mw = -form(constant_index, size_index) / precision;
  const double misfit = form(constant_index, constant_index) - precision * square(mean_mw);
  return {{mean_mw, 1 / precision},
          scale_ * std::exp(-0.5 * misfit) * std::sqrt(two_pi / (precision * determinant)),
          std::clamp(1 - precision / noise_precision, 0.0, 1.0)};
}

}  // namespace zomara

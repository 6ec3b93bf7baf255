#include "model/training/response_regression.hpp"

#include "model/ac/simd.hpp"

namespace zomara {
namespace {

constexpr int row_count = response_row_count;

/// The rows of a left operand of `multiply_matrices` are a multiple of this.
constexpr int max_lane_count = simd::lane_count<simd::Float16>;
static_assert(factor_count <= max_lane_count);

/// The iterations that find the factors. Each multiplies their error by a ratio of eigenvalues.
constexpr int factor_iteration_count = 2;

/// The noise of a frequency in Hz and of a voltage in per unit. No factor is spent on less.
constexpr std::array<float, 2> noise_sigmas{0.004F, 0.001F};

/// Eigen selects its instruction set at compile time, and is four times slower with the baseline.
/// With `is_symmetric`, which describes the product, only its upper triangle is computed.
template <typename Right>
Eigen::MatrixXf multiply_matrices(const Eigen::MatrixXf& left, const Right& right,
                                  bool is_symmetric = false) {
  // So many independent sums hide the latency of an addition.
  constexpr Eigen::Index block_size = 8;
  Eigen::MatrixXf product(left.rows(), right.cols());
  simd::for_each_batch(left.rows(), [&]<typename Real>(Eigen::Index row, std::size_t) {
    simd::run_vectorized<Real>([&] {
      for (Eigen::Index start = is_symmetric ? row : 0; start < right.cols(); start += block_size) {
        const Eigen::Index first = std::min(start, right.cols() - block_size);
        std::array<Real, block_size> sums;
        sums.fill(0);
        for (Eigen::Index term = 0; term < left.cols(); ++term) {
          Real values = simd::load_lanes<Real>(&left(row, term));
#pragma GCC unroll 8
          for (Eigen::Index column = 0; column < block_size; ++column) {
            sums[column] += values * right(term, first + column);
          }
        }
        for (Eigen::Index column = 0; column < block_size; ++column) {
          simd::store_lanes(sums[column], &product(row, first + column));
        }
      }
    });
  });
  if (is_symmetric) {
    product.triangularView<Eigen::StrictlyLower>() = product.transpose();
  }
  return product;
}

/// Gram-Schmidt. The second pass restores the orthogonality that nearly dependent columns lose.
void orthonormalize_columns(Eigen::MatrixXf& matrix) {
  for (Eigen::Index column = 0; column < matrix.cols(); ++column) {
    for (int pass = 0; pass < 2; ++pass) {
      for (Eigen::Index other = 0; other < column; ++other) {
        matrix.col(column) -= matrix.col(other).dot(matrix.col(column)) * matrix.col(other);
      }
      matrix.col(column).normalize();
    }
  }
}

/// Returns an orthonormal basis of the leading principal components of `values`, which has a row
/// for each trial. Factors are independent and alike, so any basis serves.
Eigen::MatrixXf find_factor_scores(const Eigen::MatrixXf& values, const Eigen::VectorXf& weights) {
  const Eigen::MatrixXf products = multiply_matrices(values, values.transpose(), true);
  Eigen::MatrixXf scores(values.rows(), factor_count - 1);
  for (Eigen::Index trial = 0, column = 0; column < scores.cols(); ++trial) {
    if (weights[trial] > 0) {
      scores.col(column++) = products.col(trial);
    }
  }
  orthonormalize_columns(scores);
  for (int iteration = 0; iteration < factor_iteration_count; ++iteration) {
    scores = multiply_matrices(products, scores);
    orthonormalize_columns(scores);
  }
  return scores;
}

/// A relay measures the shed only as a sum with the loss. `values` has a column for each row of
/// the loss, then of the shed.
Eigen::MatrixXf add_loss_to_shed(Eigen::MatrixXf values) {
  for (int row = 0; row < row_count; ++row) {
    values.col(row_count + row) +=
        values.col(std::min(row + 2 * shed_delay_count, row_count - 2 + row % 2));
  }
  return values;
}

}  // namespace

IncidentResponse fit_response(const EventTrials& trials, std::span<const TrialWeights> buses,
                              float mean_mw, RowPrecision precision) {
  const Eigen::Index trial_count = trials.weights.size();
  // The columns are the rows of the loss, of the shed, of the relief and of the surplus.
  Eigen::MatrixXf values =
      Eigen::MatrixXf::Zero(trial_count, 2 * row_count + relief_block_count + 1);
  for (const auto& [bus, weights] : buses) {
    values.leftCols(2 * row_count) +=
        weights.head(trial_count).asDiagonal() * trials.get_traces(bus);
    values.middleCols<relief_block_count>(2 * row_count) +=
        weights.head(trial_count).asDiagonal() *
        trials.reliefs.middleCols<relief_block_count>(bus * relief_block_count);
  }
  values.rightCols<1>() = trials.surplus_shares;
  const float count = trials.weights.sum();
  const float mean_size = trials.size_scores.sum() / count;
  const Eigen::VectorXf sizes = trials.size_scores - mean_size * trials.weights;
  const Eigen::VectorXf means = values.colwise().sum() / count;
  const Eigen::VectorXf slopes = values.transpose() * (sizes / sizes.squaredNorm());
  for (Eigen::Index row = 0; row < values.cols(); ++row) {
    values.col(row) -= means[row] * trials.weights + slopes[row] * sizes;
  }

  const Eigen::MatrixXf sums = add_loss_to_shed(values);
  Eigen::MatrixXf weighted(trial_count, 2 * row_count);
  for (int row = 0; row < 2 * row_count; ++row) {
    const float noise = noise_sigmas[row % 2] / mean_mw;
    weighted.col(row) =
        sums.col(row) * (1 / std::sqrt(sums.col(row).squaredNorm() / count + noise * noise));
  }
  const Eigen::MatrixXf scores = find_factor_scores(weighted, trials.weights);
  Eigen::MatrixXf basis = Eigen::MatrixXf::Zero(max_lane_count, trial_count);
  basis.topRows<factor_count - 1>() = scores.transpose();
  const Eigen::MatrixXf projections = multiply_matrices(basis, values);
  const Eigen::MatrixXf fitted = multiply_matrices(scores, add_loss_to_shed(projections));
  // Factors fit the traces that chose them better than they fit a new one.
  const float residual_gain = std::sqrt(count + factor_count + 1) / (count - factor_count - 1);
  const float loading_gain = 1 / std::sqrt(count - 2);
  const auto encode = [&](int row) {
    Eigen::Vector<float, factor_count> loadings;
    loadings << slopes[row], loading_gain * projections.col(row).head<factor_count - 1>();
    return quantize_row(means[row] - mean_size * slopes[row],
                        std::span<const float, factor_count>(loadings.data(), factor_count),
                        residual_gain * (sums.col(row) - fitted.col(row)).norm(), precision);
  };
  IncidentResponse response{.surplus = encode(2 * row_count + relief_block_count)};
  for (int block = 0; block < relief_block_count; ++block) {
    response.relief[block] = encode(2 * row_count + block);
  }
  for (int row = 0; row < row_count; ++row) {
    response.loss[row] = encode(row);
    response.shed[row] = encode(row_count + row);
  }
  return response;
}

}  // namespace zomara

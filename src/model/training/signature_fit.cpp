#include "model/training/signature_fit.hpp"

#include <cstring>

#include "model/ac/simd.hpp"

namespace zomara {
namespace {

constexpr int row_count = 2 * signature_length;
using Column = Eigen::Matrix<float, row_count, 1>;

/// A frequency sample in Hz is about this much noisier than a voltage sample in per unit.
constexpr float voltage_weight = 3;

constexpr int power_iteration_count = 3;

/// A `Column` in vectors of 8 lanes, padded with zeros.
class PackedColumn {
 public:
  PackedColumn() { parts_.fill(0); }
  explicit PackedColumn(const Column& column) : PackedColumn() {
    std::memcpy(static_cast<void*>(&parts_), column.data(), sizeof(float) * row_count);
  }

  Column to_column() const { return Column::Map(reinterpret_cast<const float*>(&parts_)); }

  /// Every lane has the result.
  simd::Float8 compute_dot(const PackedColumn& other) const {
    simd::Float8 sum = parts_[0] * other.parts_[0];
    for (std::size_t index = 1; index < parts_.size(); ++index) {
      sum += parts_[index] * other.parts_[index];
    }
    return simd::sum_lanes(sum);
  }

  void add_scaled(const simd::Float8& scale, const PackedColumn& other) {
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      parts_[index] += scale * other.parts_[index];
    }
  }

  /// Becomes `other` at a length of 1, or 0 if `other` is 0.
  void assign_normalized(const PackedColumn& other) {
    simd::Float8 norm = simd::sqrt(other.compute_dot(other));
    simd::Float8 scale = simd::select(norm > 0, 1 / norm, 0);
    for (std::size_t index = 0; index < parts_.size(); ++index) {
      parts_[index] = scale * other.parts_[index];
    }
  }

 private:
  std::array<simd::Float8, (row_count + 7) / 8> parts_;
};

/// Returns the standard deviations along the main direction of `traces`, and removes it from them.
Column extract_factor(std::vector<PackedColumn>& traces) {
  const PackedColumn* largest = traces.data();
  float largest_square = 0;
  for (const PackedColumn& trace : traces) {
    const float square = simd::to_array(trace.compute_dot(trace))[0];
    largest = square > largest_square ? &trace : largest;
    largest_square = std::max(largest_square, square);
  }
  PackedColumn direction;
  direction.assign_normalized(*largest);
  for (int iteration = 0; iteration < power_iteration_count; ++iteration) {
    PackedColumn next;
    for (const PackedColumn& trace : traces) {
      next.add_scaled(trace.compute_dot(direction), trace);
    }
    direction.assign_normalized(next);
  }
  simd::Float8 sum_of_squares = 0;
  for (PackedColumn& trace : traces) {
    simd::Float8 score = trace.compute_dot(direction);
    trace.add_scaled(-score, direction);
    sum_of_squares += score * score;
  }
  PackedColumn deviations;
  deviations.add_scaled(simd::sqrt(sum_of_squares / (traces.size() - 2.0)), direction);
  return deviations.to_column();
}

/// Fills all but the first column of `loadings`, and returns the norm of what remains of each row.
Column extract_factors(const Eigen::Matrix<float, row_count, Eigen::Dynamic>& traces,
                       Eigen::Matrix<float, row_count, factor_count>& loadings) {
  std::vector<PackedColumn> columns(traces.colwise().begin(), traces.colwise().end());
  const auto extract_all = [&] {
    for (int factor = 1; factor < factor_count; ++factor) {
      loadings.col(factor) = extract_factor(columns);
    }
  };
  if (simd::get_native_lane_count() >= 8) {
    simd::run_with_avx2(extract_all);
  } else {
    simd::run_with_baseline(extract_all);
  }
  Column squares = Column::Zero();
  for (const PackedColumn& column : columns) {
    squares += column.to_column().cwiseAbs2();
  }
  return squares.cwiseSqrt();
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
  const Column residual_norms = extract_factors(traces, loadings);

  // Factors fit the traces that chose them better than they fit a new one.
  const float freedom = count - factor_count - 1;
  const Column residuals = residual_norms * std::sqrt(count + factor_count + 1.0F) / freedom;
  Signature signature;
  for (int index = 0; index < row_count; ++index) {
    SignatureRow& row = signature[index];
    const auto row_loadings = (loadings.row(index) / weights[index]).eval();
    row.mean = means[index] / weights[index];
    row.residual = ShortFloat::round_up(residuals[index] / weights[index]);
    row.scale = ShortFloat::round_up(std::max(row_loadings.cwiseAbs().maxCoeff(), 1e-9F) / 127);
    for (int factor = 0; factor < factor_count; ++factor) {
      const float loading = row_loadings[factor] / row.scale.get_value();
      row.loadings[factor] = static_cast<std::int8_t>(loading + std::copysign(0.5F, loading));
    }
  }
  return signature;
}

}  // namespace zomara

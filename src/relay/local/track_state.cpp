#include "relay/local/track_state.hpp"

#include "model/ac/simd.hpp"

namespace zomara {
namespace {

constexpr int row_count = TrackState::Vector::RowsAtCompileTime;

/// A copy that the compiler knows no other pointer to.
using Column = std::array<float, row_count>;

/// Each row of a loop in `function` is independent, so the result is the same at every width.
template <typename Function>
void run_vectorized(const Function& function) {
  static const bool has_avx2 = simd::get_native_lane_count() >= 8;
  has_avx2 ? simd::run_vectorized<simd::Float8>(function) : function();
}

}  // namespace

TrackState::Vector TrackState::compute_covariances(const Vector& loadings) const {
  Vector result;
  run_vectorized([&] {
    Column sums{};
    for (int column = 0; column < index_count; ++column) {
      const float* values = &covariance_(0, column);
      for (int row = 0; row < row_count; ++row) {
        sums[row] += loadings[column] * values[row];
      }
    }
    std::ranges::copy(sums, result.data());
  });
  return result;
}

void TrackState::reset_unknown(int index, float sigma) {
  mean_[index] = 0;
  covariance_.row(index).setZero();
  covariance_.col(index).setZero();
  covariance_(index, index) = square(sigma);
}

void TrackState::add_unknown(int sum, int term, float factor) {
  apply_map([=](const auto& get_value) { get_value(sum) += factor * get_value(term); });
}

void TrackState::add_measurement(const Vector& covariances, float error, float precision) {
  mean_ += error * precision * covariances;
  run_vectorized([&] {
    Column weights;
    std::copy_n(covariances.data(), row_count, weights.begin());
    for (int column = 0; column < index_count; ++column) {
      const float factor = precision * covariances[column];
      float* values = &covariance_(0, column);
      for (int row = 0; row < row_count; ++row) {
        values[row] -= factor * weights[row];
      }
    }
  });
}

void TrackState::add_step(int index, const Vector& covariances, float error, float variance,
                          float probability) {
  mean_[index] += probability * error;
  covariance_.row(index) -= probability * covariances.head<index_count>();
  covariance_.col(index) -= probability * covariances;
  covariance_(index, index) += probability * (variance + (1 - probability) * square(error));
}

}  // namespace zomara

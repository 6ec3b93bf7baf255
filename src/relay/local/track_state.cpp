#include "relay/local/track_state.hpp"

#include "model/ac/simd.hpp"

namespace zomara {
namespace {

/// The consecutive rows that fill one register, at any alignment. A sanitizer checks them at once,
/// whereas its checks of single rows keep a loop from being vectorized.
template <int Size>
struct RowBlock {
  using Type [[gnu::vector_size(Size * sizeof(float)), gnu::aligned(alignof(float))]] = float;
  static constexpr int count = TrackState::Vector::RowsAtCompileTime / Size;

  static Type* cast_rows(float* rows) { return reinterpret_cast<Type*>(rows); }
  static const Type* cast_rows(const float* rows) { return reinterpret_cast<const Type*>(rows); }
};

/// Passes a `RowBlock` to `function`. Rows are independent, so every size gives the same result.
template <typename Function>
void run_vectorized(const Function& function) {
  static const bool has_avx2 = simd::get_native_lane_count() >= 8;
  has_avx2 ? simd::run_vectorized<simd::Float8>([&] { function(RowBlock<8>()); })
           : function(RowBlock<4>());
}

}  // namespace

TrackState::Vector TrackState::compute_covariances(const Vector& loadings) const {
  Vector result;
  run_vectorized([&]<typename Block>(Block) {
    const typename Block::Type* values = Block::cast_rows(covariance_.data());
    const float* factors = loadings.data();
    typename Block::Type sums[Block::count]{};  // std::array would drop the attributes.
    for (int column = 0; column < index_count; ++column) {
      const float factor = factors[column];
#pragma GCC unroll 8
      for (int block = 0; block < Block::count; ++block) {
        sums[block] += factor * values[column * Block::count + block];
      }
    }
    for (int block = 0; block < Block::count; ++block) {
      Block::cast_rows(result.data())[block] = sums[block];
    }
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
  run_vectorized([&]<typename Block>(Block) {
    typename Block::Type* values = Block::cast_rows(covariance_.data());
    const typename Block::Type* weights = Block::cast_rows(covariances.data());
    for (int column = 0; column < index_count; ++column) {
      const float factor = precision * covariances[column];
      for (int block = 0; block < Block::count; ++block) {
        values[column * Block::count + block] -= factor * weights[block];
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

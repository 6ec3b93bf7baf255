#pragma once

#include <Eigen/Core>

#include "model/signatures/response_model.hpp"

namespace zomara {

/// A sample has a frequency in Hz, and then the logarithm of a voltage.
inline constexpr int channel_count = 2;

constexpr float square(float value) { return value * value; }

/// The normal distribution of the unknowns of one explanation of a trace.
class TrackState {
 public:
  /// The first unknowns are the relative error of an event's size and the other factors of its
  /// response. An index that is followed by a gap has one unknown for each channel.
  enum Index : std::uint8_t {
    level = factor_count,
    swing_slope = level + channel_count,  ///< The change of `level` for each sample.
    swing_curvature = swing_slope + channel_count,
    residual = swing_curvature + channel_count,  ///< What a response's factors omit.
    trend = residual + channel_count,            ///< A slope of frequency that does not swing.
    /// The sum of the outliers, which is a step of the voltage's angle and of its magnitude.
    offset,
    gain = offset + channel_count,  ///< The error of `EventSource::gain`.
    onset_delay = gain + channel_count,
    earlier_share,  ///< The error of the shares of all steps after the event but the newest.
    step_share,     ///< The error of the newest step's share,
    step_delay,     ///< its delay in samples,
    step_spread,    ///< and its further spread over the adjacent samples.
    index_count
  };

  /// The padding is 0, and completes the last vector register.
  using Vector = Eigen::Matrix<float, (index_count + 7) / 8 * 8, 1>;

  float get_mean(int index) const { return mean_[index]; }
  const Vector& get_mean() const { return mean_; }
  float get_covariance(int row, int column) const { return covariance_(row, column); }
  float get_variance(int index) const { return std::max(0.0F, covariance_(index, index)); }

  /// The covariance of each unknown with the dot product of `loadings` and the unknowns.
  Vector compute_covariances(const Vector& loadings) const;

  void add_mean(int index, float change) { mean_[index] += change; }
  void add_variance(int index, float variance) { covariance_(index, index) += variance; }

  /// Replaces the unknown by an independent one with a mean of 0.
  void reset_unknown(int index, float sigma);

  /// Adds `factor` times the unknown `term` to the unknown `sum`.
  void add_unknown(int sum, int term, float factor = 1);

  /// The Kalman update for a measurement with `covariances`, which is `error` above its mean.
  /// `precision` is the inverse of its variance, or less to give it less weight.
  void add_measurement(const Vector& covariances, float error, float precision);

  /// With `probability`, the unknown `index` has just stepped by whatever explains the measurement.
  void add_step(int index, const Vector& covariances, float error, float variance,
                float probability);

  /// Applies a linear map to the unknowns. `map_values` takes a function from an index to a
  /// reference, which is to a number or to a vector.
  template <typename Function>
  [[gnu::flatten]] void apply_map(const Function& map_values) {
    map_values([this](int index) -> float& { return mean_[index]; });
    map_values([this](int index) { return covariance_.col(index); });
    for (int column = 0; column < index_count; ++column) {
      map_values([this, column](int index) -> float& { return covariance_(index, column); });
    }
  }

 private:
  Vector mean_ = Vector::Zero();
  using Matrix = Eigen::Matrix<float, Vector::RowsAtCompileTime, index_count>;
  alignas(32) Matrix covariance_ = Matrix::Zero();
};

}  // namespace zomara

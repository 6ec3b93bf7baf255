#include "model/training/frame_interpolation.hpp"

#include <algorithm>

#include "common/core/frame_timing.hpp"

namespace zomara {
namespace {

/// Evaluates at `position` the line between the values of `get_value` at the two nearest integers.
template <typename Function>
Eigen::MatrixX2f interpolate_linearly(const Function& get_value, double position) {
  const auto index = static_cast<int>(std::floor(position));
  const auto share = static_cast<float>(position - index);
  return (1 - share) * get_value(index) + share * get_value(index + 1);
}

}  // namespace

void interpolate_between_frames(std::vector<SimulatedLoss>& losses, double frames_per_s,
                                Random& random) {
  if (get_interpolation_delay(frames_per_s) == 0s) {
    return;
  }
  const double samples_per_frame = 1 / (frames_per_s * to_seconds(sample_period));
  for (SimulatedLoss& loss : losses) {
    // Frames carry angles, which are the sums of the frequency samples.
    Eigen::MatrixXf phasors = loss.values;
    for (Eigen::Index column = 2; column < phasors.cols(); column += 2) {
      phasors.col(column) += phasors.col(column - 2);
    }
    const Eigen::MatrixX2f last_change =
        phasors.rightCols<2>() - phasors.rightCols<4>().leftCols<2>();
    const auto get_sample = [&](int index) -> Eigen::MatrixX2f {
      if (index < 0) {
        return Eigen::MatrixX2f::Zero(phasors.rows(), 2);
      }
      const int known_index = std::min(index, signature_length - 1);
      return phasors.middleCols<2>(Eigen::Index{2} * known_index) +
             static_cast<float>(index - known_index) * last_change;
    };
    // The index of the first sample within its second.
    const auto offset = static_cast<int>(random.draw_index(1s / sample_period));
    const auto get_frame = [&](int index) {
      return interpolate_linearly(get_sample, index * samples_per_frame - offset);
    };
    // A faster PMU spreads the jump less.
    const auto share = static_cast<float>(std::min(1.0, random.draw_uniform(0, 2)));
    const auto get_frame_frequency = [&](int index) -> Eigen::VectorXf {
      const double position = index * samples_per_frame - offset;
      return (get_frame(index) - interpolate_linearly(get_sample, position - 1)).col(0);
    };
    const auto compute_sample = [&](int index) -> Eigen::MatrixX2f {
      const double position = (index + offset) / samples_per_frame;
      const auto frame = static_cast<int>(std::floor(position));
      Eigen::MatrixX2f sample = interpolate_linearly(get_frame, position);
      // The gateway interpolates angles on a parabola.
      sample.col(0) +=
          static_cast<float>((position - frame) * (frame + 1 - position) * samples_per_frame / 2) *
          (get_frame_frequency(frame) - get_frame_frequency(frame + 1));
      return (1 - share) * get_sample(index) + share * sample;
    };
    const int first = compute_sample(-1).norm() > compute_sample(0).norm() / 4 ? -1 : 0;
    for (int index = 0; index < signature_length; ++index) {
      loss.values.middleCols<2>(Eigen::Index{2} * index) = compute_sample(first + index);
      loss.values.col(Eigen::Index{2} * index) -= compute_sample(first + index - 1).col(0);
    }
  }
}

}  // namespace zomara

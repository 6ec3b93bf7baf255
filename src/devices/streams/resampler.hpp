#pragma once

#include "devices/streams/measurement.hpp"

namespace zomara {

StreamSample interpolate_sample(const StreamSample& before, const StreamSample& after,
                                GridTime time);

/// Converts frames at any rate to samples at multiples of `sample_period`. It interpolates between
/// consecutive frames, and never across a lost one. Frequency is the change of the angle since the
/// previous sample, because concentrators sum it to get angles, and FREQ at a low rate misses part
/// of a phase jump. FREQ is used only where there is no previous angle.
class Resampler {
 public:
  explicit Resampler(double nominal_hz) : nominal_hz_(nominal_hz) {}

  /// Appends the samples that `frame` completes. A frame that is not the newest is ignored.
  void add_frame(StreamSample frame, Duration frame_period, std::vector<StreamSample>& samples);

 private:
  const StreamSample& derive_frequencies(StreamSample sample);

  double nominal_hz_;
  StreamSample previous_;  ///< A frame.
  StreamSample previous_sample_;
};

}  // namespace zomara

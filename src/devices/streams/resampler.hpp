#pragma once

#include "devices/streams/measurement.hpp"

namespace zomara {

StreamSample interpolate_sample(const StreamSample& before, const StreamSample& after,
                                GridTime time);

/// Converts frames at any rate to samples at multiples of `sample_period`. It interpolates between
/// consecutive frames, and never across a lost one.
class Resampler {
 public:
  /// Appends the samples that `frame` completes. A frame that is not the newest is ignored.
  void add_frame(StreamSample frame, Duration frame_period, std::vector<StreamSample>& samples);

 private:
  StreamSample previous_;
};

}  // namespace zomara

#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/core/options.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// The longest time from a sample instant to the next frame of a PMU, between whose frames the
/// samples are interpolated. It is 0 if every sample instant has a frame.
inline Duration get_interpolation_delay(double frames_per_s) {
  constexpr std::int64_t samples_per_s = 1s / sample_period;
  const std::int64_t frame_count = std::llround(frames_per_s);
  // Both series start at each second, so their instants differ by multiples of a common step.
  return sample_period * (samples_per_s - std::gcd(frame_count, samples_per_s)) / frame_count;
}

/// The longest time from a sample instant until its relay has the sample.
inline Duration get_sample_delay(const SystemOptions& options) {
  return get_interpolation_delay(options.frames_per_s) + from_seconds(options.frame_latency_s);
}

/// How much that time varies, if a PMU's own latency varies by up to half a sample period.
inline Duration get_sample_jitter(const SystemOptions& options) {
  return std::min(get_sample_delay(options),
                  get_interpolation_delay(options.frames_per_s) + sample_period / 2);
}

}  // namespace zomara

#include "devices/streams/resampler.hpp"

#include <utility>

namespace zomara {
namespace {

/// A frame this close to a sample instant is that sample, so rounding never costs a frame's delay.
constexpr Duration time_tolerance = 250us;

}  // namespace

StreamSample interpolate_sample(const StreamSample& before, const StreamSample& after,
                                GridTime time) {
  const double share = to_seconds(time - before.time) / to_seconds(after.time - before.time);
  StreamSample sample{time};
  for (std::size_t index = 0; index < after.measurements.size(); ++index) {
    const Measurement& first = before.measurements[index];
    const Measurement& second = after.measurements[index];
    sample.measurements.push_back({std::lerp(first.frequency_hz, second.frequency_hz, share),
                                   std::lerp(first.voltage_pu, second.voltage_pu, share),
                                   std::lerp(first.load_mw, second.load_mw, share)});
  }
  return sample;
}

void Resampler::add_frame(StreamSample frame, Duration frame_period,
                          std::vector<StreamSample>& samples) {
  const GridTime last_instant = floor_to_sample(frame.time + time_tolerance);
  if (frame.time <= last_instant + time_tolerance) {
    frame.time = last_instant;
  }
  if (frame.time <= previous_.time) {
    return;
  }
  if (frame.time - previous_.time < frame_period * 3 / 2) {
    for (GridTime time = floor_to_sample(previous_.time) + sample_period; time < frame.time;
         time += sample_period) {
      samples.push_back(interpolate_sample(previous_, frame, time));
    }
  }
  if (frame.time == last_instant) {
    samples.push_back(frame);
  }
  previous_ = std::move(frame);
}

}  // namespace zomara

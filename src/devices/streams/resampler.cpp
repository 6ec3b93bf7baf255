#include "devices/streams/resampler.hpp"

#include <algorithm>
#include <numbers>
#include <utility>

namespace zomara {
namespace {

/// A frame this close to a sample instant is that sample, so rounding never costs a frame's delay.
constexpr Duration time_tolerance = 250us;

/// Below this, the angle of a phasor is noise.
constexpr double min_angle_voltage_pu = 0.1;

constexpr double turn_rad = 2 * std::numbers::pi;

double get_angle_change_rad(const Measurement& first, const Measurement& second) {
  return std::remainder(second.angle_rad - first.angle_rad, turn_rad);
}

/// A straight line between two angles would turn a ramp of frequency into steps, which relays take
/// for a stuck sensor.
void add_angle_curvature(const StreamSample& before, const StreamSample& after,
                         StreamSample& sample) {
  const double weight_s = to_seconds(sample.time - before.time) *
                          to_seconds(after.time - sample.time) /
                          to_seconds(after.time - before.time) / 2;
  for (std::size_t index = 0; index < sample.measurements.size(); ++index) {
    sample.measurements[index].angle_rad +=
        turn_rad * weight_s *
        (before.measurements[index].frequency_hz - after.measurements[index].frequency_hz);
  }
}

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
                                   std::lerp(first.load_mw, second.load_mw, share),
                                   first.angle_rad + share * get_angle_change_rad(first, second)});
  }
  for (std::size_t index = 0; index < after.units.size(); ++index) {
    const UnitSample& first = before.units[index];
    const UnitSample& second = after.units[index];
    // The later status is known as soon as the sample is, and a trip must not wait for the next.
    sample.units.push_back(
        {.status = second.status,
         .output_mw = std::lerp(first.output_mw, second.output_mw, static_cast<float>(share)),
         .output_mvar = std::lerp(first.output_mvar, second.output_mvar, static_cast<float>(share)),
         .frequency_hz = second.frequency_hz});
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
      StreamSample sample = interpolate_sample(previous_, frame, time);
      add_angle_curvature(previous_, frame, sample);
      samples.push_back(derive_frequencies(std::move(sample)));
    }
  }
  if (frame.time == last_instant) {
    samples.push_back(derive_frequencies(frame));
  }
  previous_ = std::move(frame);
}

const StreamSample& Resampler::derive_frequencies(StreamSample sample) {
  if (sample.time - previous_sample_.time == sample_period) {
    for (std::size_t index = 0; index < previous_sample_.measurements.size(); ++index) {
      const Measurement& first = previous_sample_.measurements[index];
      Measurement& second = sample.measurements[index];
      if (first.is_valid() && second.is_valid() &&
          std::min(first.voltage_pu, second.voltage_pu) > min_angle_voltage_pu) {
        second.frequency_hz = nominal_hz_ + get_angle_change_rad(first, second) / turn_rad /
                                                to_seconds(sample_period);
      }
    }
  }
  return previous_sample_ = std::move(sample);
}

}  // namespace zomara

#include "sim/study/virtual_stream.hpp"

#include <numbers>

namespace zomara {

SampleSnapshot::SampleSnapshot(const Grid& grid, std::vector<Sample> plant_samples)
    : samples(std::move(plant_samples)), breakers(grid.substations.size()) {
  for (std::size_t index = 0; index < samples.size(); ++index) {
    std::vector<BreakerState>& states = breakers[to_index(grid.feeders[index].substation)];
    if (states.empty()) {
      states.assign(samples[index].breakers.begin(), samples[index].breakers.end());
    }
    samples[index].breakers = states;
  }
}

std::vector<VirtualStream::Delivery> VirtualStream::add_samples(
    const std::shared_ptr<SampleSnapshot>& snapshot) {
  StreamSample newest{snapshot->samples.front().time};
  if (previous_.measurements.empty()) {
    next_frame_time_ = newest.time;
    previous_.measurements.resize(snapshot->samples.size());
  }
  for (const Sample& sample : snapshot->samples) {
    const double change_rad =
        2 * std::numbers::pi * (sample.frequency_hz - nominal_hz_) * to_seconds(sample_period);
    const double angle_rad = previous_.measurements[newest.measurements.size()].angle_rad +
                             (std::isfinite(change_rad) ? change_rad : 0);
    newest.measurements.push_back(
        {sample.frequency_hz, sample.voltage_pu, sample.load_mw, angle_rad});
  }
  pending_snapshots_.push_back(snapshot);
  std::vector<Delivery> deliveries;
  for (GridTime& time = next_frame_time_; time <= newest.time; time += frame_period_) {
    std::vector<StreamSample> samples;
    resampler_.add_frame(time == newest.time ? newest : interpolate_sample(previous_, newest, time),
                         frame_period_, samples);
    for (const StreamSample& sample : samples) {
      deliveries.push_back({time, take_snapshot(sample)});
    }
  }
  previous_ = std::move(newest);
  return deliveries;
}

std::shared_ptr<SampleSnapshot> VirtualStream::take_snapshot(const StreamSample& resampled) {
  std::shared_ptr<SampleSnapshot> snapshot = std::move(pending_snapshots_.front());
  pending_snapshots_.pop_front();
  for (std::size_t index = 0; index < snapshot->samples.size(); ++index) {
    Sample& sample = snapshot->samples[index];
    sample.frequency_hz = resampled.measurements[index].frequency_hz;
    sample.voltage_pu = resampled.measurements[index].voltage_pu;
    sample.load_mw = resampled.measurements[index].load_mw;
  }
  return snapshot;
}

}  // namespace zomara

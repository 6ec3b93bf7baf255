#include "sim/study/virtual_bus.hpp"

#include "common/core/missing_sample.hpp"

namespace zomara {

VirtualBus::VirtualBus(Environment& environment, std::deque<VirtualRelay>& relays)
    : environment_(environment),
      random_(environment.streams.get_stream({StreamKind::sample_latency})),
      relays_(relays) {
  const PlantSettings& plant = environment.scenario.plant;
  if (plant.frames_per_s != PlantSettings().frames_per_s || plant.frame_latency_ms > 0) {
    stream_.emplace(plant.frames_per_s, plant.nominal_hz);
  }
}

void VirtualBus::publish_samples() {
  const Scenario& scenario = environment_.scenario;
  const GridTime time = environment_.scheduler.get_time() + sample_latency.draw_latency(random_);
  if (!stream_ && scenario.max_relay_lag_ms == 0) {
    return environment_.scheduler.schedule_at(
        time, [this] { deliver_samples(environment_.plant.get_samples(), 0, 1); });
  }
  const auto snapshot =
      std::make_shared<SampleSnapshot>(*scenario.grid, environment_.plant.get_samples());
  if (!stream_) {
    return publish_lagged_samples(time, snapshot);
  }
  const Duration max_latency = from_seconds(scenario.plant.frame_latency_ms / 1000);
  for (const VirtualStream::Delivery& delivery : stream_->add_samples(snapshot)) {
    const Duration latency =
        LatencyRange{max_latency - frame_jitter, max_latency}.draw_latency(random_);
    publish_lagged_samples(std::max(time, delivery.frame_time + latency), delivery.snapshot);
  }
}

void VirtualBus::publish_lagged_samples(GridTime earliest_time,
                                        const std::shared_ptr<SampleSnapshot>& snapshot) {
  const Duration max_lag = from_seconds(environment_.scenario.max_relay_lag_ms / 1000);
  for (std::size_t group = 0; group < lag_group_count; ++group) {
    const Duration lag = LatencyRange{{}, max_lag}.draw_latency(random_);
    delivery_times_[group] = std::max(delivery_times_[group], earliest_time + lag);
    environment_.scheduler.schedule_at(delivery_times_[group], [this, snapshot, group] {
      deliver_samples(snapshot->samples, group, lag_group_count);
    });
  }
}

void VirtualBus::deliver_samples(const std::vector<Sample>& samples, std::size_t first_index,
                                 std::size_t stride) {
  prefetch_lists_.resize(samples.size() + 2 * lag_group_count);
  for (std::size_t index = first_index; index < samples.size(); index += stride) {
    if (samples[index].frequency_hz == missing_sample_hz) {
      continue;
    }
    prefetch_object(prefetch_lists_[index + 2 * stride]);
    prefetch_lists_[index + stride].prefetch_ranges();
    prefetch_lists_[index].record_ranges([&] {
      prefetch_object(relays_[index]);
      relays_[index].receive_sample(samples[index]);
    });
  }
}

}  // namespace zomara

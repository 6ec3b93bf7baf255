#include "sim/study/virtual_bus.hpp"

#include "common/core/missing_sample.hpp"

namespace zomara {
namespace {

/// A copy of every relay's sample that stays valid after the plant advances.
struct SampleSnapshot {
  SampleSnapshot(const Grid& grid, std::vector<Sample> plant_samples)
      : samples(std::move(plant_samples)), breakers(grid.substations.size()) {
    for (std::size_t index = 0; index < samples.size(); ++index) {
      std::vector<BreakerState>& states = breakers[to_index(grid.feeders[index].substation)];
      if (states.empty()) {
        states.assign(samples[index].breakers.begin(), samples[index].breakers.end());
      }
      samples[index].breakers = states;
    }
  }

  std::vector<Sample> samples;
  std::vector<std::vector<BreakerState>> breakers;  ///< By substation.
};

}  // namespace

void VirtualBus::publish_samples() {
  const GridTime time =
      environment_.scheduler.get_time() + sample_latency.draw_latency(environment_.random);
  if (environment_.scenario.max_relay_lag_ms > 0) {
    publish_lagged_samples(time, from_seconds(environment_.scenario.max_relay_lag_ms / 1000));
  } else {
    environment_.scheduler.schedule_at(
        time, [this] { deliver_samples(environment_.plant.get_samples(), 0, 1); });
  }
}

void VirtualBus::publish_lagged_samples(GridTime earliest_time, Duration max_lag) {
  const auto snapshot = std::make_shared<SampleSnapshot>(*environment_.scenario.grid,
                                                         environment_.plant.get_samples());
  for (std::size_t group = 0; group < lag_group_count; ++group) {
    const Duration lag = LatencyRange{{}, max_lag}.draw_latency(environment_.random);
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

#include "sim/study/virtual_meters.hpp"

#include "common/core/frame_timing.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t meter_stream = 0x3e7e;

}  // namespace

VirtualMeters::VirtualMeters(Environment& environment, const std::deque<VirtualRelay>& relays,
                             std::deque<VirtualConcentrator>& concentrators)
    : environment_(environment),
      random_(environment.scenario.seed, meter_stream),
      link_(environment.scheduler, random_),
      datagrams_(environment.scheduler,
                 [&concentrators](std::vector<Datagram>& batch) {
                   for (const auto& [sender, outgoing] : batch) {
                     concentrators[outgoing.destination.index].receive_message(sender,
                                                                               outgoing.message);
                   }
                 }),
      relays_(environment.scenario.grid->buses.size()) {
  const Scenario& scenario = environment.scenario;
  for (std::size_t index = 0; index < relays.size(); ++index) {
    relays_[to_index(scenario.grid->feeders[index].bus)].push_back(&relays[index]);
  }
  if (scenario.options.unit_meters) {
    for (const Unit& unit : scenario.grid->units) {
      meters_.emplace_back(unit, scenario.server_counts.concentrator_count);
    }
  }
}

/// Meters share the relays' PMUs and processors.
Duration VirtualMeters::draw_sample_latency() {
  const Scenario& scenario = environment_.scenario;
  const Duration frame_latency = from_seconds(scenario.plant.frame_latency_ms / 1000) +
                                 get_interpolation_delay(scenario.plant.frames_per_s);
  const Duration latency =
      std::max(sample_latency.draw_latency(random_),
               LatencyRange{frame_latency - frame_jitter, frame_latency}.draw_latency(random_));
  return latency +
         LatencyRange{{}, from_seconds(scenario.max_relay_lag_ms / 1000)}.draw_latency(random_);
}

void VirtualMeters::publish_samples() {
  if (meters_.empty()) {
    return;
  }
  const GridTime time = environment_.plant.get_time();
  delivery_time_ = std::max(delivery_time_, time + draw_sample_latency());
  environment_.scheduler.schedule_at(delivery_time_,
                                     [this, time, samples = environment_.plant.get_unit_samples()] {
                                       deliver_samples(time, samples);
                                     });
}

bool VirtualMeters::is_link_up(const Unit& unit) const {
  const std::vector<const VirtualRelay*>& relays = relays_[to_index(unit.bus)];
  return relays.empty() || std::ranges::any_of(relays, [](const VirtualRelay* relay) {
           return relay->get_condition().is_running() && !relay->get_condition().is_outbound_lost;
         });
}

void VirtualMeters::deliver_samples(GridTime time, const std::vector<UnitSample>& samples) {
  for (std::uint32_t index = 0; index < meters_.size(); ++index) {
    meters_[index].handle_sample(time, samples[index], outbox_);
    if (is_link_up(environment_.scenario.grid->units[index])) {
      const Duration latency = network_latency.draw_latency(random_);
      for (const OutgoingMessage& outgoing : outbox_) {
        link_.impair_datagram([&](Duration injected_delay) {
          datagrams_.push_item(latency + injected_delay, {{Role::meter, index}, outgoing});
        });
      }
    }
    outbox_.clear();
  }
}

}  // namespace zomara

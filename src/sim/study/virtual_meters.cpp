#include "sim/study/virtual_meters.hpp"

#include "common/core/frame_timing.hpp"
#include "common/core/meter_link.hpp"

namespace zomara {
namespace {

constexpr std::uint64_t meter_stream = 0x3e7e;

}  // namespace

VirtualMeters::VirtualMeters(Environment& environment, ConditionReader get_condition,
                             VirtualGateways& gateways)
    : environment_(environment),
      get_condition_(std::move(get_condition)),
      random_(environment.scenario.seed, meter_stream),
      gateways_(gateways) {
  const Scenario& scenario = environment.scenario;
  const Grid& grid = *scenario.grid;
  for (std::size_t index = 0; scenario.options.unit_meters && index < grid.units.size(); ++index) {
    meters_.emplace_back(get_max_terminal_mva(grid.units[index]),
                         scenario.server_counts.concentrator_count);
    link_relays_.push_back(list_link_relays(grid, to_id<UnitId>(index)));
  }
  environment.network.attach_meters(std::bind_front(&VirtualMeters::receive_command, this));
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

bool VirtualMeters::is_link_up(std::size_t unit_index, bool NodeCondition::*is_lost) const {
  const std::vector<FeederId>& relays = link_relays_[unit_index];
  return relays.empty() || std::ranges::any_of(relays, [&](FeederId relay) {
           const NodeCondition condition = get_condition_(relay);
           return condition.is_running() && !(condition.*is_lost);
         });
}

void VirtualMeters::receive_command(NodeId sender, const wire::UnitCommand& command) {
  if (command.unit() >= meters_.size() ||
      !is_link_up(command.unit(), &NodeCondition::is_inbound_lost)) {
    return;
  }
  const GridTime now = environment_.scheduler.get_time();
  if (const auto merged = meters_[command.unit()].handle_command(now, sender, command)) {
    environment_.plant.command_unit(now + breaker_command_latency.draw_latency(random_), *merged);
  }
}

void VirtualMeters::deliver_samples(GridTime time, const std::vector<UnitSample>& samples) {
  for (std::uint32_t index = 0; index < meters_.size(); ++index) {
    meters_[index].handle_sample(time, samples[index], outbox_);
    if (!outbox_.empty() && is_link_up(index, &NodeCondition::is_outbound_lost)) {
      gateways_.add_meter_reading(UnitId{index}, outbox_.front().message);
    }
    outbox_.clear();
  }
}

}  // namespace zomara

#include "relay/estimation/step_pool.hpp"

#include <algorithm>
#include <cmath>

#include "common/protocol/incident.pb.h"

namespace zomara {

void StepPool::add_step(FeederId feeder, BusId bus, GridTime onset, double coupled_mw) {
  if (!(coupled_mw > 0) || !std::isfinite(coupled_mw) || onset < onset_) {
    return;
  }
  if (onset > onset_) {
    onset_ = onset;
    largest_steps_ = {};
    buses_.clear();
  }
  const auto position = std::ranges::lower_bound(buses_, bus);
  if (position == buses_.end() || *position != bus) {
    buses_.insert(position, bus);
  }
  auto& [first, second] = largest_steps_;
  RelayStep& entry = feeder == first.feeder ? first : second;
  if (coupled_mw > entry.coupled_mw) {
    entry = {feeder, coupled_mw};
  }
  if (second.coupled_mw > first.coupled_mw) {
    std::swap(first, second);
  }
}

void StepPool::write_step(GridTime now, wire::IncidentStatus& status) const {
  constexpr Duration step_lifetime = 1s;
  // With fewer buses, the step says little more than a relay's own does.
  constexpr std::size_t min_bus_count = 8;
  if (buses_.size() < min_bus_count || now > onset_ + step_lifetime) {
    return;
  }
  wire::FleetStep& step = *status.mutable_step();
  step.set_onset_ns(to_nanoseconds(onset_));
  step.set_coupled_mw(static_cast<float>(largest_steps_[1].coupled_mw));
  step.set_bus_count(static_cast<std::uint32_t>(buses_.size()));
}

}  // namespace zomara

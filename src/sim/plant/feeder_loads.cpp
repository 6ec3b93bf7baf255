#include "sim/plant/feeder_loads.hpp"

#include <cmath>

namespace zomara {
namespace {

constexpr double wander_time_constant_s = 2;

}  // namespace

FeederLoads::FeederLoads(const Grid& grid, const PlantSettings& settings)
    : grid_(grid),
      random_(make_plant_random(settings, PlantStream::load_wander)),
      wander_sigma_(settings.has_load_noise ? 0.01 : 0),
      bus_loads_mw_(grid.buses.size()) {
  for (const Substation& substation : grid.substations) {
    breakers_.emplace_back(substation.feeders.size());
  }
  for (const Feeder& feeder : grid.feeders) {
    mean_mw_.push_back(feeder.peak_mw);
    wander_.push_back(wander_sigma_ * random_.draw_normal());
  }
  sum_bus_loads();
}

void FeederLoads::scale_demand(double factor) {
  for (double& mean_mw : mean_mw_) {
    mean_mw *= factor;
  }
  sum_bus_loads();
}

std::vector<double> FeederLoads::compute_mean_bus_loads_mw() const {
  std::vector<double> loads_mw(grid_.buses.size());
  for (std::size_t index = 0; index < mean_mw_.size(); ++index) {
    const auto feeder = to_id<FeederId>(index);
    loads_mw[to_index(grid_[feeder].bus)] += get_breaker(feeder).is_open ? 0 : mean_mw_[index];
  }
  return loads_mw;
}

void FeederLoads::start_ramp(GridTime time, const LoadRamp& ramp) {
  for (const FeederId feeder : ramp.feeders) {
    ramps_.insert_or_assign(
        feeder, Ramp(time, ramp.duration_s, mean_mw_[to_index(feeder)] * (ramp.factor - 1)));
  }
}

std::vector<double> FeederLoads::advance_sample(GridTime time, const Islands& islands) {
  std::vector<double> connected_change_mw(islands.get_count());
  for (auto& [feeder, ramp] : ramps_) {
    const double increment_mw = ramp.take_increment_mw(time);
    mean_mw_[to_index(feeder)] += increment_mw;
    connected_change_mw[islands.get_island(grid_[feeder].bus)] +=
        get_breaker(feeder).is_open ? 0 : increment_mw;
  }
  std::erase_if(ramps_, [](const auto& entry) { return entry.second.is_finished(); });

  // The exact discretization of an Ornstein-Uhlenbeck process.
  const double decay = std::exp(-to_seconds(sample_period) / wander_time_constant_s);
  const double innovation_sigma = wander_sigma_ * std::sqrt(1 - decay * decay);
  for (double& wander : wander_) {
    wander = decay * wander + innovation_sigma * random_.draw_normal();
  }
  sum_bus_loads();
  return connected_change_mw;
}

void FeederLoads::set_breaker(FeederId feeder, BreakerState state) {
  const Feeder& location = grid_[feeder];
  BreakerState& breaker = breakers_[to_index(location.substation)][location.breaker_index];
  if (breaker.is_open != state.is_open) {
    bus_loads_mw_[to_index(location.bus)] += (state.is_open ? -1 : 1) * get_demand_mw(feeder);
  }
  breaker = state;
}

void FeederLoads::sum_bus_loads() {
  std::ranges::fill(bus_loads_mw_, 0);
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    const Substation& substation = grid_.substations[index];
    double load_mw = 0;
    for (std::size_t breaker = 0; breaker < substation.feeders.size(); ++breaker) {
      load_mw += breakers_[index][breaker].is_open ? 0 : get_demand_mw(substation.feeders[breaker]);
    }
    bus_loads_mw_[to_index(substation.bus)] += load_mw;
  }
}

}  // namespace zomara

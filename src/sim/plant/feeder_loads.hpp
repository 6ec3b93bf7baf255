#pragma once

#include <map>
#include <vector>

#include "common/core/process_bus.hpp"
#include "model/ac/islands.hpp"
#include "sim/plant/events.hpp"
#include "sim/plant/ramp.hpp"
#include "sim/plant/true_parameters.hpp"

namespace zomara {

/// Each feeder's demand at nominal voltage and frequency, and its breaker.
class FeederLoads {
 public:
  /// Every breaker starts closed, and every feeder at its `peak_mw`.
  FeederLoads(const Grid& grid, const PlantSettings& settings);

  void scale_demand(double factor);

  /// The connected demand of each bus, without wander.
  std::vector<double> compute_mean_bus_loads_mw() const;

  /// Replaces any ramp that the feeders are on.
  void start_ramp(GridTime time, const LoadRamp& ramp);

  /// Advances the ramps to `time` and the wander by one sample. Returns the MW by which the ramps
  /// changed the connected load of each island.
  std::vector<double> advance_sample(GridTime time, const Islands& islands);

  void set_breaker(FeederId feeder, BreakerState state);

  const BreakerState& get_breaker(FeederId feeder) const {
    return get_substation_breakers(feeder)[grid_[feeder].breaker_index];
  }

  /// The span stays valid, and follows later changes.
  std::span<const BreakerState> get_substation_breakers(FeederId feeder) const {
    return breakers_[to_index(grid_[feeder].substation)];
  }

  /// What the feeder draws when it is connected.
  double get_demand_mw(FeederId feeder) const {
    return mean_mw_[to_index(feeder)] * (1 + wander_[to_index(feeder)]);
  }

  /// The connected demand of each bus.
  const std::vector<double>& get_bus_loads_mw() const { return bus_loads_mw_; }

 private:
  void sum_bus_loads();

  const Grid& grid_;
  Random random_;
  double wander_sigma_;
  std::vector<double> mean_mw_;
  std::vector<double> wander_;
  std::map<FeederId, Ramp> ramps_;
  std::vector<std::vector<BreakerState>> breakers_;  ///< By substation.
  std::vector<double> bus_loads_mw_;
};

}  // namespace zomara

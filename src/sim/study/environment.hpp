#pragma once

#include <map>

#include "common/bus/station_bus.hpp"
#include "common/core/trip_voter.hpp"
#include "sim/plant/plant.hpp"
#include "sim/scenario/scenario.hpp"
#include "sim/study/model_set_cache.hpp"
#include "sim/study/virtual_network.hpp"
#include "sim/study/virtual_store.hpp"

namespace zomara {

/// Everything outside the nodes. Only their drivers see it; node logic never does.
struct Environment {
  /// 2025-01-01T00:00:00Z.
  static constexpr GridTime start_time{1'735'689'600s};
  static constexpr std::uint64_t launch_stream = 0x1a7e;

  const Scenario& scenario;
  ModelSetCache& models;
  std::function<void(NodeId, const std::string& line)> write_log;
  Scheduler scheduler{start_time};
  /// One draw for each node's first start, in the order of their creation.
  Random launch_random{scenario.seed, launch_stream};
  RandomStreams streams{scenario.seed};
  Plant plant{*scenario.grid, scenario.plant, start_time};
  VirtualNetwork network{scheduler, streams, scenario};
  VirtualStore store{scheduler, streams.get_stream({StreamKind::store}),
                     scenario.server_counts.store_count};
  TripVoter trip_voter;
  std::vector<GridTime> watchdog_times = std::vector<GridTime>(scenario.grid->feeders.size());
  std::map<SubstationId, std::shared_ptr<StationBusLayout>> station_buses;
  double storm_factor = 1;

  GridTime get_warm_up_end() const { return start_time + from_seconds(scenario.warm_up_s); }
};

}  // namespace zomara

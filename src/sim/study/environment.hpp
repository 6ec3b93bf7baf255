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
  static constexpr std::uint64_t latency_stream = 0x1a7e;

  const Scenario& scenario;
  ModelSetCache& models;
  std::function<void(NodeId, const std::string& line)> write_log;
  Scheduler scheduler{start_time};
  Random random{scenario.seed, latency_stream};
  Plant plant{*scenario.grid, scenario.plant, start_time};
  VirtualNetwork network{scheduler, random};
  VirtualStore store{scheduler, random, scenario.server_counts.store_count};
  TripVoter trip_voter;
  std::map<SubstationId, std::shared_ptr<StationBusLayout>> station_buses;
  double storm_factor = 1;
};

}  // namespace zomara

#pragma once

#include <functional>

#include "meter/node/meter.hpp"
#include "sim/study/environment.hpp"
#include "sim/study/node_condition.hpp"
#include "sim/study/virtual_gateways.hpp"

namespace zomara {

/// The units' meters, their samples and their links. They have their own random stream,
/// so they change no other node's latencies.
class VirtualMeters {
 public:
  using ConditionReader = std::function<NodeCondition(FeederId relay)>;

  VirtualMeters(Environment& environment, ConditionReader get_condition, VirtualGateways& gateways);

  /// Schedules the delivery of the plant's newest samples. Each meter gets its samples in order.
  void publish_samples();

 private:
  Duration draw_sample_latency();
  bool is_link_up(std::size_t unit_index, bool NodeCondition::*is_lost) const;
  void receive_command(NodeId sender, const wire::UnitCommand& command);
  void deliver_samples(GridTime time, const std::vector<UnitSample>& samples);

  Environment& environment_;
  ConditionReader get_condition_;
  Random random_;
  VirtualGateways& gateways_;
  std::vector<std::vector<FeederId>> link_relays_;  ///< By unit.
  std::vector<Meter> meters_;
  GridTime delivery_time_;
  Outbox outbox_;
};

}  // namespace zomara

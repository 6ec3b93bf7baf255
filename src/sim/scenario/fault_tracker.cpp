#include "sim/scenario/fault_tracker.hpp"

#include <algorithm>
#include <utility>

namespace zomara {
namespace {

/// Keeps the stricter of each limit.
void merge_limits(const LinkLimits& limits, LinkLimits& merged) {
  for (double LinkLimits::*key : {&LinkLimits::kbit_s, &LinkLimits::queue_ms}) {
    if (merged.*key == 0 || (limits.*key > 0 && limits.*key < merged.*key)) {
      merged.*key = limits.*key;
    }
  }
  merged.loss_percent = std::max(merged.loss_percent, limits.loss_percent);
  merged.burst_ms = std::max(merged.burst_ms, limits.burst_ms);
}

}  // namespace

void FaultTracker::update_node(const ScenarioEvent& event, ControlNode action,
                               ExecutorOutput& output) {
  const auto append_action = [&](NodeOperation operation) {
    action.operation = operation;
    output.emplace_back(action);
  };
  NodeFaults& faults = nodes_[action.node];
  const NodeFaults previous = faults;
  const int increment = action.is_fault_start ? 1 : -1;
  if (event.type == EventType::crash) {
    faults.crash_count += increment;
    faults.disk = std::max(faults.disk, event.disk);
  } else if (event.type == EventType::pause) {
    faults.pause_count += increment;
  } else if (event.type == EventType::isolate) {
    faults.inbound_isolation_count +=
        event.direction != IsolationDirection::outbound ? increment : 0;
    faults.outbound_isolation_count +=
        event.direction != IsolationDirection::inbound ? increment : 0;
    action.is_inbound_lost = faults.inbound_isolation_count > 0;
    action.is_outbound_lost = faults.outbound_isolation_count > 0;
    append_action(NodeOperation::set_isolation);
  }

  if (faults.is_killed()) {
    if (!previous.is_killed()) {
      append_action(NodeOperation::kill);
    }
    return;
  }
  if (previous.is_killed()) {
    action.disk = std::exchange(faults.disk, RestartDisk::keep);
    append_action(NodeOperation::start);
  }
  if (faults.is_paused() != previous.is_paused()) {
    append_action(faults.is_paused() ? NodeOperation::pause : NodeOperation::resume);
  }
}

void FaultTracker::update_network(const ScenarioEvent& event, bool is_start,
                                  ExecutorOutput& output) {
  if (is_start) {
    network_events_.insert(&event);
  } else {
    network_events_.erase(&event);
  }
  SetNetworkConditions network;
  SetStormFactor storm;
  for (const ScenarioEvent* active : network_events_) {
    network.loss_percent = std::max(network.loss_percent, active->loss_percent);
    network.duplicate_percent = std::max(network.duplicate_percent, active->duplicate_percent);
    network.delay_ms = std::max(network.delay_ms, active->delay_ms);
    network.jitter_ms = std::max(network.jitter_ms, active->jitter_ms);
    merge_limits(active->link, network.link);
    storm.factor = std::max(storm.factor, active->factor);
  }
  if (event.type == EventType::network) {
    output.emplace_back(network);
  } else {
    output.emplace_back(storm);
  }
}

bool FaultTracker::has_fault(NodeId node) const {
  const auto match = nodes_.find(node);
  if (match == nodes_.end()) {
    return false;
  }
  const NodeFaults& faults = match->second;
  return faults.is_killed() || faults.is_paused() || faults.inbound_isolation_count > 0 ||
         faults.outbound_isolation_count > 0;
}

}  // namespace zomara

#pragma once

#include <cstdint>
#include <variant>
#include <vector>

#include "common/core/http_message.hpp"
#include "common/core/time.hpp"
#include "sim/scenario/scenario.hpp"

namespace zomara {

/// Pass to `Plant::schedule_event`. Every one is emitted just before time 0.
struct SchedulePlantEvent {
  GridTime time;
  PlantEvent event;
};

/// Copy these nodes' disks for a later restart with `RestartDisk::old`. Emitted just before time 0.
struct SnapshotDisks {
  std::vector<NodeId> nodes;
};

enum class NodeOperation : std::uint8_t { kill, start, pause, resume, set_isolation };

/// Overlapping faults are already merged: `start` follows only `kill`, and `resume` only `pause`.
/// `kill` also ends a pause. Isolation outlasts a restart.
struct ControlNode {
  NodeId node;
  NodeOperation operation = NodeOperation::kill;
  RestartDisk disk = RestartDisk::keep;  ///< For `start`.
  bool is_inbound_lost = false;          ///< For `set_isolation`.
  bool is_outbound_lost = false;         ///< For `set_isolation`.
  // These two identify the time that `ScenarioExecutor::confirm_action` records.
  std::size_t fault_index = 0;
  bool is_fault_start = true;
  GridTime time;  ///< When to apply it; at most `ExecutorSettings::fault_lead` ahead.
};

/// Replaces the conditions of each datagram between relays and concentrators. The delay is
/// `delay_ms` plus a uniform draw of up to `jitter_ms`.
struct SetNetworkConditions {
  double loss_percent = 0;
  double duplicate_percent = 0;
  double delay_ms = 0;
  double jitter_ms = 0;
  LinkLimits link;
};

struct SetStormFactor {
  double factor = 1;
};

/// Answer with `ScenarioExecutor::handle_response`. The executor applies its own timeout.
struct SendHttpRequest {
  std::uint64_t id = 0;
  std::uint32_t coordinator = 0;
  HttpRequest request;
  Duration timeout{};  ///< The runner may drop the request afterward.
};

/// Answer with `ScenarioExecutor::handle_plant_record`. Emitted once a second, one at a time.
struct TakePlantRecord {};

using ExecutorAction =
    std::variant<SchedulePlantEvent, SnapshotDisks, ControlNode, SetNetworkConditions,
                 SetStormFactor, SendHttpRequest, TakePlantRecord>;

/// The executor appends to it, and the runner performs the actions in order and clears it.
using ExecutorOutput = std::vector<ExecutorAction>;

}  // namespace zomara

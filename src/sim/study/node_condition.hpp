#pragma once

#include "sim/scenario/actions.hpp"

namespace zomara {

/// The faults that a node has now.
struct NodeCondition {
  bool is_killed = false;
  bool is_paused = false;
  bool is_inbound_lost = false;
  bool is_outbound_lost = false;

  bool is_running() const { return !is_killed && !is_paused; }
  /// TCP needs both directions.
  bool is_connected() const { return !is_inbound_lost && !is_outbound_lost; }

  void apply_action(const ControlNode& action) {
    if (action.operation == NodeOperation::set_isolation) {
      is_inbound_lost = action.is_inbound_lost;
      is_outbound_lost = action.is_outbound_lost;
    } else {
      is_killed = action.operation == NodeOperation::kill;
      is_paused = action.operation == NodeOperation::pause;
    }
  }
};

}  // namespace zomara

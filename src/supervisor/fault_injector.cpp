#include "supervisor/fault_injector.hpp"

namespace zomara {

namespace fs = std::filesystem;

fs::path FaultInjector::get_snapshot_directory(NodeId node) const {
  return config_.get_data_directory(node).concat(".snapshot");
}

void FaultInjector::apply_action(const SnapshotDisks& action) {
  for (const NodeId node : action.nodes) {
    if (!processes_.contains(node)) {
      continue;
    }
    processes_.signal_node(node, SIGSTOP);
    // The first attempt fails if the node removes a file before the signal takes effect.
    std::error_code error;
    for (int attempt = 0; attempt == 0 || (error && attempt < 3); ++attempt) {
      fs::remove_all(get_snapshot_directory(node), error);
      fs::copy(config_.get_data_directory(node), get_snapshot_directory(node),
               fs::copy_options::recursive, error);
    }
    processes_.signal_node(node, SIGCONT);
    if (error) {
      throw fs::filesystem_error("cannot copy the disk", config_.get_data_directory(node), error);
    }
  }
}

void FaultInjector::apply_action(const ControlNode& action) {
  if (action.operation != NodeOperation::set_isolation && !processes_.contains(action.node)) {
    return;
  }
  switch (action.operation) {
    case NodeOperation::set_isolation:
      return links_.set_isolation(action.node, {action.is_inbound_lost, action.is_outbound_lost});
    case NodeOperation::kill:
      return processes_.kill_node(action.node);
    case NodeOperation::start:
      return restart_node(action.node, action.disk);
    case NodeOperation::pause:
      return processes_.signal_node(action.node, SIGSTOP);
    case NodeOperation::resume:
      return processes_.signal_node(action.node, SIGCONT);
  }
}

void FaultInjector::apply_action(const SetNetworkConditions& action) {
  links_.set_impairment({action.loss_percent / 100, action.duplicate_percent / 100,
                         from_seconds(action.delay_ms / 1000),
                         from_seconds(action.jitter_ms / 1000)});
}

void FaultInjector::apply_action(const SetStormFactor& action) {
  links_.set_storm_factor(action.factor);
}

void FaultInjector::restart_node(NodeId node, RestartDisk disk) {
  if (!processes_.reap_killed_node(node)) {
    return;
  }
  if (disk != RestartDisk::keep) {
    fs::remove_all(config_.get_data_directory(node));
  }
  if (disk == RestartDisk::old) {
    fs::copy(get_snapshot_directory(node), config_.get_data_directory(node),
             fs::copy_options::recursive);
  }
  processes_.start_node(node);
}

void FaultInjector::heal_faults() {
  links_.clear_faults();
  for (const NodeId node : config_.nodes) {
    if (processes_.contains(node)) {
      processes_.signal_node(node, SIGCONT);
      restart_node(node, RestartDisk::keep);
    }
  }
}

}  // namespace zomara

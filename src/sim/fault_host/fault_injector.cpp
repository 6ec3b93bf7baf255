#include "sim/fault_host/fault_injector.hpp"

#include <utility>

#include "common/transport/scheduling.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

/// Bounds the wait on a host that has restarted and has no sample clock yet.
constexpr Duration max_fault_lead = 1s;
/// Bounds the wait for a sample clock that an external simulator has paused.
constexpr Duration max_fault_wait = 15s;

void wait_for_tasks(WorkerThread& thread) {
  thread.submit_task([] {}).wait();
}

}  // namespace

FaultInjector::FaultInjector(const HostConfig& config, const HostClock& clock,
                             NodeProcesses& processes)
    : config_(config), clock_(clock), processes_(processes), links_(config.runtime_directory) {
  timer_thread_.post_task([] { set_thread_priority(ThreadPriority::urgent); });
}

fs::path FaultInjector::get_snapshot_directory(NodeId node) const {
  return config_.get_data_directory(node).concat(".snapshot");
}

void FaultInjector::submit_action(const SnapshotDisks& action) {
  for (const NodeId node : action.nodes) {
    if (!processes_.contains(node)) {
      continue;
    }
    processes_.set_paused(node, true);
    // The first attempt fails if the node removes a file before the signal takes effect.
    std::error_code error;
    for (int attempt = 0; attempt == 0 || (error && attempt < 3); ++attempt) {
      fs::remove_all(get_snapshot_directory(node), error);
      fs::copy(config_.get_data_directory(node), get_snapshot_directory(node),
               fs::copy_options::recursive, error);
    }
    processes_.set_paused(node, false);
    if (error) {
      throw fs::filesystem_error("cannot copy the disk", config_.get_data_directory(node), error);
    }
  }
}

void FaultInjector::submit_action(const ControlNode& action) {
  if (action.operation != NodeOperation::set_isolation && !processes_.contains(action.node)) {
    return;
  }
  const Now now = clock_.get_now();
  const GridTime due_time = std::min(action.time, now.grid + max_fault_lead);
  timer_thread_.post_task([this, action, due_time, deadline = now.monotonic + max_fault_wait] {
    for (Now time = clock_.get_now(); time.grid < due_time && time.monotonic < deadline;
         time = clock_.get_now()) {
      std::this_thread::sleep_for(due_time - time.grid);
    }
    apply_action(action);
  });
}

void FaultInjector::submit_action(const SetNetworkConditions& action) {
  links_.set_impairment({action.loss_percent / 100, action.duplicate_percent / 100,
                         from_seconds(action.delay_ms / 1000),
                         from_seconds(action.jitter_ms / 1000), action.link});
}

void FaultInjector::submit_action(const SetStormFactor& action) {
  links_.set_storm_factor(action.factor);
}

void FaultInjector::heal_faults() {
  for (const NodeId node : config_.nodes) {
    submit_action(ControlNode{node, NodeOperation::resume});
    submit_action(ControlNode{node, NodeOperation::start});
  }
  wait_for_tasks(timer_thread_);
  wait_for_tasks(restart_thread_);
  links_.clear_faults();
}

TakeAppliedActions::Reply FaultInjector::take_applied_actions() {
  const std::lock_guard lock(applied_actions_mutex_);
  return std::exchange(applied_actions_, {});
}

void FaultInjector::apply_action(const ControlNode& action) {
  if (action.node.role == Role::relay && action.operation != NodeOperation::set_isolation) {
    links_.set_stopped(
        to_id<FeederId>(action.node.index),
        action.operation == NodeOperation::kill || action.operation == NodeOperation::pause);
  }
  switch (action.operation) {
    case NodeOperation::start:
      return restart_thread_.post_task(std::bind_front(&FaultInjector::restart_node, this, action,
                                                       processes_.get_kill_count(action.node)));
    case NodeOperation::set_isolation:
      links_.set_isolation(action.node, {action.is_inbound_lost, action.is_outbound_lost});
      break;
    case NodeOperation::kill:
      processes_.kill_node(action.node);
      break;
    case NodeOperation::pause:
    case NodeOperation::resume:
      processes_.set_paused(action.node, action.operation == NodeOperation::pause);
      break;
  }
  record_action(action);
}

void FaultInjector::restart_node(const ControlNode& action, std::uint64_t kill_count) {
  if (processes_.reap_killed_node(action.node)) {
    replace_disk(action.node, action.disk);
    processes_.restart_killed_node(action.node, kill_count);
    record_action(action);
  }
}

void FaultInjector::replace_disk(NodeId node, RestartDisk disk) {
  try {
    if (disk != RestartDisk::keep) {
      fs::remove_all(config_.get_data_directory(node));
      fs::remove(config_.get_data_directory(node).string() + ".block");  // See `DiskThread`.
    }
    if (disk == RestartDisk::old) {
      fs::copy(get_snapshot_directory(node), config_.get_data_directory(node),
               fs::copy_options::recursive);
    }
  } catch (const fs::filesystem_error& error) {
    processes_.report_failure(error.what());
  }
}

void FaultInjector::record_action(ControlNode action) {
  // Only a scenario's actions have a time, and only its runner takes them.
  if (action.time != GridTime() && processes_.contains(action.node)) {
    action.time = clock_.get_now().grid;
    const std::lock_guard lock(applied_actions_mutex_);
    applied_actions_.push_back(action);
  }
}

}  // namespace zomara

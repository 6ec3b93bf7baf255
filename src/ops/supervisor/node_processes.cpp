#include "ops/supervisor/node_processes.hpp"

#include <sys/resource.h>

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/config/node_status.hpp"
#include "common/core/error.hpp"
#include "ops/supervisor/running_nodes.hpp"

namespace zomara {
namespace {

constexpr Duration min_restart_delay = 100ms;
constexpr Duration max_restart_delay = 5s;
constexpr Duration healthy_uptime = 10s;
constexpr std::size_t max_reported_failure_count = 20;

/// Each adopted process needs a descriptor, and the usual soft limit is 1,024.
void raise_descriptor_limit(std::size_t added_count) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_cur + added_count, limit.rlim_max);
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

void NodeProcesses::Node::send_signal(int signal) const {
  if (process) {
    process->signal_group(signal);
  }
}

NodeProcesses::NodeProcesses(const HostConfig& config) : config_(config) {
  auto nodes = std::make_shared<Nodes>();
  for (const NodeId id : config.nodes) {
    (*nodes)[id] = std::make_shared<Node>();
  }
  nodes_ = nodes;
}

std::shared_ptr<const NodeProcesses::Nodes> NodeProcesses::get_nodes() const {
  const std::lock_guard lock(nodes_mutex_);
  return nodes_;
}

void NodeProcesses::adopt_running_nodes() {
  const auto running_nodes = list_running_nodes(config_);
  raise_descriptor_limit(running_nodes.size());
  std::map<std::filesystem::path, NodeId> ids;
  for (const NodeId id : config_.nodes) {
    ids[config_.get_node_file(id).filename()] = id;
  }
  std::size_t adopted_count = 0;
  for (const auto& [file_name, running] : running_nodes) {
    try {
      // A process without a status is starting, or is from a deployment that has been replaced.
      const auto id = ids.find(file_name);
      if (id == ids.end() ||
          !load_node_status(config_.runtime_directory, id->second, running.pid)) {
        ChildProcess(running.pid).signal_group(SIGKILL);
        continue;
      }
      const std::shared_ptr<Node> node = get_nodes()->at(id->second);
      const std::lock_guard lock(node->mutex);
      node->process.emplace(running.pid);
      node->state = State::supervised;
      ++adopted_count;
    } catch (const InputError& error) {
      report_failure(error.what());
    }
  }
  if (!running_nodes.empty()) {
    spdlog::warn("adopted {} of the {} processes that the previous supervisor left", adopted_count,
                 running_nodes.size());
  }
}

void NodeProcesses::start_all() {
  {
    const std::lock_guard lock(failures_mutex_);
    failures_.clear();
  }
  for (const Role role : role_start_order) {
    for (const auto nodes = get_nodes(); const auto& [id, node] : *nodes) {
      const std::lock_guard lock(node->mutex);
      if (id.role == role && !node->process) {
        start_process(id, *node);
      }
    }
  }
}

void NodeProcesses::replace_nodes(const std::vector<NodeId>& ids, Duration timeout) {
  Nodes removed_nodes = *get_nodes();
  Nodes added_nodes;
  auto nodes = std::make_shared<Nodes>();
  for (const NodeId id : ids) {
    nodes->insert(removed_nodes.extract(id));
    if (!nodes->contains(id)) {
      (*nodes)[id] = added_nodes[id] = std::make_shared<Node>();
    }
  }
  {
    const std::lock_guard lock(nodes_mutex_);
    nodes_ = nodes;
  }
  stop_nodes(removed_nodes, timeout);  // A new node may use their ports.
  for (const auto& [id, node] : added_nodes) {
    const std::lock_guard lock(node->mutex);
    start_process(id, *node);
  }
}

void NodeProcesses::stop_all(Duration timeout) { stop_nodes(*get_nodes(), timeout); }

void NodeProcesses::stop_nodes(const Nodes& nodes, Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  for (const auto& [id, node] : nodes) {
    const std::lock_guard lock(node->mutex);
    node->state = State::stopped;
    node->restart_delay = {};
    if (node->process) {
      node->process->request_stop();
    }
  }
  for (const auto& [id, node] : nodes) {
    const std::lock_guard lock(node->mutex);
    if (node->process) {
      node->process->wait_for_exit(deadline);
    }
    node->send_signal(SIGKILL);
  }
  for (const auto& [id, node] : nodes) {
    const std::lock_guard lock(node->mutex);
    node->process.reset();
  }
}

void NodeProcesses::restart_failed_nodes() {
  for (const auto nodes = get_nodes(); const auto& [id, node] : *nodes) {
    const std::lock_guard lock(node->mutex);
    if (node->state != State::supervised) {
      continue;
    }
    if (const auto status = node->process ? node->process->poll_exit_status() : std::nullopt) {
      schedule_restart(id, *node, *status);
    }
    if (!node->process && std::chrono::steady_clock::now() >= node->start_time) {
      start_process(id, *node);
    }
  }
}

void NodeProcesses::set_paused(NodeId id, bool is_paused) {
  const std::shared_ptr<Node> node = get_nodes()->at(id);
  const std::lock_guard lock(node->mutex);
  node->is_paused = is_paused;
  node->send_signal(is_paused ? SIGSTOP : SIGCONT);
}

void NodeProcesses::kill_node(NodeId id) {
  const std::shared_ptr<Node> node = get_nodes()->at(id);
  const std::lock_guard lock(node->mutex);
  if (node->state != State::stopped) {
    node->send_signal(SIGKILL);
    node->state = State::killed;
    node->is_paused = false;
    ++node->kill_count;
  }
}

std::uint64_t NodeProcesses::get_kill_count(NodeId id) {
  const std::shared_ptr<Node> node = get_nodes()->at(id);
  const std::lock_guard lock(node->mutex);
  return node->kill_count;
}

bool NodeProcesses::reap_killed_node(NodeId id) {
  const std::shared_ptr<Node> node = get_nodes()->at(id);
  const std::lock_guard lock(node->mutex);
  if (node->state == State::killed) {
    node->process.reset();
  }
  return node->state == State::killed;
}

void NodeProcesses::restart_killed_node(NodeId id, std::uint64_t kill_count) {
  const std::shared_ptr<Node> node = get_nodes()->at(id);
  const std::lock_guard lock(node->mutex);
  if (node->state == State::killed && node->kill_count == kill_count) {
    start_process(id, *node);
  }
}

void NodeProcesses::report_failure(const std::string& message) {
  spdlog::warn("{}", message);
  const std::lock_guard lock(failures_mutex_);
  if (failures_.size() < max_reported_failure_count) {
    failures_.push_back(message);
  }
}

HostUsage NodeProcesses::read_usage(bool includes_memory) {
  HostUsage usage{.sent_byte_count = read_sent_byte_count()};
  for (const auto nodes = get_nodes(); const auto& [id, node] : *nodes) {
    std::unique_lock lock(node->mutex);
    if (node->process) {
      const pid_t pid = node->process->get_pid();
      lock.unlock();
      usage.roles[id.role] += read_resource_usage(pid, includes_memory);
    }
  }
  const std::lock_guard lock(failures_mutex_);
  usage.failures = failures_;
  return usage;
}

void NodeProcesses::start_process(NodeId id, Node& node) {
  node.state = State::supervised;
  node.start_time = std::chrono::steady_clock::now();
  std::error_code ignored_error;  // A relay protects its feeder even without a disk.
  std::filesystem::create_directories(config_.get_data_directory(id), ignored_error);
  try {
    node.process.emplace(
        std::vector<std::string>{get_sibling_program(fmt::format("zomara-{}", to_string(id.role))),
                                 config_.get_node_file(id)},
        SpawnOptions{.parent_death_signal = config_.is_temporary ? SIGKILL : 0});
  } catch (const InputError& error) {
    // One node that cannot start must not stop the others.
    report_failure(error.what());
    node.start_time += max_restart_delay;
  }
  if (node.is_paused) {
    node.send_signal(SIGSTOP);
  }
}

void NodeProcesses::schedule_restart(NodeId id, Node& node, int exit_status) {
  const MonotonicTime now = std::chrono::steady_clock::now();
  node.process.reset();
  if ((exit_status == 0 || exit_status == ChildProcess::unknown_exit_status) &&
      now - node.start_time > min_restart_delay) {
    spdlog::info("{} exited and restarts", to_string(id));
    node.start_time = now;  // `zomara apply` may have asked it to stop.
    return;
  }
  node.restart_delay = now - node.start_time > healthy_uptime ? 0s : 2 * node.restart_delay;
  node.restart_delay = std::clamp(node.restart_delay, min_restart_delay, max_restart_delay);
  node.start_time = now + node.restart_delay;
  report_failure(fmt::format("{} exited with status {} and restarts in {} s", to_string(id),
                             exit_status, to_seconds(node.restart_delay)));
}

}  // namespace zomara

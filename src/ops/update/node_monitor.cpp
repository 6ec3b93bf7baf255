#include "ops/update/node_monitor.hpp"

#include <algorithm>
#include <csignal>
#include <future>
#include <utility>

#include "ops/supervisor/running_nodes.hpp"
#include "store/etcd/client.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

/// The promises count a relay as armed this long after its fault. It also exposes a node that
/// fails just after it starts.
constexpr Duration settling_time = 2s;

std::size_t get_restart_order(const NodeConfig& config) {
  const auto& feeders = config.substation_feeders;
  return (std::ranges::find(role_start_order, config.self.id.role) - role_start_order.begin()) +
         (std::ranges::find(feeders, to_id<FeederId>(config.self.id.index)) - feeders.begin());
}

}  // namespace

NodeMonitor::NodeMonitor(const HostConfig& host) : host_(host) {
  for (const NodeId id : host.nodes) {
    const fs::path file = fs::canonical(host.get_node_file(id));
    const NodeConfig config = load_node_config(file);
    nodes_.push_back(
        {id,
         file,
         {.settings_hash = hash_startup_settings(config), .file_hash = hash_node_file(file)},
         get_restart_order(config)});
    if (id.role == Role::store && !store_) {
      store_ = std::make_unique<EtcdClient>(config);
      store_count_ = config.server_counts.store_count;
    }
  }
  std::ranges::stable_sort(nodes_, {}, &Node::restart_order);
}

NodeMonitor::~NodeMonitor() = default;

std::vector<NodeObservation> NodeMonitor::observe_nodes(MonotonicTime now) {
  const auto serving_members = store_ ? store_->list_serving_members() : std::set<std::uint32_t>();
  if (serving_members.size() < store_count_) {
    store_complete_time_ = now + settling_time;
  }
  std::map<fs::path, RunningNode> processes = list_running_nodes(host_);
  std::vector<NodeObservation> observations;
  for (Node& node : nodes_) {
    NodeObservation& observation = observations.emplace_back(NodeObservation{node.id});
    const auto [pid, is_program_replaced] = processes[node.file.filename()];
    bool is_ready = false;
    if (pid != 0 && pid != node.stopped_pid) {
      observation.pid = pid;
      observation.needs_restart = observation.is_program_replaced = is_program_replaced;
      is_ready = is_program_replaced;  // Another release may write no status that this one reads.
      if (const auto status = load_node_status(host_.runtime_directory, node.id, pid)) {
        observation.needs_restart |= status->settings_hash != node.expected_status.settings_hash;
        observation.needs_reload =
            !is_program_replaced && status->file_hash != node.expected_status.file_hash;
        is_ready = status->is_ready;
      }
    }
    const bool has_restarted = std::exchange(node.previous_pid, pid).value_or(pid) != pid;
    if (node.id.role == Role::store) {
      is_ready &= serving_members.contains(node.id.index);
      observation.is_store_degraded = now < store_complete_time_;
    }
    if (has_restarted || !is_ready) {
      node.in_service_time = now + settling_time;
    }
    observation.is_in_service = now >= node.in_service_time;
  }
  return observations;
}

DisturbanceMonitor::StoreReader NodeMonitor::get_store_reader() const {
  if (!store_ || std::ranges::any_of(host_.nodes, [](NodeId node) {
        return node.role == Role::relay || node.role == Role::coordinator ||
               node.role == Role::concentrator;
      })) {
    return nullptr;
  }
  return [this](const StoreRequest& request) {
    const auto promise = std::make_shared<std::promise<StoreResponse>>();
    store_->send_request(
        request, [promise](StoreResponse response) { promise->set_value(std::move(response)); });
    return promise->get_future().get();
  };
}

void NodeMonitor::restart_node(const NodeObservation& node) {
  std::ranges::find(nodes_, node.id, &Node::id)->stopped_pid = node.pid;
  ::kill(node.pid, SIGTERM);
}

}  // namespace zomara

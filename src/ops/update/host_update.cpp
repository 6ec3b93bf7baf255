#include "ops/update/host_update.hpp"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include <spdlog/spdlog.h>

#include "common/bus/layout.hpp"
#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/grid_files.hpp"
#include "ops/supervisor/running_nodes.hpp"
#include "ops/update/disturbance_monitor.hpp"
#include "ops/update/host_files.hpp"
#include "ops/update/node_monitor.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

constexpr Duration poll_period = 100ms;
/// In each poll. A reload parses a file and derives keys, beside the relays' own work.
constexpr std::size_t max_reload_count = 16;

/// Returns an invalid descriptor if another process holds the lock.
FileDescriptor lock_directory(const fs::path& directory) {
  FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  return ::flock(file.get(), LOCK_EX | LOCK_NB) == 0 ? std::move(file) : FileDescriptor(-1);
}

/// The nodes must be able to read the new files, which have mode 0600.
void become_owner(const fs::path& directory) {
  struct stat status = {};
  if (::stat(directory.c_str(), &status) != 0 ||
      (status.st_uid != ::geteuid() &&
       (::setgid(status.st_gid) != 0 || ::setuid(status.st_uid) != 0))) {
    throw InputError("{}: run this as root or as the directory's owner", directory.string());
  }
}

/// Half of a host's relays keep running, to read and log the others' breakers.
std::size_t get_max_relay_count(const HostConfig& host, const NodeConfig& server,
                                double restart_percent) {
  const std::size_t fleet_size = std::ranges::count(
      load_grid(server.grid_directory, server.relay_count).feeders, false, &Feeder::is_retired);
  const std::size_t local_count = std::ranges::count(host.nodes, Role::relay, &NodeId::role);
  return std::max<std::size_t>(
      1, std::min(local_count / 2, static_cast<std::size_t>(fleet_size * restart_percent / 100)));
}

std::string join_names(const std::vector<NodeObservation>& nodes) {
  std::string text;
  for (const NodeObservation& node : nodes) {
    text += ' ' + to_string(node.id);
  }
  return text;
}

void request_reloads(const std::vector<NodeObservation>& nodes) {
  std::size_t count = 0;
  for (const NodeObservation& node : nodes) {
    if (node.needs_reload && ++count <= max_reload_count) {
      ::kill(node.pid, SIGHUP);
    }
  }
}

void report_timeout(std::vector<NodeObservation> pending_nodes, bool is_store_degraded,
                    std::uint32_t revision, double timeout_s) {
  std::erase_if(pending_nodes,
                [](const auto& node) { return node.is_in_service && !node.needs_reload; });
  if (pending_nodes.empty() && is_store_degraded) {
    return spdlog::error(
        "another host's store member is out of service, so no server may restart for revision {}. "
        "Repeat this command once `zomara store status` exits 0",
        revision);
  }
  spdlog::error(
      "not in service on revision {} after {} s:{}. See the host's log, `zomara alarms` and "
      "`zomara store status`, then repeat this command",
      revision, timeout_s, join_names(pending_nodes));
}

void check_running_nodes(const HostConfig& host) {
  if (lock_directory(host.directory).is_valid()) {
    if (!list_running_nodes(host).empty()) {
      throw InputError("{}: the nodes run without a supervisor; start `zomara up` first",
                       host.directory.string());
    }
    return;
  }
  try {
    map_bus_layout(host.runtime_directory);
  } catch (const InputError& error) {
    throw InputError("{}: this release cannot run beside the host's nodes; see CHANGELOG.md ({})",
                     host.directory.string(), error.what());
  }
}

bool update_nodes(const HostConfig& host, std::set<NodeId> deferred_nodes,
                  const UpdateOptions& options) {
  const NodeConfig server = load_node_config(host.get_process_bus_node_file());
  const std::size_t max_relay_count = get_max_relay_count(host, server, options.restart_percent);
  // A revision restarts its nodes regardless, because their files have changed.
  const bool postpones_relays = !options.are_servers_upgraded &&
                                options.revision_directory.empty() &&
                                has_relays_beside_servers(host.nodes, server.server_counts);
  NodeMonitor monitor(host);
  DisturbanceMonitor disturbances(host, server.options, monitor.get_store_reader());
  MonotonicTime progress_time = std::chrono::steady_clock::now();
  std::size_t min_pending_count = host.nodes.size();
  for (bool was_held = false;; std::this_thread::sleep_for(poll_period)) {
    const MonotonicTime now = std::chrono::steady_clock::now();
    std::vector<NodeObservation> nodes = monitor.observe_nodes(now);
    for (const NodeObservation& node : nodes) {
      // A repeated update can follow the installation of another program.
      if (node.pid != 0 && node.needs_restart) {
        deferred_nodes.erase(node.id);
      }
    }
    std::erase_if(nodes, [&](const NodeObservation& node) {
      return node.pid != 0 && deferred_nodes.contains(node.id);
    });
    const std::size_t postponed_count = postpones_relays ? postpone_field_upgrades(nodes) : 0;
    const std::vector<NodeObservation> restarts = select_restarts(nodes, max_relay_count);
    const bool is_held = disturbances.poll_disturbance(now) && !restarts.empty();
    if (!std::exchange(was_held, is_held) && is_held) {
      spdlog::info("waiting until frequency and breakers are steady");
    }
    if (!is_held && !restarts.empty()) {
      spdlog::info("restarting{}", join_names(restarts));
      std::ranges::for_each(restarts, std::bind_front(&NodeMonitor::restart_node, &monitor));
    }
    request_reloads(nodes);
    const bool is_store_degraded = std::ranges::any_of(nodes, &NodeObservation::is_store_degraded);
    std::erase_if(nodes, std::mem_fn(&NodeObservation::is_updated));
    if (nodes.empty()) {
      spdlog::info("all {} nodes run revision {}", host.nodes.size(), host.revision);
      if (postponed_count > 0) {
        spdlog::warn(
            "{} relays and other nodes keep their previous program; once every server host is "
            "upgraded, repeat this command with --relays",
            postponed_count);
      }
      if (!deferred_nodes.empty()) {
        spdlog::info("{} new nodes enter service once the other servers have it",
                     deferred_nodes.size());
      }
      return true;
    }
    if (!restarts.empty() || nodes.size() < min_pending_count) {
      min_pending_count = nodes.size();
      progress_time = now;
    } else if (now - progress_time > from_seconds(options.timeout_s)) {
      report_timeout(std::move(nodes), is_store_degraded, host.revision, options.timeout_s);
      return false;
    }
  }
}

}  // namespace

bool update_host(const UpdateOptions& options) {
  const HostConfig installed = load_host_config(options.host_directory);
  const FileDescriptor lock = lock_directory(installed.directory / "nodes");
  if (!lock.is_valid()) {
    throw InputError("{}: another `zomara apply` is updating this host",
                     installed.directory.string());
  }
  const HostFiles files = options.revision_directory.empty()
                              ? HostFiles()
                              : read_next_revision(installed, options.revision_directory);
  // The owner may have no access to the revision's directory.
  const HostConfig next = files.empty() ? installed : load_host_config(options.revision_directory);
  become_owner(installed.directory);
  check_running_nodes(installed);
  std::vector<NodeId> previous_nodes = installed.nodes;
  if (!files.empty()) {
    previous_nodes = record_previous_nodes(installed, next);
    install_host_files(files, installed.directory);
  }
  const HostConfig host = load_host_config(installed.directory);
  if (lock_directory(host.directory).is_valid()) {
    spdlog::info("revision {} is installed, and the host is not running", host.revision);
    return true;
  }
  return update_nodes(host, list_deferred_nodes(previous_nodes, host.nodes), options);
}

}  // namespace zomara

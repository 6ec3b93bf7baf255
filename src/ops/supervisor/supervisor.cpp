#include "ops/supervisor/supervisor.hpp"

#include <utility>

#include "common/config/fields.hpp"
#include "common/core/error.hpp"
#include "common/runtime/daemon.hpp"

namespace zomara {
namespace {

constexpr Duration supervision_period = 200ms;
constexpr Duration stop_timeout = 5s;

}  // namespace

HostSupervisor::HostSupervisor(const HostConfig& config)
    : config_(config), directories_(config), processes_(config) {
  install_signal_handlers();
  configure_logging(config.name);
}

void HostSupervisor::supervise_until_signal() {
  while (!wait_for_stop(supervision_period)) {
    reload_node_list();
    processes_.restart_failed_nodes();
  }
}

void HostSupervisor::reload_node_list() {
  const std::filesystem::path path = config_.directory / host_file_name;
  std::error_code ignored_error;  // The read reports it.
  const auto time = std::filesystem::last_write_time(path, ignored_error);
  if (std::exchange(host_file_time_, time) == time) {
    return;
  }
  try {
    // This process outlives an upgrade, so it ignores the other keys, which may be newer.
    const std::vector<NodeId> nodes = read_nodes_field(load_private_config(path), "nodes");
    if (nodes.empty()) {
      throw InputError("{}: nodes is missing or empty", path.string());
    }
    processes_.replace_nodes(nodes, stop_timeout);
  } catch (const std::exception& error) {
    processes_.report_failure(error.what());
  }
}

void HostSupervisor::stop_nodes() { processes_.stop_all(config_.is_temporary ? 0s : stop_timeout); }

void supervise_host(const HostConfig& config, const std::function<void()>& announce_start) {
  HostSupervisor supervisor(config);
  supervisor.get_processes().start_all();
  announce_start();
  supervisor.supervise_until_signal();
  supervisor.stop_nodes();
}

}  // namespace zomara

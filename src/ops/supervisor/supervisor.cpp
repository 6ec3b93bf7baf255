#include "ops/supervisor/supervisor.hpp"

#include <utility>

#include <spdlog/spdlog.h>

#include "common/config/fields.hpp"
#include "common/core/error.hpp"
#include "common/runtime/clock_status.hpp"
#include "common/runtime/daemon.hpp"
#include "common/runtime/supervisor_liveness.hpp"
#include "common/transport/wait.hpp"
#include "ops/supervisor/host_data.hpp"

namespace zomara {
namespace {

constexpr Duration supervision_period = 200ms;
constexpr Duration stop_timeout = 5s;
/// Many nodes can exit at once, and each pass polls them all.
constexpr Duration min_supervision_period = 10ms;

const WakeEvent& get_child_event() {
  static const WakeEvent event;
  return event;
}

}  // namespace

HostSupervisor::HostSupervisor(const HostConfig& config)
    : config_(config), directories_(config), processes_(config) {
  install_signal_handlers();
  // A closed terminal stops the host in order, unless `nohup` has started it.
  struct sigaction action = {};
  if (sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
    sigaction(SIGTERM, nullptr, &action);
    sigaction(SIGHUP, &action, nullptr);
  }
  configure_logging(config.name);
  match_data_to_nodes(config);
  processes_.adopt_running_nodes();
}

void HostSupervisor::supervise_until_signal() {
  get_child_event();  // A signal handler must not be the first to construct it.
  struct sigaction action = {};
  action.sa_handler = [](int /*signal*/) { get_child_event().set_event(); };
  action.sa_flags = SA_RESTART | SA_NOCLDSTOP;
  sigaction(SIGCHLD, &action, nullptr);
  SupervisorLiveness liveness(config_.runtime_directory);
  while (!is_stop_requested()) {
    liveness.record_progress(std::chrono::steady_clock::now());
    get_child_event().clear_event();
    reload_node_list();
    if (is_clock_reset_requested(config_.runtime_directory)) {
      spdlog::warn("restarting every node, to set the sample clock from the corrected UTC");
      processes_.stop_all(stop_timeout);
      reset_clock(config_.runtime_directory);
      processes_.start_all();
    }
    processes_.restart_failed_nodes();
    wait_for_stop(min_supervision_period);
    wait_until_readable({get_stop_descriptor(), get_child_event().get_descriptor()},
                        std::chrono::steady_clock::now() + supervision_period);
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

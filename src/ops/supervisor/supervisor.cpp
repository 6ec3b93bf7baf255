#include "ops/supervisor/supervisor.hpp"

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
    processes_.restart_failed_nodes();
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

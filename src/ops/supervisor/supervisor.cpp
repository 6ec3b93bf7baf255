#include "ops/supervisor/supervisor.hpp"

#include <mutex>

#include "common/core/error.hpp"
#include "common/input/files.hpp"
#include "common/runtime/daemon.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/supervisor/fault_injector.hpp"
#include "ops/supervisor/host_directories.hpp"
#include "sim/control/control_router.hpp"

namespace zomara {
namespace {

constexpr Duration supervision_period = 200ms;
constexpr Duration stop_timeout = 5s;

class Supervisor {
 public:
  explicit Supervisor(const HostConfig& config)
      : config_(config),
        directories_(config),
        clock_(config.runtime_directory),
        processes_(config) {
    const std::lock_guard lock(mutex_);
    if (config.has_fault_injection) {
      injector_.emplace(config, clock_, processes_);
      server_.emplace(config.control_endpoints[config.host_index], config.tls, make_router());
    }
    // A testbed host that restarts during a run, as after a power loss, rejoins it.
    if (!config.is_testbed || std::filesystem::exists(get_run_marker())) {
      processes_.start_all();
    }
  }

  void supervise_until_stopped() {
    while (!wait_for_stop(supervision_period)) {
      processes_.restart_failed_nodes();
    }
    const std::lock_guard lock(mutex_);
    processes_.stop_all(config_.is_temporary ? 0s : stop_timeout);
  }

 private:
  std::filesystem::path get_run_marker() const { return config_.get_data_root() / "running"; }

  template <typename Request>
  void add_route(ControlRouter& router) {
    router.add_route<Request>([this](const Request& request) {
      const std::lock_guard lock(mutex_);
      return this->handle_request(request);
    });
  }

  ControlRouter make_router() {
    ControlRouter router(config_.control_token);
    add_route<InjectFaults>(router);
    add_route<TakeAppliedActions>(router);
    add_route<HealFaults>(router);
    add_route<GetHostUsage>(router);
    if (config_.is_testbed) {
      add_route<StartRun>(router);
      add_route<StopRun>(router);
    }
    return router;
  }

  EmptyReply handle_request(const InjectFaults& request) {
    for (const HostAction& action : request.actions) {
      std::visit([this](const auto& alternative) { injector_->submit_action(alternative); },
                 action);
    }
    return {};
  }

  TakeAppliedActions::Reply handle_request(const TakeAppliedActions& /*request*/) {
    return injector_->take_applied_actions();
  }

  EmptyReply handle_request(const HealFaults& /*request*/) {
    injector_->heal_faults();
    return {};
  }

  HostUsage handle_request(const GetHostUsage& request) {
    HostUsage usage = processes_.read_usage(request.includes_memory);
    usage.time = clock_.get_now().grid;
    return usage;
  }

  EmptyReply handle_request(const StopRun& /*request*/) {
    processes_.stop_all(0s);
    injector_->heal_faults();
    injector_->take_applied_actions();
    std::filesystem::remove(get_run_marker());
    return {};
  }

  EmptyReply handle_request(const StartRun& request) {
    handle_request(StopRun{});
    std::filesystem::remove_all(config_.get_data_root());
    create_host_data(config_, request.plant_settings);
    write_durable_file(get_run_marker(), "");
    processes_.start_all();
    return {};
  }

  const HostConfig& config_;
  HostDirectories directories_;
  HostClock clock_;
  std::mutex mutex_;  ///< Excludes requests while the host starts or stops.
  NodeProcesses processes_;
  std::optional<FaultInjector> injector_;
  std::optional<HttpServer> server_;
};

}  // namespace

void supervise_host(const HostConfig& config, const std::function<void()>& announce_start) {
  install_signal_handlers();
  configure_logging(config.name);
  Supervisor supervisor(config);
  announce_start();
  supervisor.supervise_until_stopped();
}

}  // namespace zomara

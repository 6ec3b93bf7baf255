#include "sim/fault_host/fault_host.hpp"

#include <mutex>

#include "common/input/files.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "sim/control/control_router.hpp"
#include "sim/fault_host/fault_injector.hpp"

namespace zomara {
namespace {

class FaultHost {
 public:
  FaultHost(const HostConfig& config, NodeProcesses& processes)
      : config_(config),
        clock_(config.runtime_directory),
        processes_(processes),
        injector_(config, clock_, processes) {
    const std::lock_guard lock(mutex_);
    server_.emplace(config.control_endpoints[config.host_index], config.tls, make_router());
    // A testbed host that restarts during a run, as after a power loss, rejoins it.
    if (!config.is_testbed || std::filesystem::exists(get_run_marker())) {
      processes_.start_all();
    }
  }

  /// A node may end with the thread that started it, so the nodes must stop before these threads.
  void stop_nodes(HostSupervisor& supervisor) {
    const std::lock_guard lock(mutex_);
    supervisor.stop_nodes();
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
      std::visit([this](const auto& alternative) { injector_.submit_action(alternative); }, action);
    }
    return {};
  }

  TakeAppliedActions::Reply handle_request(const TakeAppliedActions& /*request*/) {
    return injector_.take_applied_actions();
  }

  EmptyReply handle_request(const HealFaults& /*request*/) {
    injector_.heal_faults();
    return {};
  }

  HostUsage handle_request(const GetHostUsage& request) {
    HostUsage usage = processes_.read_usage(request.includes_memory);
    usage.time = clock_.get_now().grid;
    return usage;
  }

  EmptyReply handle_request(const StopRun& /*request*/) {
    processes_.stop_all(0s);
    injector_.heal_faults();
    injector_.take_applied_actions();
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
  HostClock clock_;
  std::mutex mutex_;  ///< Excludes requests while the host starts or stops.
  NodeProcesses& processes_;
  FaultInjector injector_;
  std::optional<HttpServer> server_;
};

}  // namespace

void supervise_fault_host(const HostConfig& config, const std::function<void()>& announce_start) {
  HostSupervisor supervisor(config);
  FaultHost host(config, supervisor.get_processes());
  announce_start();
  supervisor.supervise_until_signal();
  host.stop_nodes(supervisor);
}

}  // namespace zomara

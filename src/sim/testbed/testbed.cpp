#include "sim/testbed/testbed.hpp"

#include <fcntl.h>

#include <future>
#include <thread>

#include "common/core/error.hpp"
#include "common/core/file_descriptor.hpp"
#include "common/input/files.hpp"
#include "common/input/grid_files.hpp"
#include "common/input/system_options.hpp"
#include "ops/deployment/deployment_writer.hpp"
#include "ops/deployment/local_host.hpp"
#include "sim/simulator/external_dynamics.hpp"

namespace zomara {
namespace {

namespace fs = std::filesystem;

constexpr Duration host_start_timeout = 30s;
constexpr Duration host_stop_timeout = 20s;

void check_compatibility(const Scenario& scenario, const ClusterAccess& access) {
  const NodeConfig& config = access.plant_config;
  const auto check_equal = [&](bool is_equal, std::string_view subject) {
    if (!is_equal) {
      throw InputError("{}: the deployment and the scenario differ in {}",
                       access.host.directory.string(), subject);
    }
  };
  if (!access.host.is_testbed) {
    throw InputError("{}: a run erases all data, so the deployment needs testbed = true",
                     access.host.directory.string());
  }
  check_equal(have_equal_grid_files(config.grid_directory, scenario.grid_directory), "the grid");
  check_equal(config.relay_count == scenario.relay_count, "relay_count");
  check_equal(format_system_options(config.options) == format_system_options(scenario.options),
              "scheme or [system]");
  for (const Role role : {Role::concentrator, Role::coordinator, Role::store}) {
    check_equal(get_server_count(config.server_counts, role) ==
                    get_server_count(scenario.server_counts, role),
                fmt::format("{}_count", to_string(role)));
  }
}

/// Calls `action(host_index)` for all hosts at once, and rethrows the first exception.
template <typename Action>
void run_on_hosts(const ClusterAccess& access, const Action& action) {
  std::vector<std::future<void>> results;
  results.reserve(access.hosts.size());
  for (std::uint32_t index = 0; index < access.hosts.size(); ++index) {
    results.push_back(std::async(std::launch::async, action, index));
  }
  for (std::future<void>& result : results) {
    result.get();
  }
}

void stop_nodes(const ClusterAccess& access) {
  run_on_hosts(access, [&](std::uint32_t index) {
    access.hosts[index].send_request(StopRun{}, host_stop_timeout);
  });
}

}  // namespace

Testbed::Testbed(const Scenario& scenario, const fs::path& host_directory, const fs::path& log_path,
                 const fs::path& simulator)
    : Testbed() {
  // The path is inherited, and never sent: a control request must not name a program to execute.
  ::setenv(simulator_variable, simulator.c_str(), 1);
  const ClusterAccess access = load_cluster_access(
      host_directory.empty() ? start_local_host(scenario, log_path) : host_directory);
  check_compatibility(scenario, access);
  for (const ControlClient& host : access.hosts) {
    wait_for_host(host, log_path);
  }
  access_ = access;
  stop_nodes(access_);  // No node of an interrupted run may meet a node of this one.
  run_on_hosts(access_, [&](std::uint32_t index) {
    access_.hosts[index].send_request(
        StartRun{index == access_.host.host_index ? scenario.text : ""}, 120s);
  });
  if (!simulator.empty()) {
    wait_for_simulator();
  }
}

void Testbed::check_simulator() const {
  const fs::path path = access_.plant_config.data_directory / simulator_error_file_name;
  if (exists(path)) {
    throw InputError("{}", read_file(path));
  }
}

void Testbed::wait_for_simulator() const {
  const MonotonicTime deadline =
      std::chrono::steady_clock::now() + simulator_reply_timeout + host_start_timeout;
  while (true) {
    try {
      access_.plant.send_request(GetOnlineUnits{}, 2s);
      return;
    } catch (const InputError& error) {
      check_simulator();
      if (std::chrono::steady_clock::now() > deadline) {
        throw InputError("the plant did not start: {}", error.what());
      }
    }
    std::this_thread::sleep_for(100ms);
  }
}

Testbed::~Testbed() {
  if (supervisor_) {
    supervisor_->request_stop();
    supervisor_->wait_for_exit(std::chrono::steady_clock::now() + host_stop_timeout);
  }
  try {
    if (temporary_directory_.empty()) {
      stop_nodes(access_);
    } else {
      fs::remove_all(temporary_directory_);
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "zomara: cannot clean up: %s\n", error.what());
  }
}

fs::path Testbed::start_local_host(const Scenario& scenario, const fs::path& log_path) {
  const Deployment deployment{.grid_directory = scenario.grid_directory,
                              .relay_count = scenario.relay_count,
                              .grid = scenario.grid,
                              .options = scenario.options,
                              .has_fault_injection = true,
                              .is_testbed = true,
                              .is_temporary = true,
                              .hosts = {plan_local_host(draw_loopback_address(), *scenario.grid,
                                                        scenario.server_counts, scenario.options)}};
  write_file(log_path, "");
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  temporary_directory_ = fs::temp_directory_path() / ("zomara-run-" + generate_token(8));
  write_deployment(deployment, temporary_directory_);
  // If this process is killed, SIGTERM lets the supervisor stop the nodes and remove their files.
  supervisor_.emplace(std::vector<std::string>{get_sibling_program("zomara"), "up", "--config",
                                               temporary_directory_},
                      SpawnOptions{.parent_death_signal = SIGTERM, .output_descriptor = log.get()});
  return temporary_directory_;
}

void Testbed::wait_for_host(const ControlClient& host, const fs::path& log_path) const {
  while (true) {
    try {
      host.send_request(GetHostUsage{}, 2s);
      return;
    } catch (const InputError& error) {
      if (supervisor_ && supervisor_->poll_exit_status()) {
        throw InputError("the cluster did not start: {}", read_file(log_path));
      }
      if (std::chrono::steady_clock::now() > start_time_ + host_start_timeout) {
        throw InputError("a host does not run `zomara up`: {}", error.what());
      }
    }
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace zomara

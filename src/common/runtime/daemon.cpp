#include "common/runtime/daemon.hpp"

#include <atomic>
#include <csignal>
#include <string_view>

#include <spdlog/spdlog.h>

#include "common/core/error.hpp"
#include "common/runtime/config_reloader.hpp"
#include "common/runtime/log_sink.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

std::atomic<bool> has_stop_signal = false;
std::atomic<void (*)()> stop_callback = nullptr;

const WakeEvent& get_stop_event() {
  static const WakeEvent event;
  return event;
}

/// The highest that the role uses, because an unprivileged thread can only lower its priority.
ThreadPriority get_priority(Role role) {
  switch (role) {
    case Role::plant:
    case Role::bus:
    case Role::devices:
      return ThreadPriority::process_bus;
    case Role::concentrator:
    case Role::meter:
      return ThreadPriority::urgent;
    default:
      return ThreadPriority::server;
  }
}

void handle_stop_signal(int /*signal*/) {
  has_stop_signal = true;
  get_stop_event().set_event();
  if (const auto callback = stop_callback.load()) {
    callback();
  }
}

}  // namespace

void install_signal_handlers() {
  get_stop_event();  // A signal handler must not be the first to construct it.
  struct sigaction action = {};
  action.sa_handler = handle_stop_signal;
  action.sa_flags = SA_RESTART;
  sigaction(SIGTERM, &action, nullptr);
  sigaction(SIGINT, &action, nullptr);
  // A closed connection or a file size limit must fail the write, not end the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

void configure_logging(const std::string& name) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>(name, std::make_shared<NonBlockingLogSink>(STDERR_FILENO)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
}

int run_daemon(int argc, char** argv, Role role,
               const std::function<void(const NodeConfig&)>& serve) {
  const std::string_view argument = argc == 2 ? argv[1] : "";
  if (argument.empty() || argument.starts_with('-')) {
    const bool is_help = argument == "--help" || argument == "-h";
    fmt::print(is_help ? stdout : stderr,
               "Usage: {} NODE.toml\nRuns one {} node. `zomara init` writes NODE.toml, and "
               "`zomara up` starts every node of a host.\n",
               argv[0], to_string(role));
    return is_help ? 0 : 2;
  }
  configure_logging(std::string(to_string(role)));
  try {
    install_signal_handlers();
    const ConfigReloader reloader(argument, role);
    const NodeConfig& config = reloader.get_config();
    set_thread_priority(get_priority(role));
    if (role != Role::relay && role != Role::coordinator) {
      announce_ready();  // Those two do so once they have the committed table.
    }
    serve(config);
    return 0;
  } catch (const InputError& error) {
    spdlog::error("{}", error.what());
    return 2;
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
    return 1;
  }
}

bool is_stop_requested() { return has_stop_signal; }

void set_stop_callback(void (*callback)()) { stop_callback = callback; }

int get_stop_descriptor() { return get_stop_event().get_descriptor(); }

bool wait_for_stop(Duration timeout) {
  wait_until_readable({get_stop_descriptor()}, std::chrono::steady_clock::now() + timeout);
  return is_stop_requested();
}

bool wait_for_sample_clock(const HostClock& clock) {
  constexpr Duration poll_period = 50ms;
  constexpr Duration warning_delay = 5s;
  for (Duration waited{}; !clock.is_synchronized(); waited += poll_period) {
    if (waited == warning_delay) {
      spdlog::warn("waiting for the sample clock from the plant, zomara-bus or zomara-devices");
    }
    if (wait_for_stop(poll_period)) {
      return false;
    }
  }
  return true;
}

}  // namespace zomara

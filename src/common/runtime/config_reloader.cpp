#include "common/runtime/config_reloader.hpp"

#include <csignal>
#include <functional>

#include <spdlog/spdlog.h>

#include "common/config/config_updates.hpp"
#include "common/core/error.hpp"
#include "common/runtime/daemon.hpp"
#include "common/transport/scheduling.hpp"
#include "common/transport/wait.hpp"

namespace zomara {
namespace {

std::atomic<bool> is_ready = false;
std::atomic<bool> is_reload_requested = false;

const WakeEvent& get_wake_event() {
  static const WakeEvent event;
  return event;
}

void request_reload(int /*signal*/) {
  is_reload_requested = true;
  get_wake_event().set_event();
}

}  // namespace

// The hash precedes the read, so a file that is replaced in between is read again.
ConfigReloader::ConfigReloader(std::filesystem::path path, Role role)
    : path_(std::move(path)),
      status_{.pid = ::getpid(), .file_hash = hash_node_file(path_)},
      config_(load_node_config(path_)) {
  if (config_.self.id.role != role) {
    throw InputError("{}: the node is {}, expected a {}", path_.string(),
                     to_string(config_.self.id), to_string(role));
  }
  configure_logging(to_string(config_.self.id));
  status_.settings_hash = hash_startup_settings(config_);
  config_.updates = std::make_shared<ConfigUpdates>();
  get_wake_event().set_event();
  std::signal(SIGHUP, request_reload);
  thread_ = std::jthread(std::bind_front(&ConfigReloader::serve_requests, this));
}

ConfigReloader::~ConfigReloader() {
  thread_.request_stop();
  get_wake_event().set_event();
}

void ConfigReloader::serve_requests(const std::stop_token& stop) {
  set_thread_priority(ThreadPriority::background);
  while (!stop.stop_requested()) {
    wait_until_readable({get_wake_event().get_descriptor()}, std::chrono::steady_clock::now() + 1h);
    get_wake_event().clear_event();
    try {
      if (is_reload_requested.exchange(false)) {
        const std::string file_hash = hash_node_file(path_);
        config_.updates->publish_config(load_node_config(path_));
        status_.file_hash = file_hash;
      }
      status_.is_ready = is_ready;
      if (!stop.stop_requested()) {
        save_node_status(status_, config_.runtime_directory, config_.self.id);
      }
    } catch (const std::exception& error) {
      spdlog::error("{}", error.what());  // The node keeps the configuration that it has.
    }
  }
}

void announce_ready() {
  if (!is_ready.load(std::memory_order_relaxed)) {
    is_ready = true;
    get_wake_event().set_event();
  }
}

}  // namespace zomara

#pragma once

#include <functional>

#include "common/bus/clock.hpp"
#include "common/config/node_config.hpp"
#include "common/core/time.hpp"

namespace zomara {

/// The `main` of every daemon. It loads the node file in `argv[1]`, checks that it is for `role`,
/// sends spdlog's default logger to stderr under the node's name, handles SIGTERM and SIGINT, sets
/// the role's priority, and calls `serve`, which returns once `is_stop_requested()`. Returns the
/// exit status: 0, 2 after an `InputError`, or 1 after another exception.
int run_daemon(int argc, char** argv, Role role,
               const std::function<void(const NodeConfig&)>& serve);

/// Makes SIGTERM and SIGINT request a stop.
void install_signal_handlers();

/// Sends spdlog's default logger to stderr, with `name` in each line.
void configure_logging(const std::string& name);

/// `callback` runs in the signal handler when a stop is requested. Null removes it.
void set_stop_callback(void (*callback)());

/// True after SIGTERM or SIGINT. It makes no system call.
bool is_stop_requested();

/// Becomes and stays readable once a stop is requested.
int get_stop_descriptor();

/// Sleeps for `timeout`, or less if a stop is requested. Returns `is_stop_requested()`.
bool wait_for_stop(Duration timeout);

/// Blocks until the host has the sample clock. Returns false if a stop is requested first.
bool wait_for_sample_clock(const HostClock& clock);

}  // namespace zomara

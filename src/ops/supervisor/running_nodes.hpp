#pragma once

#include <sys/types.h>

#include <map>

#include "common/config/host_config.hpp"

namespace zomara {

struct RunningNode {
  pid_t pid = 0;
  bool is_program_replaced = false;
};

/// Returns the daemons that run from `host`'s directory, by the name of their node file. It
/// includes those that `host.nodes` no longer lists, and those whose supervisor has died.
std::map<std::filesystem::path, RunningNode> list_running_nodes(const HostConfig& host);

}  // namespace zomara

#pragma once

#include <sys/resource.h>

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/config/node_config.hpp"
#include "common/process/child_process.hpp"

namespace zomara {

/// Starts the daemon of `config`. Any earlier `process` is killed first.
inline void start_node(const NodeConfig& config, std::optional<ChildProcess>& process) {
  const std::string path = config.data_directory.string() + ".toml";
  save_node_config(config, path);
  process.emplace(std::vector{
      fmt::format("{}/zomara-{}", ZOMARA_BINARY_DIRECTORY, to_string(config.self.id.role)), path});
}

/// A `size` of 0 fails every write, as a full disk does.
inline void set_file_size_limit(const ChildProcess& process, rlim_t size) {
  const rlimit limit{size, RLIM_INFINITY};
  ASSERT_EQ(prlimit(process.get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
}

}  // namespace zomara

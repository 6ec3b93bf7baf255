#pragma once

#include <map>
#include <string>

#include "common/config/host_config.hpp"

namespace zomara {

/// The content of a host's directory without its data, by relative path.
using HostFiles = std::map<std::filesystem::path, std::string>;

/// Throws `InputError` unless `directory` is valid and may replace the files of `installed`.
HostFiles read_next_revision(const HostConfig& installed, const std::filesystem::path& directory);

/// Returns the nodes that the host had before revision `next`. They are saved in the directory of
/// `installed`, so that a repeated update returns the same.
std::vector<NodeId> record_previous_nodes(const HostConfig& installed, const HostConfig& next);

/// Replaces each file atomically, and deletes the files of nodes that have left the host. Their
/// data remains. It can be repeated after an interruption.
void install_host_files(const HostFiles& files, const std::filesystem::path& directory);

}  // namespace zomara

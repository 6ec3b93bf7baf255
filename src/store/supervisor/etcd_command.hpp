#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/config/node_config.hpp"
#include "common/core/time.hpp"
#include "store/etcd/rpc.pb.h"

namespace zomara {

using Arguments = std::vector<std::string>;

/// The member's address in etcd's membership. It does not depend on the member's host.
std::string get_peer_url(std::size_t member_index);

/// Returns the command that runs `program` from PATH, with no ETCD_* or proxy variable.
/// Throws `InputError`, which names the Debian `package`, if it is not installed.
Arguments make_clean_command(const std::string& program, const std::string& package,
                             std::initializer_list<Arguments> argument_groups);

/// A file that a command must extend within each `timeout`.
struct ProgressFile {
  std::filesystem::path path;
  Duration timeout{};
};

/// Returns the output of `command`. Throws `InputError`, which names `description`, if it fails or
/// makes no `progress`. Without `progress` it has 10 minutes.
std::string run_command(const Arguments& command, std::string_view description,
                        const std::optional<ProgressFile>& progress = {});

/// Throws `InputError` unless `version_output`, from `etcd --version`, names a tested release or a
/// later patch of one. The supervisor depends on etcd's log format and its listeners.
void check_etcd_version(const std::string& version_output);
void check_installed_etcd();

/// Returns the flags that name a member and its data directory, for etcd and etcdctl.
/// `members` is the cluster that it joins, or empty for a cluster of its own.
Arguments make_identity_flags(std::uint32_t member_index, const std::filesystem::path& directory,
                              const etcd::MemberListResponse& members = {});

/// Returns the command that runs this member's etcd in the supervisor's working directory.
Arguments make_etcd_command(const NodeConfig& config, const Arguments& identity_flags,
                            const std::string& mode_flag);

}  // namespace zomara

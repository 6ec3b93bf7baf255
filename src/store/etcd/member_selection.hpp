#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/etcd/rpc.pb.h"

namespace zomara {

/// By member index. An entry is empty if the member did not answer.
using EtcdStatuses = std::vector<std::optional<etcd::StatusResponse>>;

/// Returns the member that should get requests: the leader of the newest term or, if it did not
/// answer, one of its followers.
std::optional<std::uint32_t> select_member(const EtcdStatuses& statuses);

/// Returns the member that leads by its own account and that of a majority.
std::optional<std::uint32_t> find_confirmed_leader(const EtcdStatuses& statuses);

}  // namespace zomara

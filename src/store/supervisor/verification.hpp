#pragma once

#include <optional>
#include <string>

#include "store/etcd/rpc_client.hpp"

namespace zomara {

/// Compares every value in the local copy of etcd `target`, which may be a learner, with its
/// checksum. Returns a damaged or missing key. Throws `InputError` if etcd does not answer.
std::optional<std::string> find_damaged_key(RpcClient& client, std::size_t target);

}  // namespace zomara

#pragma once

#include <functional>

#include "store/etcd/methods.hpp"

namespace zomara {

/// Raft commits on a majority of the voters, and only a majority of the members need be voters.
constexpr bool may_commit_on_minority(std::size_t member_count) {
  return get_majority(get_majority(member_count)) < get_majority(member_count);
}

/// Calls `callback` once: with true when a majority of all members has applied `header.revision()`,
/// or with false by `deadline`. etcd syncs an entry before it applies it. Must be called on the
/// thread of `members`.
void wait_for_majority(RpcClient& members, const etcd::ResponseHeader& header,
                       MonotonicTime deadline, std::function<void(bool)> callback);

}  // namespace zomara

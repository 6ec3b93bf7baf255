#pragma once

#include "store/etcd/rpc.pb.h"
#include "store/interface/transaction.hpp"

namespace zomara {

/// The result always passes through etcd's Raft log, even if `request` only reads.
etcd::TxnRequest encode_transaction(const StoreRequest& request);

/// The status is `unavailable` if a value does not match its checksum.
StoreResponse decode_transaction(std::uint64_t request_id, etcd::TxnResponse response);

}  // namespace zomara

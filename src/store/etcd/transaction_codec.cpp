#include "store/etcd/transaction_codec.hpp"

#include "store/etcd/value_checksum.hpp"

namespace zomara {
namespace {

/// No one writes this key.
constexpr const char* barrier_key = "!barrier";

void encode_comparison(const Comparison& comparison, etcd::Compare& encoded) {
  encoded.set_key(comparison.key);
  if (comparison.expected_value) {
    encoded.set_target(etcd::Compare::VALUE);
    encoded.set_value(*comparison.expected_value);
  } else {
    encoded.set_version(0);
  }
}

etcd::RequestOp encode_delete(const KeyRange& range) {
  etcd::RequestOp operation;
  operation.mutable_delete_range()->set_key(range.begin);
  operation.mutable_delete_range()->set_range_end(range.end);
  return operation;
}

etcd::RequestOp encode_put(const KeyValue& entry) {
  etcd::RequestOp operation;
  operation.mutable_put()->set_key(entry.key);
  operation.mutable_put()->set_value(entry.value);
  return operation;
}

etcd::RequestOp encode_read(const KeyRange& range) {
  etcd::RequestOp operation;
  operation.mutable_range()->set_key(range.begin);
  operation.mutable_range()->set_range_end(range.end);
  operation.mutable_range()->set_limit(range.limit);
  return operation;
}

}  // namespace

etcd::TxnRequest encode_transaction(const StoreRequest& request) {
  etcd::TxnRequest encoded;
  for (const Comparison& comparison : request.comparisons) {
    encode_comparison(comparison, *encoded.add_compare());
  }
  for (const KeyRange& range : request.deletes) {
    *encoded.add_success() = encode_delete(range);
    *encoded.add_success() = encode_delete(
        {get_checksum_key(range.begin), range.end.empty() ? "" : get_checksum_key(range.end)});
  }
  for (const KeyValue& entry : request.puts) {
    *encoded.add_success() = encode_put(entry);
    *encoded.add_success() =
        encode_put({get_checksum_key(entry.key), compute_value_checksum(entry.value)});
  }
  for (const KeyRange& range : request.reads) {
    *encoded.add_success() = encode_read(range);
    if (!request.comparisons.empty()) {
      *encoded.add_failure() = encode_read(range);
    }
  }
  // etcd evaluates bare comparisons on the member's local, possibly stale, state. A write in either
  // branch makes it order the transaction through the log. A branch that is full of reads has no
  // room for one, and takes etcd's linearizable read path.
  if (request.deletes.empty() && request.puts.empty() &&
      static_cast<std::size_t>(encoded.failure_size()) < max_transaction_operations) {
    *encoded.add_failure() = encode_delete({barrier_key});
  }
  return encoded;
}

StoreResponse decode_transaction(std::uint64_t request_id, etcd::TxnResponse response) {
  StoreResponse decoded{
      request_id, response.succeeded() ? StoreStatus::succeeded : StoreStatus::comparison_failed};
  for (etcd::ResponseOp& operation : *response.mutable_responses()) {
    if (operation.has_range()) {
      std::vector<KeyValue>& entries = decoded.reads.emplace_back();
      for (auto& entry : *operation.mutable_range()->mutable_entries()) {
        entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
      }
    }
  }
  return decoded;
}

}  // namespace zomara

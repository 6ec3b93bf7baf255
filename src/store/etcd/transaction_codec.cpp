#include "store/etcd/transaction_codec.hpp"

#include <algorithm>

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

KeyRange get_checksum_range(const KeyRange& range) {
  return {get_checksum_key(range.begin), range.end.empty() ? "" : get_checksum_key(range.end),
          range.limit};
}

/// A writer of an earlier release leaves no checksum, or an older one.
bool has_damaged_value(const etcd::ResponseOp::Range& values,
                       const etcd::ResponseOp::Range& checksums) {
  return std::ranges::any_of(values.entries(), [&](const etcd::ResponseOp::KeyValue& entry) {
    const std::string key = get_checksum_key(entry.key());
    const auto checksum =
        std::ranges::lower_bound(checksums.entries(), key, {}, &etcd::ResponseOp::KeyValue::key);
    return checksum != checksums.entries().end() && checksum->key() == key &&
           checksum->mod_revision() >= entry.mod_revision() &&
           checksum->value() != compute_value_checksum(entry.value());
  });
}

}  // namespace

etcd::TxnRequest encode_transaction(const StoreRequest& request) {
  etcd::TxnRequest encoded;
  for (const Comparison& comparison : request.comparisons) {
    encode_comparison(comparison, *encoded.add_compare());
  }
  for (const KeyRange& range : request.deletes) {
    *encoded.add_success() = encode_delete(range);
    *encoded.add_success() = encode_delete(get_checksum_range(range));
  }
  for (const KeyValue& entry : request.puts) {
    *encoded.add_success() = encode_put(entry);
    *encoded.add_success() =
        encode_put({get_checksum_key(entry.key), compute_value_checksum(entry.value)});
  }
  for (const KeyRange& range : request.reads) {
    for (const KeyRange& read : {range, get_checksum_range(range)}) {
      *encoded.add_success() = encode_read(read);
      if (!request.comparisons.empty()) {
        *encoded.add_failure() = encode_read(read);
      }
    }
  }
  // etcd evaluates bare comparisons on the member's local, possibly stale, state. A write in either
  // branch makes it order the transaction through the log. A branch that is full of reads has no
  // room for one, and takes etcd's linearizable read path.
  if (request.deletes.empty() && request.puts.empty() &&
      static_cast<std::size_t>(encoded.failure_size()) < 2 * max_transaction_operations) {
    *encoded.add_failure() = encode_delete({barrier_key});
  }
  return encoded;
}

StoreResponse decode_transaction(std::uint64_t request_id, etcd::TxnResponse response) {
  StoreResponse decoded{
      request_id, response.succeeded() ? StoreStatus::succeeded : StoreStatus::comparison_failed};
  for (int index = 0; index + 1 < response.responses_size(); ++index) {
    if (etcd::ResponseOp& operation = *response.mutable_responses(index); operation.has_range()) {
      if (has_damaged_value(operation.range(), response.responses(++index).range())) {
        return {request_id};
      }
      std::vector<KeyValue>& entries = decoded.reads.emplace_back();
      for (auto& entry : *operation.mutable_range()->mutable_entries()) {
        entries.push_back({std::move(*entry.mutable_key()), std::move(*entry.mutable_value())});
      }
    }
  }
  return decoded;
}

}  // namespace zomara

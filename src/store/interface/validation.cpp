#include "store/interface/validation.hpp"

#include <algorithm>
#include <string_view>

#include <fmt/core.h>

namespace zomara {
namespace {

/// An upper bound on the protobuf tags and lengths of one operation.
constexpr std::size_t operation_overhead_bytes = 24;

std::optional<std::string> find_size_error(const StoreRequest& request) {
  std::size_t size_bytes = 0;
  bool has_empty_key = false;
  const auto add_operation = [&](const std::string& key, std::size_t operand_bytes) {
    size_bytes += key.size() + operand_bytes + operation_overhead_bytes;
    has_empty_key |= key.empty();
  };
  for (const auto& [key, expected_value] : request.comparisons) {
    add_operation(key, expected_value ? expected_value->size() : 0);
  }
  for (const auto& [key, value] : request.puts) {
    add_operation(key, value.size());
  }
  // Reads are encoded in both branches of the transaction.
  for (const auto* ranges : {&request.deletes, &request.reads, &request.reads}) {
    for (const KeyRange& range : *ranges) {
      add_operation(range.begin, range.end.size());
    }
  }
  if (has_empty_key) {
    return "a key is empty";
  }
  if (size_bytes > max_transaction_bytes) {
    return fmt::format("size is {} bytes, above the limit of {}", size_bytes,
                       max_transaction_bytes);
  }
  return std::nullopt;
}

std::optional<std::string> find_overlap_error(const StoreRequest& request) {
  std::vector<std::string_view> keys;
  keys.reserve(request.puts.size());
  for (const KeyValue& put : request.puts) {
    keys.emplace_back(put.key);
  }
  std::sort(keys.begin(), keys.end());
  if (const auto key = std::adjacent_find(keys.begin(), keys.end()); key != keys.end()) {
    return fmt::format("key \"{}\" is put twice", *key);
  }
  for (const KeyRange& range : request.deletes) {
    const auto key = std::lower_bound(keys.begin(), keys.end(), range.begin);
    if (key != keys.end() && (range.end.empty() ? *key == range.begin : *key < range.end)) {
      return fmt::format("key \"{}\" is both put and deleted", *key);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_request_error(const StoreRequest& request) {
  const std::size_t operation_count =
      request.deletes.size() + request.puts.size() + request.reads.size();
  if (std::max(operation_count, request.comparisons.size()) > max_transaction_operations) {
    return fmt::format("{} comparisons and {} operations; the limit is {} of each",
                       request.comparisons.size(), operation_count, max_transaction_operations);
  }
  if (auto error = find_size_error(request)) {
    return error;
  }
  return find_overlap_error(request);
}

}  // namespace zomara

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/core/time.hpp"

namespace zomara {

/// etcd's limit on the comparisons, and on the other operations, of one transaction.
inline constexpr std::size_t max_transaction_operations = 128;

/// The range of `StoreRequest::timeout`.
inline constexpr Duration store_timeout = 600ms;
inline constexpr Duration max_store_timeout = 2400ms;

/// The store writes a new, unique value here before it serves after an accepted loss of data.
inline constexpr const char* loss_mark_key = "zomara/loss";

struct KeyValue {
  std::string key;
  std::string value;
};

struct Comparison {
  std::string key;
  std::optional<std::string> expected_value;  ///< Empty: the key must not exist.
};

/// The keys in [begin, end), or the key `begin` alone if `end` is empty.
struct KeyRange {
  std::string begin;
  std::string end;
  std::uint32_t limit = 0;  ///< For reads: the most entries to return; 0 is all.
};

/// One linearizable transaction. If every comparison holds, the deletes and puts apply; they must
/// not overlap. The reads run afterward in either case.
struct StoreRequest {
  std::uint64_t id = 0;
  std::vector<Comparison> comparisons;
  std::vector<KeyRange> deletes;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> reads;
  Duration timeout = store_timeout;  ///< The request gets exactly one response, within this time.
};

enum class StoreStatus : std::uint8_t {
  succeeded,
  comparison_failed,
  unavailable,  ///< The outcome is unknown: the writes may have applied, or may still apply.
};

struct StoreResponse {
  std::uint64_t id = 0;
  StoreStatus status = StoreStatus::unavailable;
  std::vector<std::vector<KeyValue>> reads;  ///< One for each requested range, in key order.
};

}  // namespace zomara

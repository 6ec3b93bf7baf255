#pragma once

#include <cstddef>

#include "common/core/process_bus.hpp"
#include "common/core/time.hpp"
#include "common/protocol/outbox.hpp"

namespace zomara {

// The largest serialized `wire::LogRecord` and `wire::LogKey`.
inline constexpr std::size_t max_log_record_size = 112;
inline constexpr std::size_t max_log_key_size = 24;

// A message spends 3 bytes on its own tag and length, and 2 on those of each item.
inline constexpr std::size_t max_records_per_append =
    (max_message_size - 3) / (max_log_record_size + 2);
inline constexpr std::size_t max_keys_per_acknowledgement =
    (max_message_size - 3) / (max_log_key_size + 2);

/// Returns how many records of `operation` the log must hold for a breaker in `state`. Closing N
/// ends opening N.
constexpr std::uint32_t count_operations(const BreakerState& state, BreakerOperation operation) {
  const bool is_closing_due =
      operation == BreakerOperation::close && state.is_open && state.operation_count > 0;
  return state.operation_count - (is_closing_due ? 1 : 0);
}

inline bool has_operation_time(const wire::LogRecord& record) {
  return record.has_opened_ns() || record.closing().has_closed_ns();
}

/// A younger entry is never trimmed: a client may still repeat its request id, and restore's
/// interlocks read its opening.
inline constexpr Duration min_trim_age = 60s;

/// An opening is attributed to a command until this long after the command's expiry.
inline constexpr Duration max_travel_time = 300ms;

}  // namespace zomara

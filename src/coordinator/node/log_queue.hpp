#pragma once

#include <map>
#include <set>

#include "common/core/grid.hpp"
#include "coordinator/state/event_log.hpp"

namespace zomara {

/// Checks the ids, the cause and the values of `record`, and that its reporter can see the breaker.
bool is_valid_record(const Grid& grid, const wire::LogRecord& record, GridTime now);

bool is_valid_reason(const Grid& grid, const wire::TripReason& reason);

struct QueuedRecord {
  wire::LogRecord record;
  std::set<std::uint32_t> reporters;  ///< The relays that await its acknowledgement.
};

/// Log records that await their commit, merged by key. Followers keep them too, so a new leader
/// does not wait for the relays' resends, whose interval has grown during the election.
class LogQueue {
 public:
  /// A full queue drops records, and relays resend them.
  static constexpr std::size_t max_record_count = 20'000;

  /// `record` must be valid. One that no relay sent needs no acknowledgement, which would make the
  /// relay delete its own.
  void add_record(const wire::LogRecord& record, bool needs_acknowledgement);

  bool is_empty() const { return records_.empty(); }
  QueuedRecord take_record() { return std::move(records_.extract(records_.begin()).mapped()); }
  void remove_committed(const EventLog& log);

  std::uint64_t get_dropped_count() const { return dropped_count_; }

 private:
  std::map<OpeningKey, QueuedRecord> records_;
  std::uint64_t dropped_count_ = 0;
};

}  // namespace zomara

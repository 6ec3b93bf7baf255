#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "core/ids.hpp"
#include "core/time.hpp"
#include "state/stored.pb.h"

namespace zomara {

/// A feeder's index and its breaker's operation count.
using OpeningKey = std::pair<std::uint32_t, std::uint32_t>;

inline OpeningKey get_opening_key(const wire::LogRecord& record) {
  return {record.feeder(), record.operation_count()};
}

struct LogEntry {
  wire::LogRecord record;
  GridTime committed_time;  ///< Of the first record with this key.

  /// Returns the time of the opening or, if that was lost, of the commit, which is later.
  GridTime get_opening_time() const;
};

/// Combines two records of one opening: the more detailed one, with its absent fields taken from
/// the other. A relay's own record of its trip command outranks a neighbour's reading.
wire::LogRecord merge_records(const wire::LogRecord& candidate, const wire::LogRecord& existing);

/// The committed openings, each listed once under (feeder, operation count).
class EventLog {
 public:
  explicit EventLog(std::size_t feeder_count) : contiguous_counts_(feeder_count) {}

  void apply_batch(const stored::LogBatch& batch);

  /// Sets the commit time of the entries that the last batch added.
  void confirm_last_batch(GridTime committed_time);

  /// In commit order.
  const std::vector<LogEntry>& get_entries() const { return entries_; }

  const LogEntry* find_entry(FeederId feeder, std::uint32_t operation_count) const;

  /// Returns true if `record` would add nothing.
  bool contains_record(const wire::LogRecord& record) const;

  /// Returns the count up to which every opening of `feeder` is committed.
  std::uint32_t get_contiguous_count(FeederId feeder) const {
    return contiguous_counts_[to_index(feeder)];
  }

  /// Returns true if openings 1 to `operation_count` of `feeder` are all committed.
  bool is_complete(FeederId feeder, std::uint32_t operation_count) const {
    return get_contiguous_count(feeder) >= operation_count;
  }

 private:
  void apply_record(const wire::LogRecord& record, GridTime committed_time);

  std::vector<LogEntry> entries_;
  std::map<OpeningKey, std::size_t> entry_indexes_;
  std::vector<std::uint32_t> contiguous_counts_;
  std::size_t last_batch_index_ = 0;
};

}  // namespace zomara
